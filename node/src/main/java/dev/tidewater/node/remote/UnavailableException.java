package dev.tidewater.node.remote;

import dev.tidewater.node.problem.ProblemException;

/** No node could answer just now. A command that ends this way may still take effect. */
public final class UnavailableException extends ProblemException {
    public UnavailableException(String message) {
        super(message);
    }
}
