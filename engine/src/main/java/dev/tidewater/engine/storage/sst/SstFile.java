package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.wire.Field;
import java.util.Optional;

/**
 * An immutable sorted file of cells.
 *
 * @param name the same on every disk and in the store, and unique to its writer
 * @param size the file's length
 * @param rootSize the length of the index's root, which ends the file
 * @param slice the hashes that the file may hold
 * @param cells how many it has, deletions included; zero if an older build wrote it
 * @param deletions of one cell or of a stretch of them
 * @param writtenAs the name that its writer gave it, if this is a copy under another
 */
public record SstFile(
        @Field(1) String name,
        @Field(2) long size,
        @Field(3) int rootSize,
        @Field(4) Slice slice,
        @Field(5) ColumnFamily family,
        @Field(value = 53, optional = true) long cells,
        @Field(value = 54, optional = true) long deletions,
        @Field(330) Optional<String> writtenAs) {
    /** Under the name that its writer gave it. */
    public SstFile(String name, long size, int rootSize, Slice slice, ColumnFamily family, long cells, long deletions) {
        this(name, size, rootSize, slice, family, cells, deletions, Optional.empty());
    }

    /** Whose cells have not been counted. */
    public SstFile(String name, long size, int rootSize, Slice slice, ColumnFamily family) {
        this(name, size, rootSize, slice, family, 0, 0);
    }

    public SstFile {
        if (rootSize <= 0 || rootSize > size) {
            throw new IllegalArgumentException("run " + name + " of " + size + " bytes has no root of " + rootSize);
        }
    }

    boolean mayHaveDeletions() {
        return deletions > 0 || cells == 0;
    }

    /** What its checksums cover, and its root ends with. Every copy has the same id, and no other file does. */
    public String id() {
        return writtenAs.orElse(name);
    }

    /** Describes the same bytes under another name. */
    public SstFile copiedAs(String newName) {
        Optional<String> original = Optional.of(id()).filter(id -> !id.equals(newName));
        return new SstFile(newName, size, rootSize, slice, family, cells, deletions, original);
    }
}
