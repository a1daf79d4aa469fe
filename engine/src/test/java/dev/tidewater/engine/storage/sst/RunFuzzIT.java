package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.fuzz.FuzzTarget;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.memory.MemoryDisk;
import dev.tidewater.engine.port.memory.MemoryStore;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.engine.wire.MalformedException;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** An input is a run's blocks, root last, each after its length and without its checksum. */
class RunFuzzIT extends FuzzTarget {
    private static final String NAME = "run";
    private static final int BLOCK_BYTES = 64;
    private static final byte[][] KEYS = {{'a'}, {'b'}, {'c'}};
    private static final byte[] STATE = CellNames.startOf("s");

    @Override
    protected List<byte[]> seeds() throws IOException {
        return List.of(seed(1, 1), seed(3, 50), seed(30, 2));
    }

    @Override
    protected boolean decode(byte[] input) throws IOException {
        ByteWriter file = new ByteWriter(2 * input.length);
        int start = 0;
        try {
            ByteReader in = new ByteReader(input);
            do {
                start = file.size();
                byte[] block = in.readSized();
                file.write(block).writeInt(BlockFormat.checksum(NAME, start, block, 0, block.length));
            } while (in.remaining() > 0);
        } catch (MalformedException e) {
            return false;
        }
        MemoryDisk disk = new MemoryDisk();
        disk.write(NAME, 0, file.array(), file.size());
        MemoryStore store = new MemoryStore();
        store.upload(NAME, disk, file.size());
        SstView layer = new SstView(
                new SstFile(NAME, file.size(), file.size() - start, Slice.ALL, ColumnFamily.ENTRIES), Slice.ALL);
        SstFiles files = new SstFiles(disk, store, BLOCK_BYTES, 1 << 20);
        byte[] root = Arrays.copyOfRange(file.array(), start, file.size());

        boolean wellFormed = succeeds(() -> SstFiles.extentsOf(layer, root, 100));
        for (byte[] key : KEYS) {
            PageQuery oneCell = new PageQuery(key, name(0), name(1), 1);
            wellFormed &= succeeds(() -> files.read(List.of(layer), oneCell));
            PageQuery all = new PageQuery(key, CellNames.FIRST, CellNames.LAST, 1000);
            wellFormed &= succeeds(() -> files.read(List.of(layer, layer), all));
        }
        files.markLocal(layer);
        return wellFormed
                & succeeds(() -> files.merge("copied", List.of(layer), true, () -> false))
                & succeeds(() -> files.merge("merged", List.of(layer, layer), false, () -> false));
    }

    private interface Reading {
        void run() throws IOException;
    }

    private static boolean succeeds(Reading reading) {
        try {
            reading.run();
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private static byte[] seed(int cellsPerKey, int valueBytes) throws IOException {
        ByteWriter groups = new ByteWriter(256);
        for (byte[] key : KEYS) {
            CellWriter cells = new CellWriter();
            for (int i = 0; i < cellsPerKey; i++) {
                cells.add(name(i), name(i).length, new byte[valueBytes], 0, i % 3 == 2 ? -1 : valueBytes);
            }
            Groups.write(groups, Keys.hash(key), key, cells);
        }
        MemoryDisk disk = new MemoryDisk();
        new SstFiles(disk, new MemoryStore(), BLOCK_BYTES, 1 << 20)
                .fold(NAME, ColumnFamily.ENTRIES, Slice.ALL, List.of(groups.toArray()));
        return withoutChecksums(disk.bytesOf(NAME));
    }

    /** A block ends where the next four bytes are its checksum. */
    private static byte[] withoutChecksums(byte[] file) {
        ByteWriter blocks = new ByteWriter(file.length);
        int start = 0;
        for (int end = 1; end + Integer.BYTES <= file.length; end++) {
            int next = new ByteReader(file, end, Integer.BYTES).readInt();
            if (end > start && next == BlockFormat.checksum(NAME, start, file, start, end - start)) {
                blocks.writeSized(Arrays.copyOfRange(file, start, end));
                start = end + Integer.BYTES;
            }
        }
        return blocks.toArray();
    }

    private static byte[] name(int number) {
        return new ByteWriter(4).write(STATE).writeByte(number).toArray();
    }
}
