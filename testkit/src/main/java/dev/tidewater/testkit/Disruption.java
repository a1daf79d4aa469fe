package dev.tidewater.testkit;

/**
 * What befalls the job at every event and every change of the clock. A correct job gives the same results under all
 * three, so run each test with each. One thing differs: a new owner begins the wait for an idle partition afresh, so
 * pass the idle timeout in one leap.
 */
public enum Disruption {
    NONE,
    /** All keys first move to a new worker, which has its own instance of the job. */
    MOVE,
    /**
     * The worker dies, disk and all, just before it commits. A new one with its own instance of the job recovers the state
     * and does the work again, so effects outside the context happen twice.
     */
    CRASH
}
