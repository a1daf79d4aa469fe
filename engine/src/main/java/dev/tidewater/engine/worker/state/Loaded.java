package dev.tidewater.engine.worker.state;

/**
 * What one load brought that memory lacked. Whoever waited reads from here when memory has not kept it, so a call makes progress however
 * small memory is. It is right until the key is next written, and only its own backend can read it.
 */
public interface Loaded {
    Loaded NONE = () -> 0;

    long bytes();
}
