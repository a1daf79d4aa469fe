package dev.tidewater.engine.time;

import dev.tidewater.engine.port.Records;

/** What one range learns about time from all the records of its partition, in order. It may forget: that only delays. */
public interface WatermarkRule {
    /** The watermark of a range that knows nothing yet. */
    long NONE = Long.MIN_VALUE;

    /** A watermark that holds after this record. */
    long after(Records records, int index);

    /** A watermark that holds when a read, begun at this time of day, has found nothing at the end of the partition. */
    default long atEnd(long askedMillis, long answeredNanos) {
        return NONE;
    }

    /** Whether the record is for the job, and not only for this rule. */
    default boolean isEvent(Records records, int index) {
        return true;
    }
}
