package dev.tidewater.engine.protocol.problem;

/** Problems with the topics that a job writes. */
public enum OutputProblem implements ProblemCode {
    OUTPUT_GREW,
    OUTPUT_IN_DOUBT,
    OUTPUT_RECORD_REFUSED,
    OUTPUT_RESUMING,
    OUTPUT_TAIL_LOST,
    OUTPUT_UNAVAILABLE,
    OUTPUT_UNGUARDED,
    RESULTS_HELD_BACK,
    RESULTS_REPEATED,
    RESULTS_UNPUBLISHABLE,
}
