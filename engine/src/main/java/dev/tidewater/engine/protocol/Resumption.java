package dev.tidewater.engine.protocol;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.wire.Field;

/**
 * An operator's answer to one {@link OutputDoubt}: publish from this sequence on, under this id, as if none of those records
 * had been written before the floor. It says nothing about what is written after the floor, so it cannot settle a later doubt.
 */
public record Resumption(
        @Field(1) Partition partition,
        @Field(2) long producerId,
        @Field(3) long nextSequence,
        @Field(4) Position floor) {}
