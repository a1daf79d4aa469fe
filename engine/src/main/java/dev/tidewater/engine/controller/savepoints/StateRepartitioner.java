package dev.tidewater.engine.controller.savepoints;

import dev.tidewater.api.Partitioner;
import dev.tidewater.engine.keyspace.KeyGroups;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.savepoint.OneFile;
import dev.tidewater.engine.storage.savepoint.SstSorter;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.MergedScan;
import dev.tidewater.engine.storage.sst.SstFiles;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.time.KeyedTimer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Rewrites a stage's saved runs for another number of partitions. It blocks, so it runs as a task. */
final class StateRepartitioner {
    static final int BUFFER_BYTES = 16 << 20;

    private final Ports ports;
    private final int blockBytes;
    private final int bufferBytes;
    private final Partitioner partitioner;
    private final int partitions;
    private final Supplier<String> runNames;
    private final CellReader cell = new CellReader();

    /** @param runNames gives names that nobody else uses */
    StateRepartitioner(
            Ports ports,
            int blockBytes,
            int bufferBytes,
            Partitioner partitioner,
            int partitions,
            Supplier<String> runNames) {
        this.ports = ports;
        this.blockBytes = blockBytes;
        this.bufferBytes = bufferBytes;
        this.partitioner = partitioner;
        this.partitions = partitions;
        this.runNames = runNames;
    }

    /** Returns the layers of each new partition, which are in the store. It leaves nothing on the disk. */
    List<List<SstView>> rewrite(List<Checkpoint> saved) throws IOException {
        SstFiles files = new SstFiles(OneFile.EMPTY, ports.store(), blockBytes, 0);
        try (SstSorter sorter = new SstSorter(ports.disk(), ports.store(), blockBytes, bufferBytes, runNames)) {
            for (Checkpoint part : saved) {
                MergedScan.run(files, part.layers(), (family, group) -> gather(group, family, sorter));
            }
            List<List<SstView>> all = new ArrayList<>();
            for (int partition = 0; partition < partitions; partition++) {
                all.add(sorter.upload(partition));
            }
            return all;
        }
    }

    /** A timer lies under its grain's made-up key, which is the same in every partition, and goes where its own key goes. */
    private void gather(Groups group, ColumnFamily family, SstSorter sorter) throws IOException {
        byte[] key = Arrays.copyOfRange(group.array(), group.keyStart(), group.keyStart() + group.keyLength());
        if (!Arrays.equals(key, KeyGroups.keyOf(KeyGroups.of(group.hash())))) {
            sorter.add(homeOf(key), family, key, group.array(), group.cellsStart(), group.cellsLength());
            return;
        }
        Map<Integer, CellWriter> shares = new TreeMap<>();
        for (cell.reset(group); cell.next(); ) {
            byte[] name = cell.copyName();
            byte[] owner = KeyedTimer.isTimer(name) ? KeyedTimer.named(name).key() : key;
            shares.computeIfAbsent(homeOf(owner), _ -> new CellWriter()).add(cell);
        }
        for (Map.Entry<Integer, CellWriter> share : shares.entrySet()) {
            sorter.add(
                    share.getKey(),
                    family,
                    key,
                    share.getValue().array(),
                    0,
                    share.getValue().size());
        }
    }

    private int homeOf(byte[] key) {
        return Keys.partition(partitioner, key, 0, key.length, partitions);
    }
}
