package dev.tidewater.api.spi;

/** For the engine, not for jobs: the most that a stage's code may do with a key. It decides the {@link KeyLayout} of a new stage. */
public enum KeyUse {
    /** It only passes records on, or publishes them. */
    NONE,

    /** It keeps state. Its results do not depend on whether a timer in event time fires just before an event or just after it. */
    STATE,

    /** A function of the job's own takes events as they come, and has timers. */
    TIMERS_AMONG_EVENTS
}
