package dev.tidewater.bench.engine;

/** A run cannot go on. The message is one line for the person who started it. */
public final class BenchException extends RuntimeException {
    public BenchException(String message) {
        super(message);
    }

    public BenchException(String message, Throwable cause) {
        super(message, cause);
    }
}
