package dev.tidewater.api.flow;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.Stage;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.Timer;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.ValueState;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Drops repeats. What it has seen is a state with a time to live, so that is how it expires, is read, mended and erased. An id that has expired
 * still drops the late records of its time, so it stays readable until none can come.
 */
final class Deduplication<K, V> implements Operator<K, V> {
    /**
     * What has been seen.
     *
     * @param declaration gives a stage the state, with its time to live
     * @param notes returns whether a record is new, and then remembers it
     */
    record Memory<V>(Ttl ttl, Consumer<Stage.Builder<?, ?>> declaration, BiPredicate<V, Context> notes) {}

    private final Memory<V> memory;
    private final Sink<K, V> next;

    Deduplication(Memory<V> memory, Sink<K, V> next) {
        this.memory = memory;
        this.next = next;
    }

    static <V> Memory<V> byKey(Name name, Ttl ttl) {
        ValueSpec<Boolean> spec = new ValueSpec<>(name.state("seen"), Codecs.BOOLEAN);
        return new Memory<>(
                ttl, stage -> stage.expiring(spec, ttl).keepingReadableWhileLate(spec), (value, context) -> {
                    ValueState<Boolean> seen = context.state(spec);
                    boolean isNew = seen.get() == null;
                    if (isNew) {
                        seen.set(true);
                    }
                    return isNew;
                });
    }

    static <V, I> Memory<V> byId(Name name, Function<? super V, ? extends I> idOf, Codec<I> codec, Ttl ttl) {
        MapSpec<I, Boolean> spec = new MapSpec<>(name.state("seen-ids"), codec, Codecs.BOOLEAN);
        return new Memory<>(
                ttl, stage -> stage.expiring(spec, ttl).keepingReadableWhileLate(spec), (value, context) -> {
                    I id = name.requireId(idOf.apply(value));
                    MapState<I, Boolean> seen = context.state(spec);
                    boolean isNew = seen.get(id) == null;
                    if (isNew) {
                        seen.put(id, true);
                    }
                    return isNew;
                });
    }

    @Override
    public List<StateSpec> states() {
        return List.of();
    }

    /** An event that is later than its source allows might find its id deleted, so in event time such events must be set aside. */
    @Override
    public Set<Needs> needs() {
        return Set.of(memory.ttl().domain() == Timer.Domain.EVENT_TIME ? Needs.EVENT_TIME : Needs.OWN_TIMERS);
    }

    @Override
    public boolean takesLateRecords() {
        return true;
    }

    @Override
    public void accept(K key, V value, Context context) {
        if (memory.notes().test(value, context)) {
            next.accept(key, value, context);
        }
    }

    /** Its stage deletes what has expired. A timer here was set by an operator of this name that an upgrade has removed. */
    @Override
    public void onTimer(K key, Timer timer, Context context) {}
}
