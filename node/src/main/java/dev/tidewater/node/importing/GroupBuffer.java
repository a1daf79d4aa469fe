package dev.tidewater.node.importing;

import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.savepoint.SstSorter;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;

/** Gathers cells into groups for as long as they are of one key and in order, since the sorter's work is by the group. */
final class GroupBuffer {
    private static final int MAX_GROUP_BYTES = 64 << 10;

    private final SstSorter sorter;
    private final ColumnFamily family;
    private final CellWriter cells = new CellWriter();
    private int bucket;
    private byte[] key = Cell.NONE;
    private byte[] lastName = Cell.NONE;

    GroupBuffer(SstSorter sorter, ColumnFamily family) {
        this.sorter = sorter;
        this.family = family;
    }

    /** @throws UncheckedIOException if the sorter cannot spill */
    void add(int toBucket, byte[] ofKey, byte[] name, byte[] value) {
        if (toBucket != bucket
                || !Arrays.equals(ofKey, key)
                || CellNames.compare(name, lastName) <= 0
                || cells.size() >= MAX_GROUP_BYTES) {
            flush();
        }
        bucket = toBucket;
        key = ofKey;
        lastName = name;
        cells.add(name, name.length, value, 0, value.length);
    }

    void flush() {
        if (cells.size() > 0) {
            try {
                sorter.add(bucket, family, key, cells.array(), 0, cells.size());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            cells.clear();
        }
    }
}
