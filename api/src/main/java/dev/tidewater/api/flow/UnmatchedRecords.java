package dev.tidewater.api.flow;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Context;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.Timer;
import java.util.HexFormat;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The records of one side of an interval join that have had no partner so far. It keeps nothing for a side that is not an outer one.
 *
 * <p>Each has a timer of its own, which names its place. So a crowded instant takes many calls, a skip gives up just one record, and an
 * upgrade that changes the interval strands none.
 */
final class UnmatchedRecords<V, R> {
    /** Beyond this many, matched records are deleted in one write, and their timers find nothing. */
    private static final int MAX_CANCELLED = 16;

    private final MapSpec<Position, V> records;
    private final String tagStart;
    private final long waitMillis;
    private final @Nullable Function<V, R> result;

    /** @param stayMillis how long after its own time a record can be matched */
    UnmatchedRecords(Name name, String side, Codec<V> codec, long stayMillis, @Nullable Function<V, R> result) {
        this.records = new MapSpec<>(name.state(side + "-unmatched"), Position.CODEC, codec);
        this.tagStart = name.tag(side + "-unmatched-");
        this.waitMillis = Math.max(0, stayMillis);
        this.result = result;
    }

    Stream<StateSpec> states() {
        return result == null ? Stream.empty() : Stream.of(records);
    }

    /** @param value a record of the call's instant */
    void keepIfAlone(V value, RecentRecords.Stretch<?> partners, Context context) {
        if (result != null && partners.isEmpty(context)) {
            MapState<Position, V> kept = context.state(records);
            Position place = Position.nextIn(kept, context.timestampMillis());
            kept.put(place, value);
            context.timers().set(timerOf(place));
        }
    }

    /** Says that all the records of a stretch have found a partner. */
    void forget(RecentRecords.Stretch<V> matched, Context context) {
        if (result == null) {
            return;
        }
        MapState<Position, V> kept = context.state(records);
        Position end = Position.firstOf(matched.toMillis() + 1);
        int count = 0;
        for (Map.Entry<Position, V> record : kept.scan(Position.firstOf(matched.fromMillis()), end)) {
            if (++count > MAX_CANCELLED) {
                kept.removeRange(record.getKey(), end);
                return;
            }
            kept.remove(record.getKey());
            context.timers().cancel(timerOf(record.getKey()));
        }
    }

    /** @param kept the same side's records that partners may find */
    <K> void onTimer(K key, Timer timer, RecentRecords<V> kept, Sink<K, R> next, Context context) {
        if (result != null && timer.tag().startsWith(tagStart)) {
            Position place = placeOf(timer);
            V value = context.state(records).get(place);
            if (value != null && timerOf(place).atMillis() > timer.atMillis()) {
                // An upgrade has lengthened the interval.
                context.timers().set(timerOf(place));
            } else if (value != null) {
                context.state(records).remove(place);
                kept.forgetReported(place, context);
                next.accept(key, result.apply(value), context);
            }
        }
    }

    void giveUp(Timer skipped, Context context) {
        if (result != null && skipped.tag().startsWith(tagStart)) {
            context.state(records).remove(placeOf(skipped));
        }
    }

    private Timer timerOf(Position place) {
        return Timer.inEventTime(place.millis() + waitMillis)
                .tagged(tagStart + HexFormat.of().formatHex(Position.CODEC.encode(place)));
    }

    private Position placeOf(Timer timer) {
        byte[] bytes = HexFormat.of().parseHex(timer.tag().substring(tagStart.length()));
        return Position.CODEC.decode(bytes, 0, bytes.length);
    }
}
