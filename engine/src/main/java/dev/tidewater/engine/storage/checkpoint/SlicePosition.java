package dev.tidewater.engine.storage.checkpoint;

import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.wire.Field;

/**
 * Part of a joined range that is ahead of the rest: its records before this offset are already in the state.
 *
 * @param watermark that of its keys, and of the whole range once it has come this far
 */
public record SlicePosition(
        @Field(1) Slice slice,
        @Field(2) long offset,
        @Field(3) long watermark) {
    public boolean isAheadOf(long rangesOffset, long rangesWatermark) {
        return offset > rangesOffset || watermark > rangesWatermark;
    }
}
