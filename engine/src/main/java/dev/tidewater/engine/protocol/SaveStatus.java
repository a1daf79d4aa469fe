package dev.tidewater.engine.protocol;

import dev.tidewater.engine.savepoint.SavepointId;

/**
 * One of a job's latest savepoints, as its controller sees it.
 *
 * @param problem why it failed, or what it is waiting for
 */
public record SaveStatus(
        SavepointId id, String label, long startedMillis, Phase phase, int rangesLeft, long bytesLeft, String problem) {
    /** How far it has come. */
    public enum Phase {
        /** The ranges' checkpoints are being collected. */
        CUTTING,
        /** What it holds is decided, and is being copied. */
        COPYING,
        DONE,
        FAILED
    }
}
