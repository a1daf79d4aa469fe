package dev.tidewater.verify.sim.world;

/** What the runs with savepoints and upgrades must get into, or they would prove little. */
public enum SaveSituation {
    COMPLETE,
    FAILED,
    CUT_DRAWN_OUT,
    MOVE_WHILE_CUTTING,
    MOVE_WHILE_COPYING,
    TERM_ENDED_WHILE_COPYING,
    STOP_UNDONE,
    STOPPED_IN_THE_STORM,
    MOVE_WHILE_STOPPED,
    RESTORED_FROM_THE_STORM,
    RESTORED_FROM_JOINED_RANGES,
    CLAIM_STOPPED_A_DELETION,
    NAMED_STATE_READ,
    OLD_AND_NEW_CODE_AT_WORK,
    OLD_CODE_REFUSED,
    CODE_REFUSED_ON_TRIAL,
    SALTED_EXAMPLE_DECODED,
    SETTING_REFUSED_BY_AN_EXAMPLE
}
