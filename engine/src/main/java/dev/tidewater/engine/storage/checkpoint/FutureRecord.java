package dev.tidewater.engine.storage.checkpoint;

import dev.tidewater.engine.wire.Field;

/**
 * A record that an owner read while its time was still far ahead of the clocks. Later owners could no longer tell.
 *
 * @param millis its event time, which tells it from another record that has its offset after a reset
 */
public record FutureRecord(@Field(1) long offset, @Field(2) long millis) {}
