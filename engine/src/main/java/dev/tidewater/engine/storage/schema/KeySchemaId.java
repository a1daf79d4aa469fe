package dev.tidewater.engine.storage.schema;

import dev.tidewater.engine.wire.Field;

/** An id in a schema registry that an output's keys have been written with. Its subject tells the key types of one topic apart. */
public record KeySchemaId(
        @Field(321) String subject, @Field(322) int id) {}
