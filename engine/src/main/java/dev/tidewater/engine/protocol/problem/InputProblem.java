package dev.tidewater.engine.protocol.problem;

/** Problems with the topics that a job reads. */
public enum InputProblem implements ProblemCode {
    BROADCAST_ROW_LINGERS,
    BROADCAST_UNAVAILABLE,
    INPUT_DAMAGED,
    INPUT_GAP,
    INPUT_GREW,
    INPUT_MISPLACED,
    INPUT_RECREATED,
    INPUT_TRIMMED,
    INPUT_TRUNCATED,
    INPUT_UNAVAILABLE,
    KEY_FIELD_UNREAD,
    LARGE_RECORD_WAITING,
    SCHEMA_PENDING,
    UNKNOWN_SCHEMA,
}
