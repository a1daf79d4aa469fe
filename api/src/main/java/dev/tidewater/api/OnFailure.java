package dev.tidewater.api;

/** What happens when a function throws anything but a {@link BadRecordException}. Its writes are undone either way. */
public enum OnFailure {
    /** The event's range stops at it, shows the error in the job's status, and tries again from time to time. */
    HOLD,
    /** The event goes to the dead letters. */
    DEAD_LETTER
}
