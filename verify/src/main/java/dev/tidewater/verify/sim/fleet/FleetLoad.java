package dev.tidewater.verify.sim.fleet;

import dev.tidewater.verify.sim.check.ProgressChecker;

/** The events that a fleet's job gets, and the checking of its results. */
interface FleetLoad {
    /** @param details what else there is to say of them, or nothing */
    record Waits(long longestNanos, String details) {}

    /** Once the job runs. */
    void start();

    /** Sends every key an event now. */
    void sendRound();

    /** From now on results have other keys than their events. */
    void scatter();

    /** Whether all the events up to this time have their results. */
    boolean areAnsweredUpTo(long nanos);

    /** Of the results that have come since this was last called. */
    Waits takeWaits();

    long steadyNanos();

    /** Stops sending, and waits until every result is there. */
    void audit(ProgressChecker progress);
}
