package dev.tidewater.engine.worker.input;

/** Tells the records that a range has met as they arrived from those of a backlog. */
final class KeepingUp {
    /** The first answer after a pause of the worker may be from before that. */
    private static final int ANSWERS_UNTIL_CURRENT = 2;

    private long promptAnswers;
    private long metUntilOffset;

    /** @param wasAtEnd whether the range had read all that the last answer showed */
    void onAnswer(boolean wasAtEnd, long endOffset) {
        if (wasAtEnd && promptAnswers >= ANSWERS_UNTIL_CURRENT) {
            metUntilOffset = endOffset;
        }
        promptAnswers++;
    }

    /** Says that a read has failed, or was answered late. */
    void onInterruption() {
        promptAnswers = 0;
    }

    boolean hasMet(long offset) {
        return offset < metUntilOffset;
    }
}
