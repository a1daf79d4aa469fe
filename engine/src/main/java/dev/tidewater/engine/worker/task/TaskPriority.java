package dev.tidewater.engine.worker.task;

/**
 * One range's place in the queue for the loop, in which the lowest goes first.
 *
 * <p>Ranges that keep up come first. The others go in the order of their reads, each to
 * the end of its read, so that a commit holds many events of few keys rather than few of many.
 *
 * <p>One read can fill many commits, and so last for minutes while Kafka is slow. A range that has been left out for half a second
 * therefore goes before all others.
 *
 * <p>That is one turn in half a second, and on a full worker the ranges that keep up would take all the rest. So a backlog
 * whose records have waited as long goes first in every third step. In half of those steps that is the backlog which has
 * gone longest without a turn, so that none stands still while another works through a long read.
 */
final class TaskPriority {
    private static final int STEPS_PER_BACKLOG_TURN = 3;
    private static final long MAX_WAIT_NANOS = 500_000_000;

    private long takenNanos;

    TaskPriority(long nowNanos) {
        this.takenNanos = nowNanos;
    }

    void onTaken(long nowNanos) {
        takenNanos = nowNanos;
    }

    long placeWhileKeepingUp(long nowNanos) {
        return unlessLeftOut(nowNanos, 0);
    }

    /** @param read the serial number of the read that the range's next record came in */
    long placeInBacklog(long nowNanos, int step, long read, long readNanos) {
        boolean goesFirst = step % STEPS_PER_BACKLOG_TURN == 0 && nowNanos - readNanos > MAX_WAIT_NANOS;
        long order = step % (2 * STEPS_PER_BACKLOG_TURN) == 0 ? read : takenNanos - nowNanos;
        return unlessLeftOut(nowNanos, goesFirst ? Long.MIN_VALUE / 2 + order : read);
    }

    private long unlessLeftOut(long nowNanos, long place) {
        return nowNanos - takenNanos > MAX_WAIT_NANOS ? takenNanos - nowNanos : place;
    }
}
