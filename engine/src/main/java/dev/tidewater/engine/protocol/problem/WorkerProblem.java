package dev.tidewater.engine.protocol.problem;

/** Problems with worker processes and their machines. */
public enum WorkerProblem implements ProblemCode {
    WORKER_ID_TAKEN,
    WORKER_LAGGING,
    WORKER_ON_PROBATION,
    WORKER_SICK,
    WORKER_SILENT,
    WORKER_SLOW,
    WORKER_STUCK,
    WORKERS_MISSING,
    WORKERS_NOT_READY,
    WORKERS_UNREACHABLE,
}
