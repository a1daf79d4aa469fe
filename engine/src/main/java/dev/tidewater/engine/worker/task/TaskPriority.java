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
 *
 * <p>In a move the new ranges cost more than the others, and with equal turns they would bear all of a worker's shortfall. So among
 * the ranges that keep up, the oldest record then goes first. That shares a wait of up to 0.4 s among all of them.
 */
final class TaskPriority {
    private static final int STEPS_PER_BACKLOG_TURN = 3;
    private static final long MAX_WAIT_NANOS = 500_000_000;
    private static final long MAX_SHARED_WAIT_NANOS = 400_000_000;

    /** Ranges whose waits are about alike still take turns. */
    private static final long SHARED_WAIT_STEP_NANOS = 50_000_000;

    private long takenNanos;

    TaskPriority(long nowNanos) {
        this.takenNanos = nowNanos;
    }

    void onTaken(long nowNanos) {
        takenNanos = nowNanos;
    }

    /** @param sharedWaitNanos in a move, how long ago the range's next record was read, and otherwise 0 */
    long placeWhileKeepingUp(long nowNanos, long sharedWaitNanos) {
        return unlessLeftOut(nowNanos, -Math.min(sharedWaitNanos, MAX_SHARED_WAIT_NANOS) / SHARED_WAIT_STEP_NANOS);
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
