package dev.tidewater.engine.cell;

import dev.tidewater.engine.wire.Field;

/**
 * Asks for a key's cells between two names of one state. The answer is a page that contains {@code from}. It may end
 * before {@code until} once it holds {@code wantedBytes}, and may reach further either way where that costs nothing.
 */
public record PageQuery(
        @Field(1) byte[] key,
        @Field(2) byte[] from,
        @Field(3) byte[] until,
        @Field(4) int wantedBytes) {}
