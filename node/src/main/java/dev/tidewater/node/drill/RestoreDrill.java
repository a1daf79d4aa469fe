package dev.tidewater.node.drill;

import dev.tidewater.adapters.disk.LocalDisk;
import dev.tidewater.api.Codecs;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.memory.MemoryStore;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.storage.cell.PackedKey;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.Shard;
import dev.tidewater.engine.storage.sst.SstFiles;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.storage.sst.WorkingSetFile;
import dev.tidewater.engine.storage.sst.WorkingSetScan;
import dev.tidewater.engine.wire.ByteWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Restores a made-up working set a few times. Only a failover runs that code, over some hundred thousand keys while events wait, and
 * the one in a {@link Drill} has too few keys to get it compiled.
 */
final class RestoreDrill {
    private static final int KEYS = 3000;
    private static final int SAVED_ENTRIES = 8;
    private static final int FLUSHES = 4;
    private static final int ROUNDS = 20;
    private static final byte[] VALUE = CellNames.startOf("value");
    private static final byte[] MAP = CellNames.startOf("map");

    private RestoreDrill() {}

    /** Returns how many keys it has restored. */
    static long run(Path directory, BooleanSupplier wanted) throws IOException {
        try (LocalDisk disk = new LocalDisk(directory)) {
            SstFiles files = new SstFiles(disk, new MemoryStore(), Settings.DEFAULTS.blockBytes(), 1 << 20);
            List<SstView> layers = new ArrayList<>();
            files.fold("set", ColumnFamily.WORKING_SET, Slice.ALL, List.of(savedSet()))
                    .ifPresent(run -> layers.add(SstView.of(run)));
            for (int flush = 1; flush <= FLUSHES; flush++) {
                files.foldState("values" + flush, "entries" + flush, Slice.ALL, List.of(writesOf(flush)))
                        .forEach(run -> layers.addFirst(SstView.of(run)));
            }
            long restored = 0;
            for (int round = 0; round < ROUNDS && wanted.getAsBoolean(); round++) {
                restored += restore(files.scanWorkingSet(layers));
            }
            return restored;
        }
    }

    private static int restore(WorkingSetScan scan) throws IOException {
        int restored = 0;
        int bytes = Settings.DEFAULTS.transferChunkBytes();
        for (Shard shard = scan.next(bytes); !shard.isEmpty(); shard = scan.next(bytes)) {
            for (int record = 0; record < shard.records(); record++) {
                restored += shard.pagesOf(record).isEmpty() ? 0 : 1;
                shard.remove(record);
            }
        }
        return restored;
    }

    private static byte[] savedSet() {
        ByteWriter section = new ByteWriter(1 << 20);
        for (long key = 0; key < KEYS; key++) {
            CellWriter cells = new CellWriter();
            for (int entry = 0; entry < SAVED_ENTRIES; entry++) {
                add(cells, nameOf(entry), key);
            }
            Page page = new Page(nameOf(0), nameOf(SAVED_ENTRIES), cells.toArray());
            WorkingSetFile.write(section, PackedKey.of(Codecs.LONG.encode(key), List.of(page)));
        }
        return section.toArray();
    }

    /** Later flushes have fewer of the keys. */
    private static byte[] writesOf(int flush) {
        ByteWriter section = new ByteWriter(1 << 20);
        for (long key = 0; key < KEYS; key += flush) {
            CellWriter cells = new CellWriter();
            add(cells, nameOf(flush / 2), key + flush);
            add(cells, VALUE, key + flush);
            byte[] bytes = Codecs.LONG.encode(key);
            Groups.write(section, Keys.hash(bytes), bytes, cells);
        }
        return section.toArray();
    }

    private static byte[] nameOf(long entry) {
        return new ByteWriter(16).write(MAP).write(Codecs.LONG.encode(entry)).toArray();
    }

    private static void add(CellWriter cells, byte[] name, long number) {
        byte[] value = Codecs.LONG.encode(number);
        cells.add(name, name.length, value, 0, value.length);
    }
}
