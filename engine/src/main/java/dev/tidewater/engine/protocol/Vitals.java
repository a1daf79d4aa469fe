package dev.tidewater.engine.protocol;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.wire.Field;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * A worker's last second. It goes with one heartbeat, and nothing is decided by it, so it may be lost. Its size has a
 * bound that depends on neither the load nor the input.
 *
 * @param behindMillis the age of the oldest record that it has read and not processed
 * @param latency from a record's timestamp until the outputs of its commit were published; estimated from a sample
 * @param rejects the first few
 * @param stages those that did anything
 * @param gaps for each topic, the latest that its ranges have lately gone through
 */
public record Vitals(
        @Field(1) long eventsPerSecond,
        @Field(2) long movedBytesPerSecond,
        @Field(3) long behindMillis,
        @Field(4) Histogram.Counts latency,
        @Field(5) List<HotKey> hotKeys,
        @Field(6) List<Reject> rejects,
        @Field(490) List<OfStage> stages,
        @Field(1421) List<Gap> gaps) {

    /** A longer key is cut to this length. */
    public static final int MAX_KEY_BYTES = 64;

    /** One of its keys for people, marked if it may have been cut short. */
    public static String textOf(byte[] key) {
        return new String(key, StandardCharsets.UTF_8) + (key.length >= MAX_KEY_BYTES ? "…" : "");
    }

    /** @param busyMicrosPerSecond the time that the engine's thread spent in the stage's calls */
    public record OfStage(
            @Field(1) String stage,
            @Field(2) long eventsPerSecond,
            @Field(3) long busyMicrosPerSecond,
            @Field(4) Histogram.Counts latency) {}

    /** A key with a noticeable share of its worker's events in the last few seconds. */
    public record HotKey(
            @Field(1) Range range,
            @Field(2) byte[] key,
            @Field(3) long eventsPerSecond) {}

    /** A record that has been published as a dead letter. */
    public record Reject(
            @Field(1) long wallMillis,
            @Field(2) Range range,
            @Field(3) long offset,
            @Field(4) byte[] key,
            @Field(5) String reason) {}
}
