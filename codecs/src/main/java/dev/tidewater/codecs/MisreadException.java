package dev.tidewater.codecs;

/** Says that the job's type would give another value than a record holds. The codec that knows the record's framing catches it. */
final class MisreadException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    MisreadException(String why) {
        super(why);
    }

    String why() {
        return String.valueOf(getMessage());
    }
}
