package dev.tidewater.verify.sim.world;

/** What the runs that mend state must have reached between them. */
public enum MendSituation {
    MADE,
    MADE_BEFORE,
    OUTDATED,
    REFUSED,
    OUTCOME_UNKNOWN,
    RECORDS_COMPARED
}
