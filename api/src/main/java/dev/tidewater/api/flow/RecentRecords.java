package dev.tidewater.api.flow;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.Timer;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One side of an interval join: records that come in time order and are kept for a while. One timer deletes many. */
final class RecentRecords<V> {
    /** A side's records between two times, of which both are included. */
    record Stretch<V>(RecentRecords<V> side, long fromMillis, long toMillis) {
        boolean isEmpty(Context context) {
            return side.visit(this, null, context, (place, record) -> false);
        }
    }

    private static final int SWEEPS_PER_STAY = 4;

    /** However long records stay, they are deleted soon after their time. */
    private static final long MAX_SWEEP_MILLIS = 20_000;

    /** The first record of each instant. Earlier releases kept all of them here. Their places have negative numbers. */
    private final MapSpec<Long, List<V>> firsts;

    private final MapSpec<Position, V> others;

    /** By its time, the place of the next partner of a record that has too many for one call. */
    private final MapSpec<Long, Position> progress;

    private final String tag;
    private final boolean keeps;
    private final long stayMillis;
    private final long sweepMillis;

    /**
     * @param stayMillis how long after its own time a record can be matched
     * @param keeps whether any record that comes after one of these can match it
     */
    RecentRecords(Name name, String side, Codec<V> codec, long stayMillis, boolean keeps) {
        this.firsts = new MapSpec<>(name.state(side), Codecs.LONG, Packing.list(codec));
        this.others = new MapSpec<>(name.state(side + "-others"), Position.CODEC, codec);
        this.progress = new MapSpec<>(name.state(side + "-progress"), Codecs.LONG, Position.CODEC);
        this.tag = name.tag(side);
        this.keeps = keeps;
        this.stayMillis = stayMillis;
        this.sweepMillis = Math.max(1, Math.min(MAX_SWEEP_MILLIS, stayMillis / SWEEPS_PER_STAY));
    }

    Stream<StateSpec> states() {
        return Stream.of(firsts, others, progress);
    }

    Stretch<V> between(long fromMillis, long toMillis) {
        return new Stretch<>(this, fromMillis, toMillis);
    }

    /** Pairs a record of the call's instant, and then keeps it. Returns false if it must be called again for more partners. */
    <W> boolean pairAndKeep(V value, Stretch<W> partners, Consumer<W> pair, Budget budget, Context context) {
        long now = context.timestampMillis();
        MapState<Long, Position> places = context.state(progress);
        Position start = budget.resumes ? places.get(now) : null;
        int bytes = others.valueCodec().encode(value).length;
        Codec<W> partnersCodec = partners.side().others.valueCodec();
        boolean isDone = partners.side().visit(partners, start, context, (place, partner) -> {
            if (!budget.take((long) bytes + partnersCodec.encode(partner).length)) {
                places.put(now, place);
                return false;
            }
            pair.accept(partner);
            return true;
        });
        if (isDone && start != null) {
            places.remove(now);
        }
        if (isDone && keeps) {
            keep(value, context);
        }
        return isDone;
    }

    /** Otherwise the instant's next record would begin at the partner where one that is given up had stopped. */
    void forgetProgress(Context context) {
        context.state(progress).remove(context.timestampMillis());
    }

    /** Says that a record has been reported as having no partner. Its sweep comes later, and an upgrade may lengthen its stay meanwhile. */
    void forgetReported(Position ofUnmatched, Context context) {
        long millis = ofUnmatched.millis();
        if (keeps && ofUnmatched.equals(Position.firstOf(millis))) {
            context.state(firsts).remove(millis);
        } else if (keeps) {
            // The records of one instant have the same partners.
            context.state(others).removeRange(Position.firstOf(millis), Position.firstOf(millis + 1));
        }
    }

    void onTimer(Timer timer, Context context) {
        if (!timer.tag().equals(tag)) {
            return;
        }
        context.state(firsts).removeRange(Long.MIN_VALUE, timer.atMillis() - stayMillis);
        context.state(others).removeRange(null, Position.firstOf(timer.atMillis() - stayMillis));
    }

    /** Shows the firsts and then the others, from a place on, until the visitor returns false. Returns whether it showed all. */
    private boolean visit(
            Stretch<V> stretch, @Nullable Position start, Context context, BiPredicate<Position, V> visitor) {
        if (!keeps) {
            return true;
        }
        Position from = start == null ? new Position(stretch.fromMillis(), -1) : start;
        if (from.number() < 0) {
            for (Map.Entry<Long, List<V>> instant : context.state(firsts).scan(from.millis(), stretch.toMillis() + 1)) {
                List<V> values = instant.getValue();
                for (int i = instant.getKey() == from.millis() ? (int) (-1 - from.number()) : 0;
                        i < values.size();
                        i++) {
                    if (!visitor.test(new Position(instant.getKey(), -1L - i), values.get(i))) {
                        return false;
                    }
                }
            }
            from = Position.firstOf(stretch.fromMillis());
        }
        for (Map.Entry<Position, V> other :
                context.state(others).scan(from, Position.firstOf(stretch.toMillis() + 1))) {
            if (!visitor.test(other.getKey(), other.getValue())) {
                return false;
            }
        }
        return true;
    }

    private void keep(V value, Context context) {
        long now = context.timestampMillis();
        if (context.state(firsts).get(now) != null) {
            context.state(others).put(Position.nextIn(context.state(others), now), value);
            return;
        }
        context.state(firsts).put(now, List.of(value));
        long sweep = (Math.floorDiv(now + stayMillis, sweepMillis) + 1) * sweepMillis;
        // It may be set already. To remember that would take another read, which can miss; a write cannot.
        context.timers().set(Timer.inEventTime(sweep).tagged(tag));
    }
}
