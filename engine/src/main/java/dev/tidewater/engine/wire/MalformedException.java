package dev.tidewater.engine.wire;

/** Bytes that are not what their format says. The only exception that a decoder may throw. */
public sealed class MalformedException extends RuntimeException permits UnsupportedFormatException {
    public MalformedException(String message) {
        super(message);
    }
}
