package dev.tidewater.engine.protocol.problem;

/** Problems with a change of the job's code. */
public enum UpgradeProblem implements ProblemCode {
    CODE_OUTDATED,
    CODE_REFUSED,
    MIXED_BUILDS,
    NEW_CODE_NEEDED,
    NEW_OUTPUT_MISSING,
    STATE_SAMPLE_UNREADABLE,
}
