package dev.tidewater.engine.fuzz;

import dev.tidewater.api.Header;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.port.memory.MemoryDisk;
import dev.tidewater.engine.port.memory.MemoryStore;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.SstFiles;
import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.engine.wire.MalformedException;
import java.io.IOException;
import java.util.List;

/** The byte arrays inside a commit, which are decoded later than the record: groups of cells, and output records. */
class CommitContentsFuzzIT extends FuzzTarget {
    @Override
    protected List<byte[]> seeds() {
        byte[] key = {'k'};
        ByteWriter groups = new ByteWriter(64);
        for (int hash : new int[] {7, 3, 7}) {
            CellWriter cells = new CellWriter();
            cells.add(new byte[] {'a', 0}, 2, key, 0, 1);
            cells.add(new byte[] {'a', 0, 1}, 3, key, 0, -1);
            Groups.write(groups, hash, key, cells);
        }
        ByteWriter outputs = new ByteWriter(64);
        OutputRecords.write(outputs, key, new byte[3]);
        OutputRecords.write(outputs, new OutputRecords.Entry(null, key, List.of(new Header("a", "b"))));
        return List.of(groups.toArray(), outputs.toArray());
    }

    @Override
    protected boolean decode(byte[] input) {
        return (readsAsGroups(input) & foldsIntoARun(input)) | readsAsOutputs(input);
    }

    private static boolean readsAsGroups(byte[] input) {
        try {
            Groups.within(new Slice(0, 5), input);
            CellReader cell = new CellReader();
            for (Groups group = new Groups().reset(input, 0, input.length); group.next(); ) {
                cell.reset(input, group.cellsStart(), group.cellsLength());
                for (boolean more = cell.seek(CellNames.FIRST); more; more = cell.next()) {
                    new CellWriter().add(cell);
                }
            }
            return true;
        } catch (MalformedException e) {
            return false;
        }
    }

    private static boolean foldsIntoARun(byte[] input) {
        try {
            for (ColumnFamily family : ColumnFamily.ofState()) {
                new SstFiles(new MemoryDisk(), new MemoryStore(), 64, 1 << 20)
                        .fold("run", family, Slice.ALL, List.of(input));
            }
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private static boolean readsAsOutputs(byte[] input) {
        try {
            for (ByteReader in = new ByteReader(input); in.remaining() > 0; ) {
                OutputRecords.read(in);
            }
            return true;
        } catch (MalformedException e) {
            return false;
        }
    }
}
