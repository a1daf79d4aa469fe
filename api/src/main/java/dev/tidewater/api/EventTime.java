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
 */
public final class EventTime<V> {
    /** How far the clocks of sound machines are taken to differ, unless {@link #aheadAtMost} says otherwise. */
    public static final Duration USUALLY_AHEAD_AT_MOST = Duration.ofMinutes(1);

    /** The year 2000. An earlier reading is from no real clock, but from a test's, or it stands for "none". */
    public static final long FIRST_REAL_MILLIS = 946_684_800_000L;

    /** What Kafka gives as the timestamp of a record that was sent without one. */
    public static final long NO_TIMESTAMP = -1;

    private static final long MAX_MILLIS = 1L << 62;
    private static final Duration MAX_ALLOWED_LATENESS = Duration.ofDays(36_500);

    private final @Nullable ToLongFunction<V> timestamp;
    private final Duration lateness;
    private final @Nullable Duration mostAhead;
    private final @Nullable Duration idleTimeout;
    private final @Nullable String lateTopic;
    private final boolean allowsFutureTimes;
    private final @Nullable Duration maxStep;
    private final Duration allowedLateness;

    private EventTime(
            @Nullable ToLongFunction<V> timestamp,
            Duration lateness,
            @Nullable Duration mostAhead,
            @Nullable Duration idleTimeout,
            @Nullable String lateTopic,
            boolean allowsFutureTimes,
            @Nullable Duration maxStep,
            Duration allowedLateness) {
        if (lateness.isNegative() || (idleTimeout != null && idleTimeout.isNegative())) {
            throw new IllegalArgumentException("lateness and the idle timeout must not be negative");
        }
        if (mostAhead != null && (mostAhead.isNegative() || timestamp == null)) {
            throw new IllegalArgumentException(
                    "aheadAtMost(...) needs a time that is a field of the event, and a duration that is not negative");
        }
        if (maxStep != null && maxStep.toMillis() < 1) {
            throw new IllegalArgumentException(
                    "steppingAtMost(...) needs a millisecond or more, or the watermark could never move");
        }
        this.timestamp = timestamp;
        this.lateness = lateness;
        this.mostAhead = mostAhead;
        this.idleTimeout = idleTimeout;
        this.lateTopic = lateTopic;
        this.allowsFutureTimes = allowsFutureTimes;
        this.maxStep = maxStep;
        this.allowedLateness = allowedLateness;
    }

    /**
     * By a field of the event. If the function throws a {@link BadRecordException}, or gives a time beyond ±2<sup>62</sup>, the
     * record is bad and moves no watermark. So this is the place for a job's own checks of a time.
     */
    public static <V> EventTime<V> of(ToLongFunction<V> timestamp, Duration lateness) {
        return new EventTime<>(
                value -> inRange(timestamp.applyAsLong(value)), lateness, null, null, null, false, null, Duration.ZERO);
    }

    /** By the timestamps of the Kafka records. An event that was sent without one is a bad record. */
    public static <V> EventTime<V> ofRecords(Duration lateness) {
        return new EventTime<>(null, lateness, null, null, null, false, null, Duration.ZERO);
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
        return new EventTime<>(
                timestamp, lateness, mostAhead, timeout, lateTopic, allowsFutureTimes, maxStep, allowedLateness);
    }

    // Keeps late events from the function, and keeps them for a correction. Off by default, since it needs a topic,
    // and a plain function may want late events. Turn it on when the function relies on the watermark. No gain was
    // measured. See journal/decisions/windows-and-joins.md.
    /** Sends late events to a topic unchanged, with the headers of a dead letter, and not to the function. */
    public EventTime<V> lateTo(String topic) {
        return new EventTime<>(
                timestamp, lateness, mostAhead, idleTimeout, topic, allowsFutureTimes, maxStep, allowedLateness);
    }

    // Lets a late event correct a result. Off by default, since windows must then be kept for that long, and readers
    // must take corrections. Turn it on when results are due sooner than the last events come. No gain was measured.
    // See journal/decisions/corrections-and-erasure.md.
    /**
     * Lets an event that is up to this much behind the watermark go on to the operators, and not to the {@linkplain #lateTo late topic}.
     * A window {@code withUpdates()} then corrects its result, and {@code joinAsOf} gives the event the row of its time.
     */
    public EventTime<V> allowingLateness(Duration limit) {
        if (limit.isNegative() || limit.compareTo(MAX_ALLOWED_LATENESS) > 0) {
            throw new IllegalArgumentException(
                    "allowingLateness(...) needs from nothing to a hundred years, not " + limit);
        }
        return new EventTime<>(
                timestamp, lateness, mostAhead, idleTimeout, lateTopic, allowsFutureTimes, maxStep, limit);
    }

    // Keeps events from a wrong clock out of the results. Off by default, since it would send every event of a job
    // that goes by deadlines to the dead letters. Turn it on when such a time can only be a mistake. No gain was
    // measured. See journal/bugs/bug-K10-event-from-the-future.md.
    /**
     * Makes a bad record of an event that is stamped further than this ahead of its Kafka record, if that has a timestamp. It then moves no watermark.
     * Without this, the limit is {@link #USUALLY_AHEAD_AT_MOST}, and an event beyond it is still processed.
     */
    public EventTime<V> aheadAtMost(Duration limit) {
        return new EventTime<>(timestamp, lateness, limit, idleTimeout, lateTopic, false, maxStep, allowedLateness);
    }

    // Keeps one wrong time from making the rest of a backlog late: 89 late events of 100 became none. Off by default,
    // since the watermark falls behind in a partition whose records are further apart than the step. Turn it on when
    // they never are for long. See journal/bugs/bug-A2-rejected-record-moves-watermark.md.
    /**
     * Lets one record raise the watermark by at most this much, whatever its time is and whatever becomes of it. One wrong time
     * then takes at most a step from the lateness, so give a lateness of the input's disorder plus the step. After a gap in the
     * input, the watermark catches up by one step for each record. A partition has no watermark until its
     * second record, or its third if the first two are over a step apart.
     */
    public EventTime<V> steppingAtMost(Duration step) {
        return new EventTime<>(
                timestamp, lateness, mostAhead, idleTimeout, lateTopic, allowsFutureTimes, step, allowedLateness);
    }

    // Lets timers follow times that lie ahead. Off by default, since it turns off all three guards against a wrong
    // clock. Turn it on only when the times are meant to be in the future. No gain was measured. See
    // journal/bugs/bug-K10-event-from-the-future.md.
    /**
     * Lets any time move the watermark, for a job that goes by times which lie ahead: deadlines, or a simulation's clock. One
     * event from a clock that is years ahead then makes the rest of its partition late.
     */
    public EventTime<V> allowingFutureTimes() {
        return new EventTime<>(timestamp, lateness, null, idleTimeout, lateTopic, true, maxStep, allowedLateness);
    }

    /** The same lateness and late topic, by the timestamps of the Kafka records, whatever those are. */
    EventTime<V> forWarmUp() {
        return new EventTime<>(null, lateness, null, null, lateTopic, true, null, allowedLateness);
    }

    /** Reads an event's time in milliseconds. If it is null, and for a tombstone, the time is the Kafka record's. */
    public @Nullable ToLongFunction<V> timestamp() {
        return timestamp;
    }

    /** How far an event may be behind the newest of its partition and still be on time. */
    public Duration lateness() {
        return lateness;
    }

    /** See {@link #aheadAtMost}. */
    public @Nullable Duration mostAhead() {
        return mostAhead;
    }

    /** See {@link #idleAfter}. */
    public @Nullable Duration idleTimeout() {
        return idleTimeout;
    }

    /** See {@link #lateTo}. */
    public @Nullable String lateTopic() {
        return lateTopic;
    }

    /** See {@link #allowingFutureTimes}. */
    public boolean allowsFutureTimes() {
        return allowsFutureTimes;
    }

    /** See {@link #steppingAtMost}. */
    public @Nullable Duration maxStep() {
        return maxStep;
    }

    /** See {@link #allowingLateness}. */
    public Duration allowedLateness() {
        return allowedLateness;
    }

    /** The watermark from which on an event of this time goes to the late topic. */
    public long tooLateFrom(long millis) {
        long allowedMillis = allowedLateness.toMillis();
        return Math.min(millis, Long.MAX_VALUE - allowedMillis) + allowedMillis;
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
        if (timestamp == null && recordMillis == NO_TIMESTAMP) {
            throw new BadRecordException(
                    "it has no Kafka timestamp, by which this stage tells the time. Have its sender set one,"
                            + " or set message.timestamp.type=LogAppendTime on the topic");
        }
        long millis = timestamp == null ? recordMillis : timestamp.applyAsLong(event);
        if (mostAhead != null && recordMillis >= 0 && millis - mostAhead.toMillis() > recordMillis) {
            throw new BadRecordException(
                    "its time, " + millis + ", is more than " + mostAhead + " ahead of its record's, " + recordMillis);
        }
        return millis;
    }

    private static long inRange(long millis) {
        if (millis <= -MAX_MILLIS || millis >= MAX_MILLIS) {
            throw new BadRecordException("the timestamp " + millis + " is out of range");
        }
        return millis;
    }
}
