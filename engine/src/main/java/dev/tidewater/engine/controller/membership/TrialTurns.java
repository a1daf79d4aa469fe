package dev.tidewater.engine.controller.membership;

import java.util.HashMap;
import java.util.Map;

/**
 * Lets only a few workers at a time try their code on the job's state. All would read the same files, and once one has been admitted
 * the others of its build need no trial.
 */
final class TrialTurns {
    static final int MAX_AT_ONCE = 8;

    private final long turnNanos;
    private final Map<String, Long> begunNanos = new HashMap<>();

    /** @param turnNanos after this long, a worker that has died or is stuck makes way for another */
    TrialTurns(long turnNanos) {
        this.turnNanos = turnNanos;
    }

    /** Whether the worker has a turn, which it is given if one is free. */
    boolean take(String worker, long nowNanos) {
        begunNanos.values().removeIf(begun -> nowNanos - begun > turnNanos);
        if (begunNanos.size() < MAX_AT_ONCE) {
            begunNanos.putIfAbsent(worker, nowNanos);
        }
        return begunNanos.containsKey(worker);
    }

    void end(String worker) {
        begunNanos.remove(worker);
    }
}
