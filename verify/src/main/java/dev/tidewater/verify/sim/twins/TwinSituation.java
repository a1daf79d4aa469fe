package dev.tidewater.verify.sim.twins;

/** What the runs of twins must get into, or they would prove little. The judge counts each as it applies the rule for it. */
public enum TwinSituation {
    SCAN_AGREED_WITH_READS,
    LOOKUP_WITH_ONE_RIGHT_ROW,
    LOOKUP_WITH_A_CHOICE,
    LOOKUP_IN_A_GAP,
    JOIN_IN_A_GAP,
    USE_OVERTAKEN_BY_A_CHANGE,
    LATE_RATE,
    STATE_ALIVE,
    STATE_EXPIRED
}
