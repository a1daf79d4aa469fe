package dev.tidewater.engine.protocol;

/** The controller's answer to a command. */
public sealed interface Verdict {
    /** The plan is in the control log. It is finished when {@link JobStatus#plan} says so, or has a higher number. */
    record Planned(long plan, int movedRanges, long movedBytes) implements Verdict {}

    /** Nothing was changed. */
    record Refused(String reason) implements Verdict {}
}
