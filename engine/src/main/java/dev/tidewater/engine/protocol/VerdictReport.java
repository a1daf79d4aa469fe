package dev.tidewater.engine.protocol;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Source;
import dev.tidewater.engine.storage.schema.SchemaVerdict;
import dev.tidewater.engine.wire.Field;
import java.util.Optional;

/**
 * What one range says of a {@link SchemaVerdict}.
 *
 * @param verdict its id
 * @param lifted whether the range has heard that it is lifted
 * @param readOffset how far any of its keys has read. Beyond that, it passes no record that the verdict picks until the bound is settled
 * @param outgrown whether it waits before a record that the verdict covers and its own code can read
 * @param added the source that this is about, unless that is the range's home partition
 */
public record VerdictReport(
        @Field(1) Epoch epoch,
        @Field(2) long verdict,
        @Field(3) boolean lifted,
        @Field(4) long readOffset,
        @Field(5) boolean outgrown,
        @Field(380) Optional<Source> added) {}
