package dev.tidewater.engine.control.savepoints;

import dev.tidewater.api.Partitioner;
import dev.tidewater.engine.cell.CellReader;
import dev.tidewater.engine.cell.CellWriter;
import dev.tidewater.engine.cell.Groups;
import dev.tidewater.engine.keyspace.Grains;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.Disk;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Store;
import dev.tidewater.engine.run.Family;
import dev.tidewater.engine.run.Layer;
import dev.tidewater.engine.run.Run;
import dev.tidewater.engine.run.RunFiles;
import dev.tidewater.engine.time.KeyedTimer;
import dev.tidewater.engine.wire.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Rewrites a stage's saved runs for another number of partitions. It blocks, so it runs as a task.
 *
 * <p>This is an external sort. Cells are gathered in memory by their new partition, spilled as small runs, and merged
 * into at most one run of each family for each partition. Every cell occurs once, so the order of runs never matters.
 */
final class StateRepartitioner {
    static final int BUFFER_BYTES = 16 << 20;

    private static final int FAN_IN = 16;
    private static final int CACHE_BYTES = 4 << 20;

    /** One family of one new partition: its spilled runs, by how often they have been merged. */
    private static final class Pile {
        final List<List<Layer>> levels = new ArrayList<>();
    }

    private final Disk disk;
    private final Store store;
    private final RunFiles files;
    private final Partitioner partitioner;
    private final int partitions;
    private final int bufferBytes;
    private final Supplier<String> runNames;
    private final Map<Integer, ByteWriter> buffers = new TreeMap<>();
    private final Map<Integer, Map<Family, Pile>> piles = new HashMap<>();
    private final Set<String> localFiles = new LinkedHashSet<>();
    private final CellReader cell = new CellReader();
    private long buffered;

    /** @param runNames gives names that nobody else uses */
    StateRepartitioner(
            Ports ports,
            int blockBytes,
            int bufferBytes,
            Partitioner partitioner,
            int partitions,
            Supplier<String> runNames) {
        this.disk = ports.disk();
        this.store = ports.store();
        this.files = new RunFiles(disk, store, blockBytes, CACHE_BYTES);
        this.partitioner = partitioner;
        this.partitions = partitions;
        this.bufferBytes = bufferBytes;
        this.runNames = runNames;
    }

    /** Returns the layers of each new partition, which are in the store. It leaves nothing on the disk. */
    List<List<Layer>> rewrite(List<Layer> saved) throws IOException {
        try {
            for (Layer layer : saved) {
                files.scan(layer, this::gather);
            }
            spill();
            List<List<Layer>> all = new ArrayList<>();
            for (int partition = 0; partition < partitions; partition++) {
                List<Layer> layers = new ArrayList<>();
                for (Pile pile : piles.getOrDefault(partition, Map.of()).values()) {
                    Layer whole =
                            merge(pile.levels.stream().flatMap(List::stream).toList());
                    store.upload(whole.run().name(), disk, whole.run().size());
                    // The checksums of its blocks show whether the disk gave back what was written.
                    delete(whole.run().name());
                    files.scan(whole, _ -> true);
                    layers.add(whole);
                }
                all.add(layers);
            }
            return all;
        } finally {
            for (String name : List.copyOf(localFiles)) {
                delete(name);
            }
        }
    }

    /** A timer lies under its grain's made-up key, which is the same in every partition, and goes where its own key goes. */
    private boolean gather(Groups group) throws IOException {
        byte[] key = Arrays.copyOfRange(group.array(), group.keyStart(), group.keyStart() + group.keyLength());
        if (!Arrays.equals(key, Grains.keyOf(Grains.of(group.hash())))) {
            add(homeOf(key), group.hash(), key, group.array(), group.cellsStart(), group.cellsLength());
        } else {
            Map<Integer, CellWriter> shares = new TreeMap<>();
            for (cell.reset(group); cell.next(); ) {
                byte[] name = cell.copyName();
                byte[] owner = KeyedTimer.isTimer(name) ? KeyedTimer.named(name).key() : key;
                shares.computeIfAbsent(homeOf(owner), _ -> new CellWriter()).add(cell);
            }
            shares.forEach((home, cells) -> add(home, group.hash(), key, cells.array(), 0, cells.size()));
        }
        if (buffered >= bufferBytes) {
            spill();
        }
        return true;
    }

    private int homeOf(byte[] key) {
        return Keys.partition(partitioner, key, 0, key.length, partitions);
    }

    private void add(int home, int hash, byte[] key, byte[] cells, int offset, int length) {
        ByteWriter buffer = buffers.computeIfAbsent(home, _ -> new ByteWriter(256));
        int before = buffer.size();
        Groups.write(buffer, hash, key, cells, offset, length);
        buffered += buffer.size() - before;
    }

    private void spill() throws IOException {
        for (Map.Entry<Integer, ByteWriter> buffer : buffers.entrySet()) {
            List<byte[]> groups = List.of(buffer.getValue().toArray());
            for (Family family : Family.values()) {
                String name = newFile();
                Optional<Run> run = files.fold(name, family, Slice.ALL, groups);
                if (run.isPresent()) {
                    Pile pile = piles.computeIfAbsent(buffer.getKey(), _ -> new EnumMap<>(Family.class))
                            .computeIfAbsent(family, _ -> new Pile());
                    stack(pile, 0, new Layer(run.get(), Slice.ALL));
                } else {
                    localFiles.remove(name);
                }
            }
        }
        buffers.clear();
        buffered = 0;
    }

    private void stack(Pile pile, int level, Layer layer) throws IOException {
        if (pile.levels.size() == level) {
            pile.levels.add(new ArrayList<>());
        }
        List<Layer> peers = pile.levels.get(level);
        peers.add(layer);
        if (peers.size() == FAN_IN) {
            Layer merged = merge(peers);
            peers.clear();
            stack(pile, level + 1, merged);
        }
    }

    private Layer merge(List<Layer> layers) throws IOException {
        if (layers.size() == 1) {
            return layers.getFirst();
        }
        Run run = files.merge(newFile(), layers, false, () -> false).orElseThrow();
        for (Layer layer : layers) {
            delete(layer.run().name());
        }
        return new Layer(run, Slice.ALL);
    }

    private String newFile() {
        String name = runNames.get();
        localFiles.add(name);
        return name;
    }

    private void delete(String name) throws IOException {
        localFiles.remove(name);
        files.forget(name);
        disk.delete(name);
    }
}
