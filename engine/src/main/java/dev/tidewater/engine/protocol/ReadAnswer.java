package dev.tidewater.engine.protocol;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.wire.Field;
import java.util.Optional;

/** A key's committed view, if it has one, as of an epoch and the next input offset that its range will process. */
public record ReadAnswer(
        @Field(1) Optional<byte[]> view,
        @Field(2) Epoch epoch,
        @Field(3) long offset) {}
