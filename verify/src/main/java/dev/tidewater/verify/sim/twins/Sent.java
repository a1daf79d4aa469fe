package dev.tidewater.verify.sim.twins;

import org.jspecify.annotations.Nullable;

/**
 * A record of a {@link Script}. Its three times are equal if its sender is sound.
 *
 * @param sentMillis when its sender made it. No two records have the same
 * @param stampMillis its Kafka timestamp
 * @param arrivalMillis when Kafka appends and acknowledges it
 * @param value null for a tombstone
 */
record Sent(
        long sentMillis,
        long stampMillis,
        long arrivalMillis,
        String topic,
        String key,
        @Nullable String value) {
    static Sent sound(long millis, String topic, String key, @Nullable String value) {
        return new Sent(millis, millis, millis, topic, key, value);
    }

    Sent stampedOffBy(long millis) {
        return new Sent(sentMillis, stampMillis + millis, arrivalMillis, topic, key, value);
    }

    Sent heldUntil(long millis) {
        return new Sent(sentMillis, stampMillis, millis, topic, key, value);
    }
}
