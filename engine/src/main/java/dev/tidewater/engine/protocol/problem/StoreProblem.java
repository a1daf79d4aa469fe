package dev.tidewater.engine.protocol.problem;

/** Problems with the store, and the state and savepoints in it. */
public enum StoreProblem implements ProblemCode {
    SAVEPOINT_LOST,
    SAVEPOINT_SCHEDULE_FAILING,
    STATE_UNAVAILABLE,
    STORE_BACKLOG,
    STORE_DISPUTED,
    STORE_FILE_DAMAGED,
    STORE_FILE_LOST,
    STORE_UNAVAILABLE,
    STORE_UNCHECKED,
    STORE_WRONG,
}
