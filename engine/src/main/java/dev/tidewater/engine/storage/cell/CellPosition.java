package dev.tidewater.engine.storage.cell;

import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.wire.Field;

/** A place among all of a partition's cells, which are ordered by hash, key and name. No cell need be there, and it says nothing of ranges. */
public record CellPosition(
        @Field(1) int hash, @Field(2) byte[] key, @Field(3) byte[] name) {
    public CellPosition {
        if (hash < 0 || hash >= Keys.HASH_LIMIT) {
            throw new IllegalArgumentException("no key has the hash " + hash);
        }
    }

    /** Before every key that has this hash. */
    public static CellPosition startOf(int hash) {
        return new CellPosition(hash, new byte[0], CellNames.FIRST);
    }
}
