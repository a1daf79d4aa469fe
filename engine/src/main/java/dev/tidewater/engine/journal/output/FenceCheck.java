package dev.tidewater.engine.journal.output;

/** How a publisher learns that nobody has taken over from it: a worker by a commit, a leader by a record in the control log. */
@FunctionalInterface
public interface FenceCheck {
    /** Runs an action once a record that is appended from now on counts, and so never if the writer has been fenced. */
    void whenPassed(Runnable action);
}
