package dev.tidewater.engine.worker.input;

import dev.tidewater.engine.time.Watermark;

/** The watermarks before each record that a source has taken of one batch, whichever range it belongs to. */
public final class BatchWatermarks {
    private final Watermark[] before;
    private final Watermark[] ofPartition;

    private int last;
    private Watermark afterLast = Watermark.NONE;

    /** @param hasFloor whether the source's watermark may be above its partition's own */
    BatchWatermarks(int count, boolean hasFloor) {
        this.before = new Watermark[count];
        this.ofPartition = hasFloor ? new Watermark[count] : before;
    }

    void set(int index, Watermark ofSource, Watermark own) {
        ofPartition[index] = own;
        before[index] = ofSource;
        last = index;
    }

    void endWith(Watermark ofSource) {
        afterLast = ofSource;
    }

    /** It may cost calls of the job's function. */
    public boolean isRaisedBy(int index) {
        Watermark after = index == last ? afterLast : before[index + 1];
        return after.hasReached(before[index].millis() + 1);
    }

    public Watermark before(int index) {
        return before[index];
    }

    public ReadPoint pointBefore(int index, long offset) {
        return new ReadPoint(offset, before[index], ofPartition[index]);
    }
}
