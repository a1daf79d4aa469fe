package dev.tidewater.api;

/**
 * The clocks, and the timers of the key in hand. Timers are state: they are committed and moved with their key.
 *
 * <p>A timer fires exactly once. A key's timers of one domain fire in the order of their times, and then of their tags. One in event time
 * fires before the key's next event as soon as the watermark has reached it.
 *
 * <p>A timer in processing time takes its place among the events. When it falls due, the job looks where its
 * inputs end. The timer fires after those records, and before later ones. In a later stage it also waits until the earlier stages have
 * processed them. So after a stop or in a backlog, the events that would have cancelled a timer still do, though they find
 * {@link #nowMillis} past its time. Input that cannot be read, an open transaction or a blocked earlier stage holds a timer for as long as
 * that lasts, so a timer cannot report an outage of Kafka.
 *
 * <p>A timer that is already due when it is set, or set again, waits for no input. It fires before the key's next event, and so may pass
 * earlier timers of its key that still wait.
 */
public interface Timers {
    /** Events at or before this time are late. It never goes back, and starts at {@link Long#MIN_VALUE}. */
    long watermarkMillis();

    /**
     * Whether the watermark has reached a time. In a stage with dead letters, prefer this to {@link #watermarkMillis}, which can cost
     * a second call of the function for each event. To ask about the event in hand, use {@link Context#isLateEvent}.
     */
    default boolean isLate(long millis) {
        return millis <= watermarkMillis();
    }

    /**
     * The time of day: the worker's, unless the brokers' clocks show that to be wrong. For a processing-time timer it is never
     * before that timer's time.
     */
    long nowMillis();

    /**
     * The same, unless the worker's clock has differed from the brokers' ever since it joined the job. Nobody can then say which is
     * right, so this is the later of the two, and {@link #nowMillis} the earlier. Count from this what you store and must
     * never end too soon. A timer that a call counts from {@link #nowMillis} needs no such care: it waits until both clocks allow it.
     */
    default long latestNowMillis() {
        return nowMillis();
    }

    /** Reads nothing, and does nothing more if the timer is set already. */
    void set(Timer timer);

    /** Does nothing if the timer is not set. */
    void cancel(Timer timer);
}
