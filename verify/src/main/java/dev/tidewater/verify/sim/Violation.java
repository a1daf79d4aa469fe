package dev.tidewater.verify.sim;

/** A broken promise. It is an error so that no handler in the engine can swallow it. */
final class Violation extends AssertionError {
    Violation(String promise, String what) {
        super(promise + ": " + what);
    }
}
