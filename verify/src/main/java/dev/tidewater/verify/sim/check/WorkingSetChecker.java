package dev.tidewater.verify.sim.check;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.memory.MemoryDisk;
import dev.tidewater.engine.port.memory.MemoryStore;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.Span;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.SstFiles;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.wire.MalformedException;
import dev.tidewater.verify.sim.jobs.LedgerOracle;
import dev.tidewater.verify.sim.jobs.LedgerOracle.History;
import dev.tidewater.verify.sim.ports.SimStore;
import dev.tidewater.verify.sim.world.Violation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * P8: a saved working set, with the layers above it, says what the other layers say. A wrong one seldom gives a wrong answer,
 * because only a failover reads it and it is soon replaced, so this does not wait for one.
 */
public final class WorkingSetChecker {
    private static final int KEYS_PER_CHECK = 8;
    private static final HexFormat HEX = HexFormat.of();

    private final SimStore store;
    private final LedgerOracle oracle;

    /** By working set, the checkpoint in which each epoch was first seen to have it. */
    private final Map<String, SortedMap<Epoch, Checkpoint>> sightings = new HashMap<>();

    private final Set<List<SstView>> checked = new HashSet<>();

    public WorkingSetChecker(SimStore store, LedgerOracle oracle) {
        this.store = store;
        this.oracle = oracle;
    }

    public void check(Checkpoint checkpoint) {
        List<List<Span>> ahead = checkpoint.layers().stream()
                .filter(layer -> layer.run().family() == ColumnFamily.WORKING_SET)
                .map(file -> aheadBy(file, checkpoint))
                .toList();
        if (ahead.isEmpty()
                || ahead.stream().flatMap(List::stream).anyMatch(span -> isNotInALayerYet(span, checkpoint))
                || !checked.add(checkpoint.layers())) {
            return;
        }
        try {
            SstFiles files = copyOf(checkpoint.layers());
            for (History key : busiestKeysOf(checkpoint)) {
                compare(files, checkpoint, key.key());
            }
        } catch (IOException | MalformedException _) {
            // A fault has damaged a run.
        }
    }

    /**
     * The commits that a working set may hold although no layer did, when it was first seen in the oldest epoch that had all
     * these keys. A successor can be seen before its predecessor, and a sibling's spans say nothing about these keys.
     */
    private List<Span> aheadBy(SstView file, Checkpoint checkpoint) {
        SortedMap<Epoch, Checkpoint> seen = sightings.computeIfAbsent(file.run().name(), _ -> new TreeMap<>());
        seen.putIfAbsent(checkpoint.epoch(), checkpoint);
        return seen.values().stream()
                .filter(first -> first.range().slice().covers(checkpoint.range().slice()))
                .findFirst()
                .orElseThrow()
                .spans();
    }

    private static boolean isNotInALayerYet(Span earlier, Checkpoint checkpoint) {
        return checkpoint.spans().stream()
                .anyMatch(span -> span.epoch().equals(earlier.epoch()) && span.firstCommit() <= earlier.lastCommit());
    }

    private SstFiles copyOf(List<SstView> layers) throws IOException {
        MemoryDisk disk = new MemoryDisk();
        MemoryStore copy = new MemoryStore();
        for (SstView layer : layers) {
            String name = layer.run().name();
            byte[] bytes = store.bytesOf(name).orElseThrow(() -> new IOException(name + " is lost"));
            disk.write(name, 0, bytes, bytes.length);
            copy.upload(name, disk, bytes.length);
        }
        return new SstFiles(new MemoryDisk(), copy, 4096, 1 << 20);
    }

    private List<History> busiestKeysOf(Checkpoint checkpoint) {
        return oracle.histories().stream()
                .filter(key -> checkpoint.range().contains(key.partition(), Keys.hash(Codecs.STRING.encode(key.key()))))
                .sorted(Comparator.comparingInt(key -> -key.versions().size()))
                .limit(KEYS_PER_CHECK)
                .toList();
    }

    private static void compare(SstFiles files, Checkpoint checkpoint, String key) throws IOException {
        byte[] bytes = Codecs.STRING.encode(key);
        PageQuery any = new PageQuery(bytes, CellNames.FIRST, CellNames.LAST, 1);
        for (Page saved : files.load(checkpoint.layers(), any, false)) {
            List<String> stored = new ArrayList<>();
            for (byte[] from = saved.from(); CellNames.compare(from, saved.until()) < 0; ) {
                Page page = files.read(checkpoint.layers(), new PageQuery(bytes, from, saved.until(), 1 << 20));
                stored.addAll(cellsOf(page, from, saved.until()));
                from = page.until();
            }
            List<String> found = cellsOf(saved, saved.from(), saved.until());
            if (!found.equals(stored)) {
                throw new Violation(
                        "P8", "a working set gives " + key + " " + found + " for " + stored + " in " + checkpoint);
            }
        }
    }

    private static List<String> cellsOf(Page page, byte[] from, byte[] until) {
        List<String> cells = new ArrayList<>();
        CellReader cell = new CellReader().reset(page.cells());
        for (boolean more = cell.seek(from); more && cell.compareTo(until) < 0; more = cell.next()) {
            String value = HEX.formatHex(cell.array(), cell.valueStart(), cell.valueStart() + cell.valueLength());
            cells.add(HEX.formatHex(cell.copyName()) + "=" + value);
        }
        return cells;
    }
}
