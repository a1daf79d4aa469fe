package dev.tidewater.baselayer;

import dev.tidewater.engine.cell.CellNames;
import dev.tidewater.engine.cell.CellReader;
import dev.tidewater.engine.cell.PageQuery;
import java.util.Arrays;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SstFileWriter;

/** How one state's cells lie in its column family. A row's key starts with the key's prefix, and omits the state. */
interface Rows {
    void add(byte[] prefix, CellReader cell, SstFileWriter out) throws RocksDBException;

    /** Writes what {@link #add} has held back. */
    default void flush(SstFileWriter out) throws RocksDBException {}

    /** Answers a query for one name. */
    byte[] get(RocksDB db, ColumnFamilyHandle family, byte[] prefix, PageQuery query) throws RocksDBException;

    byte[] scan(RocksIterator rows, byte[] prefix, PageQuery query) throws RocksDBException;

    /** The prefix, then the sub-key of the name that ends at this length. */
    static byte[] keyOf(byte[] prefix, byte[] name, int length) {
        int state = CellNames.stateLength(name, length);
        byte[] key = Arrays.copyOf(prefix, prefix.length + length - state);
        System.arraycopy(name, state, key, prefix.length, length - state);
        return key;
    }
}
