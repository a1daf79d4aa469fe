package dev.tidewater.engine.worker.input;

import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.time.Watermark;
import org.jspecify.annotations.Nullable;

/** Hears of all that an {@link InputQueue} takes once it has started, also of the records of other ranges, since those raise its watermark too. */
public interface ReadListener {
    /**
     * @param before the watermark before each of the records, by its index; or null if the range has none
     * @param hasOwn whether any of them is queued
     */
    void onRead(Records records, long fromOffset, long untilOffset, Watermark @Nullable [] before, boolean hasOwn);

    /** The watermark is about to rise with no record, once the range has come to an offset. */
    void onRaise(long offset, Watermark before);

    /** The queue has dropped its records, and reads from an offset on. */
    void onStart(long offset);
}
