package dev.tidewater.engine.journal.output;

/** Which records of a backlog may have been written, with no answer to say so. */
final class SentRecords {
    private final OutputBacklog backlog;

    /** The records before this sequence were in requests of this publisher that were never answered. */
    private long unansweredThrough;

    /** Copies of the records before this sequence are being watched for. */
    private long watchedThrough;

    /** Where a fenced term's records end, if they are added a few at a time. */
    private long expectedEnd;

    SentRecords(OutputBacklog backlog) {
        this.backlog = backlog;
    }

    void expectThrough(long endSequence) {
        expectedEnd = endSequence;
    }

    /** Whether all its batches are one backlog, of which there has been no room to see the rest. */
    boolean areExpected() {
        return expectedEnd > 0;
    }

    /** @param count how many records the request had, from the backlog's next */
    void onUnanswered(int count) {
        unansweredThrough = Math.max(unansweredThrough, backlog.nextSequence() + count);
    }

    boolean isAnyUnanswered() {
        return unansweredThrough > backlog.nextSequence();
    }

    /** @param isAlone whether the term has had no other publisher */
    long maybeWritten(boolean isAlone) {
        return Math.max(0, sentThrough(isAlone) - backlog.nextSequence());
    }

    /** True once for each time that the partition comes to have all the records which a request on its way may hold. */
    boolean startsAWatch(boolean isAlone) {
        long through = sentThrough(isAlone);
        if (through <= watchedThrough || backlog.nextSequence() < through) {
            return false;
        }
        watchedThrough = through;
        return true;
    }

    private long sentThrough(boolean isAlone) {
        return isAlone ? unansweredThrough : Math.max(expectedEnd, backlog.endSequence());
    }
}
