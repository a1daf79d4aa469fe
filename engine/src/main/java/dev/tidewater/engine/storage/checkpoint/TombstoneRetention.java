package dev.tidewater.engine.storage.checkpoint;

import dev.tidewater.engine.wire.Field;

/**
 * What the leaders have seen of a table's {@code delete.retention.ms}. Raising that setting brings no tombstone back.
 *
 * @param keptMillis its latest value
 * @param expiredBeforeMillis a tombstone that was appended by this time may have been removed under an earlier value; or 0
 */
public record TombstoneRetention(
        @Field(1) long keptMillis, @Field(2) long expiredBeforeMillis) {
    /** The old value may have held until now. */
    public TombstoneRetention seenAs(long presentMillis, long nowMillis) {
        return presentMillis == keptMillis
                ? this
                : new TombstoneRetention(presentMillis, Math.max(expiredBeforeMillis, nowMillis - keptMillis));
    }

    /** Whether Kafka may have removed a tombstone that was not appended before a time. */
    public boolean mayHaveExpired(long appendedSinceMillis, long nowMillis) {
        return nowMillis - appendedSinceMillis >= keptMillis || appendedSinceMillis < expiredBeforeMillis;
    }
}
