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

    /** Keeps the watermark from passing a step of the broadcast tables before that has had its turn. */
    public interface Turns {
        Turns NONE = new Turns() {};

        default void onMarks(long offset, TurnMarks marks) {}

        /** As of the last marks that were read. */
        default long highestWatermark() {
            return Long.MAX_VALUE;
        }
    }

    /** Is shown how far the senders have processed the job's input. */
    public interface InputTimes {
        InputTimes IGNORED = (_, _) -> {};

        void onMarks(long offset, List<RangeWatermark> times);
    }

    private final InputTimes inputTimes;
    private final LowestMark marks;
    private final Reader reader;
    private final Turns turns;

    /** @param partitions those of all the stages that send to the topic, as the job numbers them */
    public Frontier(List<Integer> partitions, Reader reader, InputTimes inputTimes, Turns turns) {
        this.inputTimes = inputTimes;
        this.turns = turns;
        this.marks = new LowestMark(partitions);
        this.reader = reader;
    }

    @Override
    public long after(Records records, int index) {
        if (Envelope.holdsMarks(records, index)) {
            Envelope.marksOf(records, index).forEach(marks::raise);
            return watermark();
        }
        if (Envelope.holdsTurnMarks(records, index)) {
            TurnMarks sent = Envelope.turnMarksOf(records, index);
            sent.watermarks().forEach(marks::raise);
            turns.onMarks(records.offsets()[index], sent);
            return watermark();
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
                && !Envelope.holdsInputTimes(records, index)
                && !Envelope.holdsTurnMarks(records, index);
    }

    private long watermark() {
        return Math.min(Math.min(marks.lowest(), turns.highestWatermark()), HOLD - 1);
    }
}
