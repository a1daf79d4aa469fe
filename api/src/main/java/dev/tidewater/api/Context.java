package dev.tidewater.api;

import java.util.Optional;

/** What a keyed function may do with one event or timer. It and its state may be used only on the thread that made the call. */
public interface Context extends KeyState {
    /** Writes a record, exactly once, to the partition that Kafka's default partitioner gives its key. */
    <K, V> void emit(Output<K, V> output, K key, V value);

    /** The same for a record with headers, or a tombstone. A topic between stages takes neither. */
    default <K, V> void emit(Output<K, V> output, OutputRecord<K, V> record) {
        throw new UnsupportedOperationException(getClass().getName() + " takes only a key and a value");
    }

    /**
     * The topic, partition, offset and headers of this call's event. A timer has none, and nor has an event behind an internal topic.
     *
     * @throws BadRecordException if the record has over 10,000 headers
     */
    default Optional<InputRecord> inputRecord() {
        return Optional.empty();
    }

    /**
     * The event's time: by the stage's {@link EventTime}, or else its Kafka record's, which may be {@link EventTime#NO_TIMESTAMP}, or behind an internal topic that of the
     * call which emitted it. For an event-time timer it is the timer's time, and for a processing-time timer the earliest
     * time that is not late, or the timer's own if the stage has no event time or no watermark yet.
     */
    long timestampMillis();

    Timers timers();

    /**
     * Whether this call's event is late: the watermark of its own partition, or of its key, had reached its time. It is false for a timer.
     *
     * <p>This is {@code timers().isLate(timestampMillis())} until the input gains partitions. From then on timers go by the lowest watermark
     * of several partitions, so an event can be late while its key's earlier timers have yet to fire. Ask this to count or drop late events, and
     * ask {@link Timers#isLate} to know what has fired. Behind a {@code keyBy} both go by the stage's watermark.
     */
    default boolean isLateEvent() {
        return timers().isLate(timestampMillis());
    }

    /** The rows of a table that the stage names in {@link Stage.Builder#readingBroadcast}, as they were when the call's event was sent. */
    default <K, V> BroadcastTable.Rows<K, V> rows(BroadcastTable<K, V> table) {
        throw new UnsupportedOperationException(getClass().getName() + " has no broadcast tables");
    }

    /** Adds one to a counter, if this call takes effect. */
    default void count(Counter counter) {
        count(counter, 1);
    }

    /**
     * Adds to a counter, if this call takes effect. An amount of 0 makes the counter appear.
     *
     * @throws IllegalArgumentException if the amount is negative
     */
    default void count(Counter counter, long amount) {
        if (amount < 0) {
            throw new IllegalArgumentException(
                    "counter " + counter.name() + " cannot fall by " + -amount + "; use a Gauge");
        }
    }

    /** Sets a gauge, if this call takes effect. */
    default void set(Gauge gauge, double value) {}

    /** How many bytes this call has written and emitted. It may make 8 MB, so a function with more to do can set a timer for the rest. */
    default long bytesSoFar() {
        return 0;
    }

    /**
     * Asks another system, and returns its answer. The function waits here, while the events of other keys go on. The key's
     * next call starts only when this one has taken effect.
     *
     * <p>What the function does with the answer counts exactly once. The request itself is made again if the worker fails or
     * the key moves before the call is committed, or if the function throws and is tried again. So it should be safe to repeat.
     *
     * <p>Change neither the request, even in the handler, nor the answer. A function that is run again is given the same objects, and a change is
     * noticed only if it alters their {@code hashCode}.
     *
     * @throws ServiceException if the service's handler throws, or does not return within the service's timeout
     */
    <Q, A> A call(Service<Q, A> service, Q request);
}
