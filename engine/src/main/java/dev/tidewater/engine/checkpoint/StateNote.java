package dev.tidewater.engine.checkpoint;

import dev.tidewater.engine.wire.Field;

/**
 * How some code laid out a state that it did not declare. It stays with the keys that may have such cells.
 *
 * @param layout means something only to the package that compares schemas
 * @param build of the code that first used this layout
 */
public record StateNote(
        @Field(1) String state,
        @Field(2) String layout,
        @Field(3) String build) {}
