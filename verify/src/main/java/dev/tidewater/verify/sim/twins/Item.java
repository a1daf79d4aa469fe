package dev.tidewater.verify.sim.twins;

/**
 * A record between two steps of the batch computation.
 *
 * @param millis its event time
 * @param source the input record that it was made from, or one that came before its result
 * @param metMillis the watermark that this met in its partition
 * @param cause what let the last step pass it on
 */
record Item(String key, String text, long millis, Sent source, long metMillis, Cause cause) {
    static Item onTime(String key, String text, long millis, Sent source) {
        return new Item(key, text, millis, source, Long.MIN_VALUE, Cause.of(source));
    }

    Item withKey(String newKey) {
        return new Item(newKey, text, millis, source, metMillis, cause);
    }

    Item withText(String newText) {
        return new Item(key, newText, millis, source, metMillis, cause);
    }

    Item waitingFor(Cause other) {
        return new Item(key, text, millis, source, metMillis, cause.and(other));
    }

    boolean isLate() {
        return millis <= metMillis;
    }

    /** The watermark at which an operator that goes by event time takes it. */
    long turnMillis() {
        return Math.max(millis, metMillis);
    }
}
