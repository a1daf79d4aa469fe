package dev.tidewater.engine.port;

/** What a job relies on a topic for, which decides the settings that it must have. */
public enum TopicUse {
    /** The control log or the journal. */
    COMMITS,
    BETWEEN_STAGES,

    /** The record of the inputs' order. The job runs without it. */
    TICKS,
    /** An input or an output, which belongs to the job's user. */
    EXTERNAL
}
