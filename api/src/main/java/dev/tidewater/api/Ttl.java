package dev.tidewater.api;

import java.time.Duration;

/**
 * How long state lives after it was last written: a value, or each entry of a map, or each element of a list. From that
 * moment on no function sees it, and no read by key, which in event time goes by the watermark. It is deleted then or, in a map
 * or a list, up to about one more lifetime later.
 *
 * @see Stage.Builder#expiring
 */
public record Ttl(Timer.Domain domain, Duration lifetime) {
    public Ttl {
        if (lifetime.compareTo(Duration.ofMillis(1)) < 0 || lifetime.toDays() > 365_000) {
            throw new IllegalArgumentException(
                    "a time to live must be from a millisecond to a thousand years, not " + lifetime);
        }
    }

    /**
     * By the {@linkplain Context#timestampMillis timestamps} of the calls that write and read, so that replays agree. The deletion
     * waits for the {@linkplain EventTime#allowingLateness allowed lateness}, so a late event sees what was alive at its time. An
     * event that is later than that reaches a function only if there is no late topic, and may find such state gone.
     */
    public static Ttl inEventTime(Duration lifetime) {
        return new Ttl(Timer.Domain.EVENT_TIME, lifetime);
    }

    /** By {@linkplain Timers#nowMillis the time of day}. */
    public static Ttl inProcessingTime(Duration lifetime) {
        return new Ttl(Timer.Domain.PROCESSING_TIME, lifetime);
    }
}
