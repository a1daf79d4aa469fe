package dev.tidewater.engine.time;

import dev.tidewater.engine.port.Records;
import java.util.List;

/**
 * The watermark of an internal topic: the {@link LowestMark} of all that send to it. None of this is stored: senders repeat their
 * marks, and a new owner keeps its checkpoint's watermark until it has heard from them all.
 */
public final class Frontier implements WatermarkRule {
    /** Is shown the rest of the topic as it is read, which is before it is processed. */
    public interface Reader {
        Reader NOBODY = (_, _) -> {};

        void onProgress(long offset, List<RangeWatermark> progress);

        default void onRecord(Records records, int index) {}
    }

    /** Is shown how far the senders have processed the job's input. */
    public interface InputTimes {
        InputTimes IGNORED = (_, _) -> {};

        void onMarks(long offset, List<RangeWatermark> times);
    }

    private final InputTimes inputTimes;
    private final LowestMark marks;
    private final Reader reader;

    /** @param partitions those of all the stages that send to the topic, as the job numbers them */
    public Frontier(List<Integer> partitions, Reader reader, InputTimes inputTimes) {
        this.inputTimes = inputTimes;
        this.marks = new LowestMark(partitions);
        this.reader = reader;
    }

    @Override
    public long after(Records records, int index) {
        if (Envelope.holdsMarks(records, index)) {
            Envelope.marksOf(records, index).forEach(marks::raise);
            return Math.min(marks.lowest(), HOLD - 1);
        }
        if (Envelope.holdsProgress(records, index)) {
            reader.onProgress(records.offsets()[index], Envelope.progressOf(records, index));
        } else if (Envelope.holdsInputTimes(records, index)) {
            inputTimes.onMarks(records.offsets()[index], Envelope.progressOf(records, index));
        } else {
            reader.onRecord(records, index);
        }
        return NONE;
    }

    @Override
    public boolean isEvent(Records records, int index) {
        return !Envelope.holdsMarks(records, index)
                && !Envelope.holdsProgress(records, index)
                && !Envelope.holdsInputTimes(records, index);
    }
}
