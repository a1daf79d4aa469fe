package dev.tidewater.engine.protocol.problem;

/** Problems with the brokers, the journal and the control log. */
public enum KafkaProblem implements ProblemCode {
    BROKER_SLOW,
    CONTROL_LOG_LOST,
    JOURNAL_CHECKPOINT_LOST,
    JOURNAL_LOST,
    JOURNAL_LOST_WITH_WORKER,
    JOURNAL_REPLACING,
    JOURNAL_TAIL_LOST,
    JOURNAL_TAIL_UNCHECKED,
    JOURNAL_TRIMMED,
    KAFKA_SLOW,
    KAFKA_THROTTLED,
    KAFKA_UNAVAILABLE,
    TICKS_UNREAD,
    TICKS_UNWRITTEN,
    TOPIC_SETTINGS_UNSAFE,
}
