package dev.tidewater.engine.protocol.problem;

import java.util.stream.Stream;

/** Problems with a change of the job's code. */
public enum UpgradeProblem implements ProblemCode {
    CODE_OUTDATED,
    CODE_REFUSED,
    FEATURE_LEVEL_TOO_LOW,
    GRAPH_CHANGE_REFUSED,
    GRAPH_CHANGE_WAITING,
    GRAPH_CHANGING,
    MIXED_BUILDS,
    NEW_CODE_NEEDED,
    NEW_OUTPUT_MISSING,
    STATE_SAMPLE_UNREADABLE;

    /** Whether a problem is only with code that the job has not taken up, so that the job itself is none the worse. */
    public static boolean leavesJobHealthy(Problem problem) {
        return Stream.of(CODE_REFUSED, GRAPH_CHANGE_REFUSED, GRAPH_CHANGE_WAITING)
                .anyMatch(problem::is);
    }
}
