package dev.tidewater.engine.wire;

/** Bytes that are not what their format says. The only exception that a decoder may throw. */
public final class MalformedException extends RuntimeException {
    public MalformedException(String message) {
        super(message);
    }
}
