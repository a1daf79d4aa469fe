package dev.tidewater.engine.protocol;

import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.wire.Case;
import dev.tidewater.engine.wire.Field;

/**
 * One of a job's latest savepoints, as its controller sees it.
 *
 * @param problem why it failed, or what it is waiting for
 */
public record SaveStatus(
        @Field(1) SavepointId id,
        @Field(2) String label,
        @Field(3) long startedMillis,
        @Field(4) Phase phase,
        @Field(5) int rangesLeft,
        @Field(6) long bytesLeft,
        @Field(7) String problem) {
    /** How far it has come. */
    public enum Phase {
        /** The ranges' checkpoints are being collected. */
        @Case(1)
        CUTTING,
        /** What it holds is decided, and is being copied. */
        @Case(2)
        COPYING,
        @Case(3)
        DONE,
        @Case(4)
        FAILED
    }
}
