package dev.tidewater.api.flow;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.Timer;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.function.BinaryOperator;

/**
 * Sessions without a search. Time is cut into steps of one gap, and the records of one step are always in one session. So a
 * record changes only its step's cell, however many sessions are open and in whatever order records come.
 *
 * <p>A step's timer falls a gap after one of its records, when the step is complete. It then hands its part on to the next
 * step if that continues the session, and else gives the result a gap after its last record.
 */
final class SessionWindows<K, V, A> implements Operator<K, V> {
    private record Part<A>(long first, long last, A value) {}

    private final MapSpec<Long, Part<A>> byStep;
    private final String tag;
    private final long gap;
    private final Aggregate<? super V, A> aggregate;
    private final BinaryOperator<A> merge;
    private final Sink<K, Windowed<K, A>> next;

    SessionWindows(Name name, long gap, Aggregate<? super V, A> aggregate, Sink<K, Windowed<K, A>> next) {
        this.byStep = new MapSpec<>(name.state("sessions-" + gap), Codecs.LONG, new PartCodec<>(aggregate.codec()));
        this.tag = name.tag("");
        this.gap = gap;
        this.aggregate = aggregate;
        this.merge = aggregate
                .merge()
                .orElseThrow(() -> new IllegalArgumentException("a record can join two sessions of " + name
                        + " into one, so its aggregate needs merging(...)"));
        this.next = next;
    }

    @Override
    public List<StateSpec> states() {
        return List.of(byStep);
    }

    @Override
    public Set<Needs> needs() {
        return Set.of(Needs.EVENT_TIME);
    }

    @Override
    public void accept(K key, V value, Context context) {
        MapState<Long, Part<A>> parts = context.state(byStep);
        long millis = context.timestampMillis();
        long step = Math.floorDiv(millis, gap);
        Part<A> part = parts.get(step);
        if (part == null) {
            awaitGapAfter(millis, context);
            parts.put(step, new Part<>(millis, millis, aggregate.add(null, value)));
        } else {
            A sum = aggregate.add(part.value(), value);
            parts.put(step, new Part<>(Math.min(part.first(), millis), Math.max(part.last(), millis), sum));
        }
    }

    @Override
    public void onTimer(K key, Timer timer, Context context) {
        MapState<Long, Part<A>> parts = context.state(byStep);
        long awaited = timer.atMillis() + 1 - gap;
        long step = Math.floorDiv(awaited, gap);
        Part<A> part = parts.get(step);
        if (part == null) {
            return;
        }
        if (part.last() > awaited) {
            awaitGapAfter(part.last(), context);
            return;
        }
        parts.remove(step);
        Part<A> following = parts.get(step + 1);
        if (following != null && following.first() < part.last() + gap) {
            A both = merge.apply(part.value(), following.value());
            parts.put(step + 1, new Part<>(part.first(), following.last(), both));
        } else {
            next.accept(key, new Windowed<>(key, part.first(), part.last() + gap, part.value()), context);
        }
    }

    private void awaitGapAfter(long millis, Context context) {
        context.timers().set(Timer.inEventTime(millis + gap - 1).tagged(tag));
    }

    private record PartCodec<A>(Codec<A> codec) implements Wrapper<Part<A>> {
        private static final int TIMES_BYTES = 2 * Long.BYTES;

        @Override
        public String layout() {
            return "session/1";
        }

        @Override
        public List<Codec<?>> parts() {
            return List.of(codec);
        }

        @Override
        public byte[] encode(Part<A> part) {
            byte[] value = codec.encode(part.value());
            return ByteBuffer.allocate(TIMES_BYTES + value.length)
                    .putLong(part.first())
                    .putLong(part.last())
                    .put(value)
                    .array();
        }

        @Override
        public Part<A> decode(byte[] bytes, int offset, int length) {
            ByteBuffer in = ByteBuffer.wrap(bytes, offset, length);
            return new Part<>(
                    in.getLong(), in.getLong(), codec.decode(bytes, offset + TIMES_BYTES, length - TIMES_BYTES));
        }
    }
}
