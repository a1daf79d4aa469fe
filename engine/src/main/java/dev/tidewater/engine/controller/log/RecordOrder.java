package dev.tidewater.engine.controller.log;

/** Says which of the control log's records count, as they are read from its start. The last claim wins. */
final class RecordOrder {
    /** What a record is to the reader. */
    enum Verdict {
        /** A claim, or the leader's next batch, or a part of one. */
        COUNTS,
        /** A probe, a late copy, or a deposed leader's. */
        IGNORED,
        /** The log does not begin with a claim or a restatement that counted. */
        HEADLESS,
        /** A batch before this one is missing. */
        AFTER_A_LOSS
    }

    private static final long NONE = -1;

    private final long startOffset;
    private long generation = NONE;
    private long nextNumber;
    private boolean awaitsHead;

    RecordOrder(long startOffset) {
        this.startOffset = startOffset;
    }

    /** The offset of the last claim. */
    long generation() {
        return generation;
    }

    /** Whether the log starts with a part of a record whose other parts are yet to be read. */
    boolean awaitsHead() {
        return awaitsHead;
    }

    Verdict judge(long offset, ControlRecord record) {
        return switch (record) {
            case ControlRecord.Claim _ when startOffset > 0 && generation == NONE -> Verdict.HEADLESS;
            case ControlRecord.Claim _ -> {
                generation = offset;
                nextNumber = 1;
                yield Verdict.COUNTS;
            }
            case ControlRecord.Probe _ -> Verdict.IGNORED;
            case ControlRecord.Part part -> {
                awaitsHead |= offset == startOffset;
                yield part.writer() == generation ? Verdict.COUNTS : Verdict.IGNORED;
            }
            // What lies among the parts of a record that counted is a late copy, or a deposed leader's.
            case ControlRecord.Batch _ when awaitsHead && offset > startOffset -> Verdict.IGNORED;
            case ControlRecord.Batch batch -> {
                awaitsHead = false;
                yield judge(batch);
            }
        };
    }

    private Verdict judge(ControlRecord.Batch batch) {
        if (generation == NONE) {
            // The log is only ever trimmed to a restatement that counted.
            if (batch.events().isEmpty() || !(batch.events().getFirst() instanceof ControlEvent.Restated)) {
                return Verdict.HEADLESS;
            }
            generation = batch.generation();
            nextNumber = batch.number();
        }
        if (batch.generation() == generation && batch.number() > nextNumber) {
            return Verdict.AFTER_A_LOSS;
        }
        if (batch.generation() == generation && batch.number() == nextNumber) {
            nextNumber++;
            return Verdict.COUNTS;
        }
        return Verdict.IGNORED;
    }
}
