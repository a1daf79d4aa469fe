package dev.tidewater.engine.protocol.problem;

/** Problems with the job's own code, and the services that it calls. */
public enum CallProblem implements ProblemCode {
    CALL_HUNG,
    CALL_LOOPING,
    CALL_SLOW,
    RECORD_BLOCKED,
    RECORD_KILLS_WORKERS,
    SERVICE_REQUEST_HUNG,
    SERVICE_REQUESTS_HELD,
    TIMESTAMP_HUNG,
    VIEW_HUNG,
}
