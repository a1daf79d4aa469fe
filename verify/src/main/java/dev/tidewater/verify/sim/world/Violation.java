package dev.tidewater.verify.sim.world;

/** A broken promise. It is an error so that no handler in the engine can swallow it. */
public final class Violation extends AssertionError {
    public Violation(String promise, String what) {
        super(promise + ": " + what);
    }
}
