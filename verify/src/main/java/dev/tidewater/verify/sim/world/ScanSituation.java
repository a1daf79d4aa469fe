package dev.tidewater.verify.sim.world;

/** What the runs that scan state must have reached between them. */
public enum ScanSituation {
    PAGE_CHECKED,
    PAGE_FAILED,
    WHOLE_STATE_COMPARED
}
