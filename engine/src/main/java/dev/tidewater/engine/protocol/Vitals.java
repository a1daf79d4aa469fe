package dev.tidewater.engine.protocol;

import dev.tidewater.engine.keyspace.Range;
import java.util.List;

/**
 * A worker's last second. It goes with one heartbeat, and nothing is decided by it, so it may be lost. Its size has a
 * bound that depends on neither the load nor the input.
 *
 * @param behindMillis the age of the oldest record that it has read and not processed
 * @param latency from a record's timestamp until the outputs of its commit were published; estimated from a sample
 * @param rejects the first few
 */
public record Vitals(
        long eventsPerSecond,
        long movedBytesPerSecond,
        long behindMillis,
        Histogram.Counts latency,
        List<HotKey> hotKeys,
        List<Reject> rejects) {

    /** A longer key is cut to this length. */
    public static final int MOST_KEY_BYTES = 64;

    /** A key with a noticeable share of its worker's events in the last few seconds. */
    public record HotKey(Range range, byte[] key, long eventsPerSecond) {}

    /** A record that has been published as a dead letter. */
    public record Reject(long wallMillis, Range range, long offset, byte[] key, String reason) {}
}
