package dev.tidewater.api;

/**
 * A moment at which a key wants to be called. Equal timers of one key are one timer.
 *
 * @param tag tells apart timers that are set for different purposes; may be empty
 */
public record Timer(Domain domain, long atMillis, String tag) {
    /** The clock that a timer goes by. */
    public enum Domain {
        /** It falls due when the watermark reaches it. */
        EVENT_TIME,
        /** It falls due when the worker's time of day reaches it. */
        PROCESSING_TIME
    }

    public static Timer inEventTime(long atMillis) {
        return new Timer(Domain.EVENT_TIME, atMillis, "");
    }

    public static Timer inProcessingTime(long atMillis) {
        return new Timer(Domain.PROCESSING_TIME, atMillis, "");
    }

    public Timer tagged(String newTag) {
        return new Timer(domain, atMillis, newTag);
    }
}
