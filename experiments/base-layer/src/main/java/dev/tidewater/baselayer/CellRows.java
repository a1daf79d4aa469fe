package dev.tidewater.baselayer;

import dev.tidewater.engine.cell.CellNames;
import dev.tidewater.engine.cell.CellReader;
import dev.tidewater.engine.cell.CellWriter;
import dev.tidewater.engine.cell.PageQuery;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SstFileWriter;

/** A row for each cell, as Flink and Kafka Streams store a map. It allocates nothing for a cell. */
final class CellRows implements Rows {
    private static final int MOST_BYTES = 128;

    private final ByteBuffer directKey = ByteBuffer.allocateDirect(MOST_BYTES);
    private final ByteBuffer directValue = ByteBuffer.allocateDirect(MOST_BYTES);

    @Override
    public void add(byte[] prefix, CellReader cell, SstFileWriter out) throws RocksDBException {
        if (cell.isDeletion()) {
            out.delete(Rows.keyOf(prefix, cell.name(), cell.nameLength()));
            return;
        }
        int state = CellNames.stateLength(cell.name(), cell.nameLength());
        directKey
                .clear()
                .put(prefix)
                .put(cell.name(), state, cell.nameLength() - state)
                .flip();
        directValue
                .clear()
                .put(cell.array(), cell.valueStart(), cell.valueLength())
                .flip();
        out.put(directKey, directValue);
    }

    @Override
    public byte[] get(RocksDB db, ColumnFamilyHandle family, byte[] prefix, PageQuery query) throws RocksDBException {
        byte[] value = db.get(family, Rows.keyOf(prefix, query.from(), query.from().length));
        CellWriter cells = new CellWriter();
        if (value != null) {
            cells.add(query.from(), query.from().length, value, 0, value.length);
        }
        return cells.toArray();
    }

    @Override
    public byte[] scan(RocksIterator rows, byte[] prefix, PageQuery query) throws RocksDBException {
        int state = CellNames.stateLength(query.from(), query.from().length);
        byte[] name = Arrays.copyOf(query.from(), MOST_BYTES);
        byte[] key = new byte[MOST_BYTES];
        byte[] value = new byte[MOST_BYTES];
        CellWriter cells = new CellWriter();
        for (rows.seek(Rows.keyOf(prefix, query.from(), query.from().length)); rows.isValid(); rows.next()) {
            int subKey = rows.key(key) - prefix.length;
            if (!Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length)) {
                break;
            }
            System.arraycopy(key, prefix.length, name, state, subKey);
            if (Arrays.compareUnsigned(name, 0, state + subKey, query.until(), 0, query.until().length) >= 0) {
                break;
            }
            cells.add(name, state + subKey, value, 0, rows.value(value));
            if (cells.size() >= query.wantedBytes()) {
                break;
            }
        }
        rows.status();
        return cells.toArray();
    }
}
