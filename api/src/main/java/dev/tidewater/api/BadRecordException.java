package dev.tidewater.api;

/** Says that an input record can never be processed. It changes no state and goes to the job's dead letters. */
public sealed class BadRecordException extends RuntimeException permits UnknownSchemaException {
    public BadRecordException(String reason) {
        super(reason, null, false, false);
    }
}
