package dev.tidewater.api;

/** Says that an input record can never be processed. It changes no state and goes to the job's dead letters. */
public final class BadRecordException extends RuntimeException {
    public BadRecordException(String reason) {
        super(reason, null, false, false);
    }
}
