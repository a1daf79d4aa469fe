package dev.tidewater.engine.worker.input;

import dev.tidewater.engine.port.Records;
import org.jspecify.annotations.Nullable;

/** Hears of all that an {@link InputQueue} takes once it has started, also of the records of other ranges, since those raise its watermark too. */
public interface ReadListener {
    /**
     * @param before null if the range has no watermark
     * @param hasOwn whether any of them is queued
     */
    void onRead(Records records, long fromOffset, long untilOffset, @Nullable BatchWatermarks before, boolean hasOwn);

    /** While it is, the queue takes no more batches. */
    boolean isFull();

    /** The watermark is about to rise with no record, once the range has come to a point. */
    void onRaise(ReadPoint before, long watermark);

    /** The queue has dropped its records, and reads on from its {@linkplain InputQueue#resumePoint resume point}. */
    void onStart();

    /** The point before the first thing that it has yet to deal with, if the queue's position has passed that. Otherwise it is null. */
    @Nullable
    ReadPoint unfinished();
}
