package dev.tidewater.api;

import java.time.Duration;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * How a topic's events tell the time.
 *
 * <p>Each partition has a <b>watermark</b>: the highest timestamp among its records so far, less the lateness, less one.
 * An event whose timestamp is not above the watermark before it is <b>late</b>. Unless a partition goes idle, that depends
 * on the log alone, and never on speed, failures or which worker has the key.
 *
 * @param timestamp reads an event's time in milliseconds; if null, or for a tombstone, it is the Kafka record's
 * @param lateness how far an event may be behind the newest of its partition and still be on time
 */
public record EventTime<V>(
        @Nullable ToLongFunction<V> timestamp,
        Duration lateness,
        @Nullable Duration idleTimeout,
        @Nullable String lateTopic) {

    private static final long MOST_MILLIS = 1L << 62;

    public EventTime {
        if (lateness.isNegative() || (idleTimeout != null && idleTimeout.isNegative())) {
            throw new IllegalArgumentException("lateness and the idle timeout must not be negative");
        }
    }

    /** By a field of the event. One that is beyond ±2<sup>62</sup> makes a bad record, and moves no watermark. */
    public static <V> EventTime<V> of(ToLongFunction<V> timestamp, Duration lateness) {
        return new EventTime<>(value -> inRange(timestamp.applyAsLong(value)), lateness, null, null);
    }

    /** By the timestamps of the Kafka records. */
    public static <V> EventTime<V> ofRecords(Duration lateness) {
        return new EventTime<>(null, lateness, null, null);
    }

    /**
     * When a partition has been read to its end and has had no record for this long, its watermark follows the brokers' time
     * of day, less the lateness and a second for clocks that differ. Without this, a quiet partition holds back its own
     * timers and those of all later stages. With it, old events that are sent after a pause are late.
     */
    public EventTime<V> idleAfter(Duration timeout) {
        return new EventTime<>(timestamp, lateness, timeout, lateTopic);
    }

    /** Sends late events to a topic unchanged, with the headers of a dead letter, and not to the function. */
    public EventTime<V> lateTo(String topic) {
        return new EventTime<>(timestamp, lateness, idleTimeout, topic);
    }

    private static long inRange(long millis) {
        if (millis <= -MOST_MILLIS || millis >= MOST_MILLIS) {
            throw new BadRecordException("the timestamp " + millis + " is out of range");
        }
        return millis;
    }
}
