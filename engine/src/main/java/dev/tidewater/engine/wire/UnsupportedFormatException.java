package dev.tidewater.engine.wire;

/** Bytes that are whole, but that another release wrote in a version which this build does not read. */
public final class UnsupportedFormatException extends MalformedException {
    UnsupportedFormatException(String message) {
        super(message);
    }
}
