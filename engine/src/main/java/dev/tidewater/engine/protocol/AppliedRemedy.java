package dev.tidewater.engine.protocol;

import dev.tidewater.engine.wire.Field;

/**
 * A remedy that was confirmed and logged.
 *
 * @param nonce that of the request, so that no leader carries out a repeat of it
 * @param consequence what the operator was told that it gives up
 */
public record AppliedRemedy(
        @Field(1) long nonce,
        @Field(2) long millis,
        @Field(3) Remedy remedy,
        @Field(4) String consequence) {}
