package dev.tidewater.engine.cell;

import dev.tidewater.engine.wire.Field;

/** All the cells that a key has from one name up to but not including another. It holds no deletions. */
public record Page(
        @Field(1) byte[] from,
        @Field(2) byte[] until,
        @Field(3) byte[] cells) {
    /** The state of a key that has none. */
    public static final Page NOTHING = new Page(CellNames.FIRST, CellNames.LAST, new byte[0]);
}
