package dev.tidewater.node.drill;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.memory.MemoryDisk;
import dev.tidewater.engine.port.memory.MemoryStore;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.storage.sst.SstFiles;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.wire.ByteWriter;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** Reads a long made-up map again and again. The keys of a {@link Drill} are too small for dense blocks, and a new owner may at once have to scan such blocks. */
final class HistoryDrill {
    private static final int ENTRIES = 2_000;
    private static final int ROUNDS = 1_500;

    /** Enough for a column of each width. */
    private static final int CHANGING_BYTES = 15;

    private static final byte[] KEY = {1};
    private static final byte[] MAP = CellNames.startOf("map");

    private HistoryDrill() {}

    /** Returns how many bytes of cells it has read. */
    static long run(BooleanSupplier wanted) throws IOException {
        SstFiles files = new SstFiles(new MemoryDisk(), new MemoryStore(), Settings.DEFAULTS.blockBytes(), 1 << 20);
        files.allowDenseBlocks();
        List<SstView> layers = files.foldState("values", "entries", Slice.ALL, List.of(history())).stream()
                .map(SstView::of)
                .toList();
        PageQuery whole = new PageQuery(KEY, MAP, CellNames.endOfState(MAP), 1 << 20);
        long bytes = 0;
        for (int round = 0; round < ROUNDS && wanted.getAsBoolean(); round++) {
            for (Page page : files.load(layers, whole, true)) {
                bytes += page.cells().length;
            }
        }
        return bytes;
    }

    private static byte[] history() {
        SplittableRandom random = new SplittableRandom(1);
        CellWriter cells = new CellWriter();
        byte[] changing = new byte[CHANGING_BYTES];
        byte[] value = new byte[CHANGING_BYTES + Long.BYTES];
        for (long entry = 0; entry < ENTRIES; entry++) {
            random.nextBytes(changing);
            System.arraycopy(changing, 0, value, Long.BYTES, CHANGING_BYTES);
            byte[] name = new ByteWriter(16)
                    .write(MAP)
                    .write(Codecs.LONG.encode(entry))
                    .toArray();
            cells.add(name, name.length, value, 0, value.length);
        }
        ByteWriter section = new ByteWriter(cells.size());
        Groups.write(section, Keys.hash(KEY), KEY, cells);
        return section.toArray();
    }
}
