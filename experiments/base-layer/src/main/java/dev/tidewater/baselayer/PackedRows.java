package dev.tidewater.baselayer;

import dev.tidewater.engine.cell.CellNames;
import dev.tidewater.engine.cell.CellReader;
import dev.tidewater.engine.cell.CellWriter;
import dev.tidewater.engine.cell.PageQuery;
import dev.tidewater.engine.wire.ByteWriter;
import java.util.Arrays;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SstFileWriter;

/**
 * A row for all the cells whose names differ only in the last byte: 256 slots. Changes are appended by a merge operator,
 * so a write never reads. This is RocksDB's best case, and not fit for use: it relies on sub-keys of one length, and dead
 * cells stay for ever, because an operator that dropped them cannot be written in Java.
 */
final class PackedRows implements Rows {
    private final ByteWriter pending = new ByteWriter(4096);
    private byte[] pendingPrefix = {};
    private byte[] pendingName = {};

    @Override
    public void add(byte[] prefix, CellReader cell, SstFileWriter out) throws RocksDBException {
        int last = cell.nameLength() - 1;
        if (!Arrays.equals(prefix, pendingPrefix)
                || !Arrays.equals(cell.name(), 0, last, pendingName, 0, pendingName.length)) {
            flush(out);
            pendingPrefix = prefix;
            pendingName = Arrays.copyOf(cell.name(), last);
        }
        pending.writeByte(cell.name()[last]).writeByte(cell.valueLength());
        pending.write(cell.array(), cell.valueStart(), Math.max(cell.valueLength(), 0));
    }

    @Override
    public void flush(SstFileWriter out) throws RocksDBException {
        if (pending.size() > 0) {
            out.merge(Rows.keyOf(pendingPrefix, pendingName, pendingName.length), pending.toArray());
            pending.truncate(0);
        }
    }

    @Override
    public byte[] get(RocksDB db, ColumnFamilyHandle family, byte[] prefix, PageQuery query) throws RocksDBException {
        byte[] row = db.get(family, Rows.keyOf(prefix, query.from(), query.from().length - 1));
        CellWriter cells = new CellWriter();
        if (row != null) {
            unpack(row, query.from().clone(), query, cells);
        }
        return cells.toArray();
    }

    @Override
    public byte[] scan(RocksIterator rows, byte[] prefix, PageQuery query) throws RocksDBException {
        int state = CellNames.stateLength(query.from(), query.from().length);
        CellWriter cells = new CellWriter();
        for (rows.seek(Rows.keyOf(prefix, query.from(), query.from().length - 1)); rows.isValid(); rows.next()) {
            byte[] key = rows.key();
            if (!Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length)) {
                break;
            }
            byte[] name = Arrays.copyOf(query.from(), state + key.length - prefix.length + 1);
            System.arraycopy(key, prefix.length, name, state, key.length - prefix.length);
            if (!unpack(rows.value(), name, query, cells)) {
                break;
            }
        }
        rows.status();
        return cells.toArray();
    }

    /** Returns whether the page may go on in the next row. */
    private static boolean unpack(byte[] row, byte[] name, PageQuery query, CellWriter cells) {
        int[] starts = new int[256];
        for (int at = 0; at < row.length; at += 2 + Math.max(row[at + 1], 0)) {
            starts[row[at] & 0xFF] = row[at + 1] < 0 ? 0 : at + 2;
        }
        int last = name.length - 1;
        boolean isFirstRow = Arrays.equals(name, 0, last, query.from(), 0, query.from().length - 1);
        for (int i = isFirstRow ? query.from()[last] & 0xFF : 0; i < starts.length; i++) {
            name[last] = (byte) i;
            if (CellNames.compare(name, query.until()) >= 0) {
                return false;
            }
            if (starts[i] > 0) {
                cells.add(name, name.length, row, starts[i], row[starts[i] - 1]);
            }
            if (cells.size() >= query.wantedBytes()) {
                return false;
            }
        }
        return true;
    }
}
