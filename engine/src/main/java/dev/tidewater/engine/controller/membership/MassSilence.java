package dev.tidewater.engine.controller.membership;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * How much longer a silent worker is waited for, because many others have just been fenced for silence. So many at once are
 * likelier slow than dead, and fencing them loads the rest until those fall silent too. The wait is bounded, in case they
 * are dead.
 */
final class MassSilence {
    /** Each time that this many have been fenced, or a twentieth of the fleet if that is more, one timeout is added. */
    private static final int MIN_PER_STEP = 16;

    private static final int STEPS_PER_FLEET = 20;
    private static final int MAX_STEPS = 6;
    private static final int REMEMBERED_TIMEOUTS = 20;

    private final long timeoutNanos;
    private final Deque<Long> fencedNanos = new ArrayDeque<>();

    MassSilence(long timeoutNanos) {
        this.timeoutNanos = timeoutNanos;
    }

    void noteFence(long nowNanos) {
        fencedNanos.add(nowNanos);
    }

    long extraNanos(int fleet, long nowNanos) {
        while (!fencedNanos.isEmpty() && nowNanos - fencedNanos.getFirst() > REMEMBERED_TIMEOUTS * timeoutNanos) {
            fencedNanos.removeFirst();
        }
        int steps = fencedNanos.size() / Math.max(MIN_PER_STEP, fleet / STEPS_PER_FLEET);
        return Math.min(steps, MAX_STEPS) * timeoutNanos;
    }
}
