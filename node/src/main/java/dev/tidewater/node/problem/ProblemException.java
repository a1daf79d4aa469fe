package dev.tidewater.node.problem;

import org.jspecify.annotations.Nullable;

/** A foreseen failure. Its message is all that the operator sees: what happened, to which thing, and what to do. */
public class ProblemException extends RuntimeException {
    public ProblemException(String message) {
        super(message);
    }

    public ProblemException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
