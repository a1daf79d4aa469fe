package dev.tidewater.engine.protocol;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.wire.Field;

/**
 * An epoch that held some keys before their present owner. A list of these has no gaps: with an epoch, it names every later one that
 * has held the same keys.
 *
 * @param written the sorted hashes of the keys that it changed, each as a varint of its distance from the one before. This may be
 *     empty for the oldest epoch in a list, whose changes nobody asks about.
 */
public record Ancestor(
        @Field(1) Epoch epoch,
        @Field(2) Slice slice,
        @Field(3) byte[] written) {}
