package dev.tidewater.engine.storage.savepoint;

import dev.tidewater.engine.keyspace.PreloadOffsets;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.storage.sst.SstFiles;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.wire.ByteWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The cells of an SST file that holds Kafka records, for a table whose topic has grown. The file has one key, and one cell for each
 * record, which is named by its {@linkplain PreloadOffsets offset}. A cell's value is:
 *
 * <pre>
 * timestamp, key length + 1, value length + 1, headers' length, is oversized, [true key length, true value length], key, value, headers
 * </pre>
 */
public final class PreloadFile {
    private static final byte[] KEY = {0};
    private static final byte[] RECORDS = CellNames.startOf("r");
    private static final byte[] END = CellNames.endOfState(RECORDS);

    private PreloadFile() {}

    public static byte[] valueOf(Records records, int index) {
        int keyLength = records.keyLengths()[index];
        int valueLength = records.valueLengths()[index];
        int headerLength = records.headerLength(index);
        Records.Oversized whole = records.oversizedAt(index);
        ByteWriter out = new ByteWriter(keyLength + valueLength + headerLength + 32);
        out.writeVarLong(records.timestamps()[index]);
        out.writeVarLong(keyLength + 1L).writeVarLong(valueLength + 1L).writeVarLong(headerLength);
        out.writeByte(whole == null ? 0 : 1);
        if (whole != null) {
            out.writeInt(whole.keyBytes()).writeInt(whole.valueBytes());
        }
        copy(records, records.keyStarts()[index], keyLength, out);
        copy(records, records.valueStarts()[index], valueLength, out);
        copy(records, records.headerStart(index), headerLength, out);
        return out.toArray();
    }

    private static void copy(Records records, int start, int length, ByteWriter out) {
        if (length > 0) {
            out.write(records.data(), start, length);
        }
    }

    /** Adds a record to the file that a sorter's bucket will become. The cell's value must come from {@link #valueOf}. */
    public static void add(SstSorter sorter, int bucket, long offset, CellReader record) throws IOException {
        CellWriter cell = new CellWriter();
        byte[] name = nameOf(offset);
        cell.add(name, name.length, record.array(), record.valueStart(), record.valueLength());
        sorter.add(bucket, ColumnFamily.ENTRIES, KEY, cell.array(), 0, cell.size());
    }

    /**
     * Reads about so many bytes of records from an offset on, and at least one record if any is left. It blocks.
     *
     * @param resumeOffset the offset that follows the file's last record
     */
    public static Records read(SstFiles files, SstFile file, long offset, int bytes, long resumeOffset)
            throws IOException {
        Page page =
                files.read(List.of(new SstView(file, file.slice())), new PageQuery(KEY, nameOf(offset), END, bytes));
        int count = 0;
        for (CellReader cell = new CellReader().reset(page.cells()); cell.next(); ) {
            count++;
        }
        long[] offsets = new long[count];
        long[] timestamps = new long[count];
        int[] keyStarts = new int[count];
        int[] keyLengths = new int[count];
        int[] valueStarts = new int[count];
        int[] valueLengths = new int[count];
        int[] headerLengths = new int[count];
        List<Records.Oversized> oversized = new ArrayList<>();
        CellReader cell = new CellReader().reset(page.cells());
        for (int i = 0; cell.next(); i++) {
            ByteReader in = new ByteReader(cell.array(), cell.valueStart(), cell.valueLength());
            offsets[i] = ByteBuffer.wrap(cell.name()).getLong(RECORDS.length);
            timestamps[i] = in.readVarLong();
            keyLengths[i] = in.readVarInt() - 1;
            valueLengths[i] = in.readVarInt() - 1;
            headerLengths[i] = in.readVarInt();
            if (in.readByte() == 1) {
                oversized.add(new Records.Oversized(i, in.readInt(), in.readInt()));
            }
            keyStarts[i] = in.skip(Math.max(0, keyLengths[i]));
            valueStarts[i] = in.skip(Math.max(0, valueLengths[i]));
        }
        long next = CellNames.compare(page.until(), END) >= 0 ? resumeOffset : offsets[count - 1] + 1;
        return new Records(
                count,
                page.cells(),
                offsets,
                timestamps,
                keyStarts,
                keyLengths,
                valueStarts,
                valueLengths,
                next,
                resumeOffset,
                Records.NO_EPOCH,
                oversized,
                0,
                List.of(),
                Records.Seal.NONE,
                headerLengths);
    }

    /** The offsets are all negative, so their bytes sort as they do. */
    private static byte[] nameOf(long offset) {
        return ByteBuffer.allocate(RECORDS.length + Long.BYTES)
                .put(RECORDS)
                .putLong(offset)
                .array();
    }
}
