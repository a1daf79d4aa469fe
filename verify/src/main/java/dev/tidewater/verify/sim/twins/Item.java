package dev.tidewater.verify.sim.twins;

/**
 * A record between two steps of the batch computation.
 *
 * @param millis its event time
 * @param sentMillis the Kafka timestamp of the record that caused it
 * @param metMillis the watermark that this met in its partition
 */
record Item(String key, String text, long millis, long sentMillis, long metMillis) {
    static Item onTime(String key, String text, long millis) {
        return new Item(key, text, millis, millis, Long.MIN_VALUE);
    }

    Item withKey(String newKey) {
        return new Item(newKey, text, millis, sentMillis, metMillis);
    }

    Item withText(String newText) {
        return new Item(key, newText, millis, sentMillis, metMillis);
    }

    boolean isLate() {
        return millis <= metMillis;
    }

    /** The watermark at which an operator that goes by event time takes it. */
    long turnMillis() {
        return Math.max(millis, metMillis);
    }
}
