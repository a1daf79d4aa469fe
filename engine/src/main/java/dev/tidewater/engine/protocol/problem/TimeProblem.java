package dev.tidewater.engine.protocol.problem;

/** Problems with event time and clocks. */
public enum TimeProblem implements ProblemCode {
    EVENT_TIMES_AHEAD,
    FUTURE_RECORD,
    FUTURE_TIMESTAMPS_ALLOWED,
    IDLENESS_UNCONFIRMED,
    JOIN_ORDER,
    JOIN_WAITING,
    LOOKUP_WAITING,
    TIME_LEAP,
}
