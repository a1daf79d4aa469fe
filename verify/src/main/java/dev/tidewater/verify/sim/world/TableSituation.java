package dev.tidewater.verify.sim.world;

/** What the runs that load a table must get into, or they would prove little. */
public enum TableSituation {
    GREW_ONCE,
    GREW_SEVERAL_TIMES,
    START_REFUSED_FOR_OLD_ROWS,
    RANGE_CLOSED_WITHIN_A_PRELOAD_FILE,
    JOINED_RANGE_CLOSED_WITHIN_A_PRELOAD_FILE,
    RANGE_CLOSED_WHILE_LOADING,
    REPLICA_CHANGED_UNDER_THE_CONTROLLER,
    REPLICA_CHANGED_UNDER_A_WORKER
}
