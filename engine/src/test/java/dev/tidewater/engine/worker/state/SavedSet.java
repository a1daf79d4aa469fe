package dev.tidewater.engine.worker.state;

import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.memory.MemoryDisk;
import dev.tidewater.engine.port.memory.MemoryStore;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.storage.cell.PackedKey;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.Shard;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.storage.sst.SstFiles;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.storage.sst.WorkingSetFile;
import dev.tidewater.engine.storage.sst.WorkingSetScan;
import dev.tidewater.engine.wire.ByteWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** What a failover reads of one range, in real runs: its values, its saved working set, and the writes that came after that. */
public final class SavedSet {
    private final SstFiles files;
    private final List<SstFile> newestFirst = new ArrayList<>();
    private final ByteWriter unflushed = new ByteWriter(256);
    private final CellWriter cells = new CellWriter();
    private int runs;

    public SavedSet(int blockBytes) {
        files = new SstFiles(new MemoryDisk(), new MemoryStore(), blockBytes, 1 << 20);
    }

    /** Copies the set out of a backend as the worker does. Returns the sections for {@link #save}. */
    public static List<byte[]> copyOf(StateBackend backend, int bytesPerKey) {
        List<byte[]> sections = new ArrayList<>();
        for (int position = 0; position >= 0; ) {
            List<PackedKey> keys = new ArrayList<>();
            position = backend.exportWorkingSet(
                    Slice.ALL, position, 128 << 10, _ -> bytesPerKey, WorkingSetPart.ENTRIES, keys);
            ByteWriter section = new ByteWriter(PackedKey.bytesOf(keys));
            keys.forEach(key -> WorkingSetFile.write(section, key));
            sections.add(section.toArray());
        }
        return sections;
    }

    public void write(byte[] key, WriteSet writes) {
        cells.clear();
        writes.writeTo(cells);
        Groups.write(unflushed, Keys.hash(key), key, cells);
    }

    public void flush() {
        try {
            files.foldState("values" + runs, "entries" + runs++, Slice.ALL, List.of(unflushed.toArray()))
                    .forEach(this::add);
            unflushed.clear();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The set goes beneath the writes that have not been flushed, although it may have them. */
    public void save(List<byte[]> sections) {
        try {
            files.fold("set" + runs++, ColumnFamily.WORKING_SET, Slice.ALL, sections)
                    .ifPresent(set -> {
                        newestFirst.removeIf(run -> run.family() != ColumnFamily.VALUES);
                        add(set);
                    });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public WorkingSetScan scan(Slice slice) {
        flush();
        return files.scanWorkingSet(
                newestFirst.stream().map(run -> new SstView(run, slice)).toList());
    }

    /** Gives a backend the next keys of a scan, and returns whether there were any. */
    public static boolean restoreSome(WorkingSetScan scan, int bytes, StateBackend backend) {
        try {
            Shard shard = scan.next(bytes);
            backend.install(shard);
            return shard.records() > 0;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void add(SstFile run) {
        newestFirst.addFirst(run);
        files.markLocal(SstView.of(run));
    }
}
