package dev.tidewater.api.flow;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.Timer;
import dev.tidewater.api.ValueSpec;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Ranks a key's rows. It keeps them all, sorted, since any of them may rise when others fall. A change below the best {@code n} reads two
 * cells, and only one among them reads those.
 */
final class TopN<K, V, I, T> implements Operator<K, V> {
    /**
     * How records become ranked rows.
     *
     * @param row gives nothing for a record that deletes the row of its id
     */
    record Rule<V, I, T>(
            int n,
            Function<? super V, ? extends I> id,
            Codec<I> idCodec,
            Function<V, Optional<T>> row,
            Codec<T> rowCodec,
            ToLongFunction<? super T> score) {
        private static final int MAX_N = 1_000;

        Rule {
            if (n < 1 || n > MAX_N) {
                throw new IllegalArgumentException(
                        "each result of topN holds all its rows, so n must be from 1 to " + MAX_N + ", not " + n);
            }
        }
    }

    /** When a key's records end, and how late they may be. */
    record End<K>(ToLongFunction<? super K> millis, long latenessMillis) {}

    private final Name name;
    private final Rule<V, I, T> rule;
    private final @Nullable End<K> end;
    private final Codec<I> idsForTies;

    /** By <em>place</em>, whose bytes sort by falling score, and then by id. */
    private final MapSpec<byte[], T> rows;

    private final MapSpec<I, byte[]> places;

    /** The last place of the latest result, behind the number of its rows, which an upgrade may change. */
    private final ValueSpec<Map.Entry<Integer, byte[]>> lastShown;

    private final Sink<K, List<T>> next;

    TopN(Name name, Rule<V, I, T> rule, @Nullable End<K> end, Sink<K, List<T>> next) {
        this.name = name;
        this.rule = rule;
        this.end = end;
        this.idsForTies = rule.idCodec().forKeys();
        this.rows = new MapSpec<>(name.state("ranked"), Codecs.BYTES, rule.rowCodec());
        this.places = new MapSpec<>(name.state("places"), rule.idCodec(), Codecs.BYTES);
        this.lastShown = new ValueSpec<>(name.state("last-shown"), Packing.pair(Codecs.INT, Codecs.BYTES));
        this.next = next;
    }

    @Override
    public List<StateSpec> states() {
        return List.of(rows, places, lastShown);
    }

    @Override
    public Set<Needs> needs() {
        return Set.of(end == null ? Needs.STATE : Needs.EVENT_TIME);
    }

    @Override
    public boolean takesLateRecords() {
        return true;
    }

    @Override
    public void accept(K key, V value, Context context) {
        I id = name.requireId(rule.id().apply(value));
        Optional<T> row = rule.row().apply(value);
        Optional<byte[]> place = row.map(it -> placeOf(rule.score().applyAsLong(it), id));
        Optional<Timer> deletion = Optional.ofNullable(end).map(it -> deletionOf(key, it, context));
        MapState<byte[], T> ranked = context.state(rows);
        Optional<byte[]> former = Optional.ofNullable(context.state(places).get(id));
        former.ifPresent(ranked::remove);
        if (place.isPresent()) {
            ranked.put(place.get(), row.orElseThrow());
            context.state(places).put(id, place.get());
        } else {
            context.state(places).remove(id);
        }
        if (isShown(former, context) || isShown(place, context)) {
            deletion.ifPresent(context.timers()::set);
            show(key, context);
        }
    }

    @Override
    public void onTimer(K key, Timer timer, Context context) {
        // An upgrade may have moved the end, or taken it away.
        if (end != null && timer.tag().equals(name.tag("end"))) {
            Timer deletion = timerFor(end.millis().applyAsLong(key), end);
            if (deletion.atMillis() > timer.atMillis()) {
                context.timers().set(deletion);
            } else {
                context.state(rows).clear();
                context.state(places).clear();
                context.state(lastShown).clear();
            }
        }
    }

    private Timer deletionOf(K key, End<K> keysEnd, Context context) {
        long endMillis = keysEnd.millis().applyAsLong(key);
        if (!Spans.isInRange(endMillis)) {
            throw new BadRecordException("the end " + endMillis + " of its key is out of range for operator " + name);
        }
        Timer deletion = timerFor(endMillis, keysEnd);
        if (context.timestampMillis() >= endMillis && context.timers().isLate(deletion.atMillis())) {
            throw new BadRecordException("its time " + context.timestampMillis() + " is not before " + endMillis
                    + ", where its key ends for operator " + name + ", and that key's ranking is deleted");
        }
        return deletion;
    }

    private Timer timerFor(long endMillis, End<K> keysEnd) {
        return Timer.inEventTime(endMillis - 1 + keysEnd.latenessMillis()).tagged(name.tag("end"));
    }

    /** Whether a place is among the best, as the latest result had them. */
    private boolean isShown(Optional<byte[]> place, Context context) {
        Map.Entry<Integer, byte[]> last = context.state(lastShown).get();
        return place.isPresent()
                && (last == null
                        || last.getKey() != rule.n()
                        || Arrays.compareUnsigned(place.get(), last.getValue()) <= 0);
    }

    private void show(K key, Context context) {
        List<Map.Entry<byte[], T>> best =
                context.state(rows).scan().limit(rule.n()).stream().toList();
        if (best.isEmpty()) {
            context.state(lastShown).clear();
        } else {
            context.state(lastShown)
                    .set(Map.entry(best.size(), best.get(best.size() - 1).getKey()));
        }
        next.accept(key, best.stream().map(Map.Entry::getValue).toList(), context);
    }

    private byte[] placeOf(long score, I id) {
        byte[] tie = idsForTies.encode(id);
        return ByteBuffer.allocate(Long.BYTES + tie.length)
                .put(Codecs.LONG.encode(~score))
                .put(tie)
                .array();
    }
}
