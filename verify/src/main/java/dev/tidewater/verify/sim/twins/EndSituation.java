package dev.tidewater.verify.sim.twins;

/** What the runs of twins that end must have reached between them. */
public enum EndSituation {
    ENDED_AT_A_TIME,
    ENDED_AT_OFFSETS,
    CLOSED_BY_THE_END_ALONE,
    GREW_BEHIND_THE_END,
    FAULT_BEFORE_THE_END
}
