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
 * <p>A watermark never goes back, so a time that cannot be right must not move it. An event whose time is more than
 * {@link #USUALLY_AHEAD_AT_MOST} ahead of its Kafka record's timestamp is processed, but moves no watermark. If the Kafka
 * record is from the future too, its partition waits for an operator, and a new job's topic must be set to
 * refuse such records. {@link #allowingFutureTimes} turns all this off.
 *
 * @param timestamp reads an event's time in milliseconds; if null, or for a tombstone, it is the Kafka record's
 * @param lateness how far an event may be behind the newest of its partition and still be on time
 * @param allowsFutureTimes whether any time moves the watermark, however far ahead it is
 */
public record EventTime<V>(
        @Nullable ToLongFunction<V> timestamp,
        Duration lateness,
        @Nullable Duration mostAhead,
        @Nullable Duration idleTimeout,
        @Nullable String lateTopic,
        boolean allowsFutureTimes) {

    /** How far the clocks of sound machines are taken to differ, unless {@link #aheadAtMost} says otherwise. */
    public static final Duration USUALLY_AHEAD_AT_MOST = Duration.ofMinutes(1);

    /** The year 2000. An earlier reading is from no real clock, but from a test's, or it stands for "none". */
    public static final long FIRST_REAL_MILLIS = 946_684_800_000L;

    private static final long MOST_MILLIS = 1L << 62;

    public EventTime {
        if (lateness.isNegative() || (idleTimeout != null && idleTimeout.isNegative())) {
            throw new IllegalArgumentException("lateness and the idle timeout must not be negative");
        }
        if (mostAhead != null && (mostAhead.isNegative() || timestamp == null)) {
            throw new IllegalArgumentException(
                    "aheadAtMost(...) needs a time that is a field of the event, and a duration that is not negative");
        }
    }

    /**
     * By a field of the event. If the function throws a {@link BadRecordException}, or gives a time beyond ±2<sup>62</sup>, the
     * record is bad and moves no watermark. So this is the place for a job's own checks of a time.
     */
    public static <V> EventTime<V> of(ToLongFunction<V> timestamp, Duration lateness) {
        return new EventTime<>(value -> inRange(timestamp.applyAsLong(value)), lateness, null, null, null, false);
    }

    /** By the timestamps of the Kafka records. */
    public static <V> EventTime<V> ofRecords(Duration lateness) {
        return new EventTime<>(null, lateness, null, null, null, false);
    }

    // Lets windows close while a partition is quiet. Off by default, since the clock, and not the log alone, then
    // decides what is late. Turn it on when partitions fall silent and senders hold nothing back for that long. No
    // gain was measured. See journal/decisions/watermarks.md and journal/bugs/bug-A15-outage-counts-as-idleness.md.
    /**
     * When a partition has been read to its end and has had no record for this long, its watermark follows the brokers' time
     * of day, less the lateness and a second for clocks that differ. Without this, a quiet partition holds back its own
     * timers and those of all later stages. With it, old events that are sent after a pause are late.
     */
    public EventTime<V> idleAfter(Duration timeout) {
        return new EventTime<>(timestamp, lateness, mostAhead, timeout, lateTopic, allowsFutureTimes);
    }

    // Keeps late events from the function, and keeps them for a correction. Off by default, since it needs a topic,
    // and a plain function may want late events. Turn it on when the function relies on the watermark. No gain was
    // measured. See journal/decisions/windows-and-joins.md.
    /** Sends late events to a topic unchanged, with the headers of a dead letter, and not to the function. */
    public EventTime<V> lateTo(String topic) {
        return new EventTime<>(timestamp, lateness, mostAhead, idleTimeout, topic, allowsFutureTimes);
    }

    // Keeps events from a wrong clock out of the results. Off by default, since it would send every event of a job
    // that goes by deadlines to the dead letters. Turn it on when such a time can only be a mistake. No gain was
    // measured. See journal/bugs/bug-K10-event-from-the-future.md.
    /**
     * Makes a bad record of an event that is stamped further than this ahead of its Kafka record, if that has a timestamp. It then moves no watermark.
     * Without this, the limit is {@link #USUALLY_AHEAD_AT_MOST}, and an event beyond it is still processed.
     */
    public EventTime<V> aheadAtMost(Duration limit) {
        return new EventTime<>(timestamp, lateness, limit, idleTimeout, lateTopic, false);
    }

    // Lets timers follow times that lie ahead. Off by default, since it turns off all three guards against a wrong
    // clock. Turn it on only when the times are meant to be in the future. No gain was measured. See
    // journal/bugs/bug-K10-event-from-the-future.md.
    /**
     * Lets any time move the watermark, for a job that goes by times which lie ahead: deadlines, or a simulation's clock. One
     * event from a clock that is years ahead then makes the rest of its partition late.
     */
    public EventTime<V> allowingFutureTimes() {
        return new EventTime<>(timestamp, lateness, null, idleTimeout, lateTopic, true);
    }

    /** How far a Kafka record's timestamp may be ahead of the time of day, unless future times are allowed. */
    public Duration recordsAheadAtMost() {
        return (mostAhead == null ? USUALLY_AHEAD_AT_MOST : mostAhead).plus(USUALLY_AHEAD_AT_MOST);
    }

    /** Whether an event that {@link #millisOf} accepted is too far ahead of its Kafka record to move a watermark. */
    public boolean isDoubtful(long millis, long recordMillis) {
        return !allowsFutureTimes
                && mostAhead == null
                && recordMillis >= FIRST_REAL_MILLIS
                && millis > recordMillis
                && millis - recordMillis > USUALLY_AHEAD_AT_MOST.toMillis();
    }

    /**
     * The time of an event, given that of its Kafka record.
     *
     * @throws BadRecordException if it has none that can be believed
     */
    public long millisOf(V event, long recordMillis) {
        long millis = timestamp == null ? recordMillis : timestamp.applyAsLong(event);
        if (mostAhead != null && recordMillis >= 0 && millis - mostAhead.toMillis() > recordMillis) {
            throw new BadRecordException(
                    "its time, " + millis + ", is more than " + mostAhead + " ahead of its record's, " + recordMillis);
        }
        return millis;
    }

    private static long inRange(long millis) {
        if (millis <= -MOST_MILLIS || millis >= MOST_MILLIS) {
            throw new BadRecordException("the timestamp " + millis + " is out of range");
        }
        return millis;
    }
}
