package dev.tidewater.engine.worker.input;

import dev.tidewater.engine.time.Watermark;

/** The watermarks before each record that a source has taken of one batch, whichever range it belongs to. */
public final class BatchWatermarks {
    private final Watermark[] before;
    private final Watermark[] ofPartition;

    /** @param hasFloor whether the source's watermark may be above its partition's own */
    BatchWatermarks(int count, boolean hasFloor) {
        this.before = new Watermark[count];
        this.ofPartition = hasFloor ? new Watermark[count] : before;
    }

    void set(int index, Watermark ofSource, Watermark own) {
        ofPartition[index] = own;
        before[index] = ofSource;
    }

    public Watermark before(int index) {
        return before[index];
    }

    public ReadPoint pointBefore(int index, long offset) {
        return new ReadPoint(offset, before[index], ofPartition[index]);
    }
}
