package dev.tidewater.engine.storage.checkpoint;

import dev.tidewater.engine.wire.Field;

/**
 * Says that a watermark above some time needs a turn, since no earlier record can have raised it that far. A step names no sender, so it
 * stays true wherever it is sent, and whoever owns the range that made it.
 */
public record TurnStep(@Field(1) long watermark, @Field(2) Turn turn) {}
