package dev.tidewater.engine.storage.cell;

/** All the cells that a key has from one name up to but not including another. It holds no deletions. */
public record Page(byte[] from, byte[] until, byte[] cells) {
    /** The state of a key that has none. */
    public static final Page NOTHING = new Page(CellNames.FIRST, CellNames.LAST, new byte[0]);
}
