package dev.tidewater.engine.protocol.problem;

/** Problems with the job as a whole. */
public enum JobProblem implements ProblemCode {
    CONTROLLER_TAKING_OVER,
    FAILOVER_QUEUED,
    JOB_NOT_STARTED,
    JOB_STOPPED,
    JOB_STOPPING,
    PROCESS_DOWN,
    RANGES_STALLED,
}
