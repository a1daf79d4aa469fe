package dev.tidewater.engine.worker.join;

import dev.tidewater.engine.keyspace.KeyGroups;
import dev.tidewater.engine.time.Frontier;
import dev.tidewater.engine.time.LowestMark;
import dev.tidewater.engine.time.ProgressClock;
import dev.tidewater.engine.time.RangeWatermark;
import dev.tidewater.engine.time.SourceTime;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.worker.input.InputQueue;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** The progress of some of an internal topic's senders, as one range finds it in their marks. None of it is stored. */
public final class SenderProgress implements InputProgress, Frontier.Reader {
    private final InputQueue input;
    private final ProgressClock clock;
    private final LowestMark marks;
    private final SteppedTime byOffset = new SteppedTime();
    private LongUnaryOperator delay = millis -> millis;

    /** @param senders their partitions, as the job numbers them */
    SenderProgress(InputQueue input, ProgressClock clock, List<Integer> senders) {
        this.input = input;
        this.clock = clock;
        this.marks = new LowestMark(senders);
    }

    @Override
    public void onProgress(long offset, List<RangeWatermark> progress) {
        long before = marks.lowest();
        for (RangeWatermark mark : progress) {
            marks.raise(mark);
            clock.observeStored(mark.watermark());
        }
        if (marks.lowest() > before) {
            byOffset.add(offset + 1, marks.lowest());
        }
    }

    @Override
    public long deliveredMillis() {
        return delay.applyAsLong(byOffset.advanceTo(input.position()));
    }

    /** Says that the senders' records may wait for their turns, and count as delivered only then. */
    public void lagBehind(BehindHeld turns) {
        delay = turns::delay;
    }

    /** The progress once the range has processed all that it has read. */
    public long readMillis() {
        return marks.lowest();
    }

    /** Whether its range has whole key groups. The leader replaces one that has not, if it needs timers. */
    public boolean admitsTimers() {
        return !KeyGroups.isCutBy(input.range().slice());
    }

    /**
     * Counts a record as read just now if its reader's clock may be behind. That is so when nodes restart after the clock had leapt, and
     * the marks from before the restart would then seem to be later than the record.
     */
    SourceTime onThisClock(SourceTime source) {
        long readMillis = source.readMillis();
        boolean mayBeBehind =
                clock.precedesLeap(readMillis) || readMillis + ProgressClock.TOLERANCE_MILLIS < deliveredMillis();
        return mayBeBehind && readMillis != WatermarkRule.NONE ? source.readAt(clock.nowMillis()) : source;
    }

    public int slowestPartition() {
        return marks.lowestPartition();
    }
}
