package dev.tidewater.api.flow;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.Timer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Holds records back, and gives another operator all of a key's records of one instant when the watermark reaches it. */
final class TimeOrder<K, V> implements Operator<K, V> {
    /** An operator that settles the order within an instant for itself. */
    interface Batched<K, V> extends Operator<K, V> {
        /** @param values in the order in which they arrived */
        void acceptAll(K key, List<V> values, Context context);

        /** Has a record held back as it arrives, and may rearrange the others. */
        default void hold(V value, TimeOrder<K, V> order, Context context) {
            order.hold(value, context);
        }
    }

    private final MapSpec<Long, Long> counts;
    private final MapSpec<Position, V> waiting;
    private final String tag;
    private final Operator<K, V> operator;
    private final Set<Needs> needs = new HashSet<>();

    TimeOrder(Name name, Codec<V> codec, Operator<K, V> operator) {
        this.counts = new MapSpec<>(name.state("waiting-counts"), Codecs.LONG, Codecs.LONG);
        this.waiting = new MapSpec<>(name.state("waiting"), Position.CODEC, codec);
        this.tag = name.tag("w");
        this.operator = operator;
        needs.add(Needs.EVENT_TIME);
        needs.addAll(operator.needs());
    }

    /** The records in the order of their bytes, which is the same whoever sent first. */
    static <V> List<V> sorted(List<V> values, Codec<V> codec) {
        return values.size() < 2
                ? values
                : values.stream()
                        .map(value -> Map.entry(codec.encode(value), value))
                        .sorted(Map.Entry.comparingByKey(Arrays::compareUnsigned))
                        .map(Map.Entry::getValue)
                        .toList();
    }

    @Override
    public List<StateSpec> states() {
        return Stream.concat(Stream.of(counts, waiting), operator.states().stream())
                .toList();
    }

    @Override
    public Set<Needs> needs() {
        return needs;
    }

    @Override
    public void accept(K key, V value, Context context) {
        if (operator instanceof Batched<K, V> batched) {
            batched.hold(value, this, context);
        } else {
            hold(value, context);
        }
    }

    /** Puts a record behind the others of the call's time. */
    Position hold(V value, Context context) {
        long millis = context.timestampMillis();
        long count = context.state(counts).getOrDefault(millis, 0L);
        if (count == 0) {
            context.timers().set(Timer.inEventTime(millis).tagged(tag));
        }
        context.state(counts).put(millis, count + 1);
        Position position = new Position(millis, count);
        context.state(waiting).put(position, value);
        return position;
    }

    void drop(Position position, Context context) {
        context.state(waiting).remove(position);
    }

    @Override
    public void onTimer(K key, Timer timer, Context context) {
        if (timer.tag().equals(tag)) {
            release(key, timer.atMillis(), context);
        } else if (timer.domain() == Timer.Domain.EVENT_TIME
                && context.state(counts).get(timer.atMillis()) != null) {
            // An instant's records come before its timers, whatever their tags. One of the records may cancel this
            // timer.
            context.timers().set(timer);
            release(key, timer.atMillis(), context);
        } else {
            operator.onTimer(key, timer, context);
        }
    }

    private void release(K key, long millis, Context context) {
        MapState<Position, V> held = context.state(waiting);
        List<V> values = new ArrayList<>();
        for (Map.Entry<Position, V> entry : held.entries(Position.firstOf(millis), Position.firstOf(millis + 1))) {
            values.add(entry.getValue());
            held.remove(entry.getKey());
        }
        context.state(counts).remove(millis);
        if (operator instanceof Batched<K, V> batched) {
            batched.acceptAll(key, values, context);
        } else {
            sorted(values, waiting.valueCodec()).forEach(value -> operator.accept(key, value, context));
        }
    }
}
