package dev.tidewater.engine.protocol;

import dev.tidewater.engine.wire.Field;

/**
 * A number of partitions that a worker has seen a stage's input have, and that the job does not read by yet.
 *
 * @param wasWatched whether the worker had seen the number before it so recently that the topic can have had no other in between
 */
public record GrowthSighting(
        @Field(1) int partitions, @Field(2) boolean wasWatched) {}
