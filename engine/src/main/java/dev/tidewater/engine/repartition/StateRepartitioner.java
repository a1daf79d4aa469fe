package dev.tidewater.engine.repartition;

import dev.tidewater.api.Partitioner;
import dev.tidewater.engine.keyspace.KeyGroups;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.storage.savepoint.OneFile;
import dev.tidewater.engine.storage.savepoint.RewritePiece;
import dev.tidewater.engine.storage.savepoint.SstSorter;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.MergedScan;
import dev.tidewater.engine.storage.sst.SstFiles;
import dev.tidewater.engine.time.KeyedTimer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Rewrites one piece of a stage's saved state for another number of partitions. It blocks, so it runs as a task. */
final class StateRepartitioner {
    private static final int BUFFER_BYTES = 16 << 20;

    private final Ports ports;
    private final Settings settings;
    private final Partitioner partitioner;
    private final RewritePiece piece;
    private final Set<Integer> targets;
    private final Supplier<String> runNames;
    private final BooleanSupplier cancelled;
    private final CellReader cell = new CellReader();

    /** @param runNames gives names that nobody else uses */
    StateRepartitioner(
            Ports ports,
            Settings settings,
            Partitioner partitioner,
            RewritePiece piece,
            Supplier<String> runNames,
            BooleanSupplier cancelled) {
        this.ports = ports;
        this.settings = settings;
        this.partitioner = partitioner;
        this.piece = piece;
        this.targets = new HashSet<>(piece.targets());
        this.runNames = runNames;
        this.cancelled = cancelled;
    }

    /** Returns the layers of each target, which are in the store. It leaves nothing on the disk. */
    List<RewritePiece.Layers> rewrite() throws IOException {
        SstFiles files = new SstFiles(OneFile.EMPTY, ports.store(), settings.blockBytes(), 0);
        int bufferBytes = (int) Math.min(BUFFER_BYTES, settings.snapshotJournalBytes());
        try (SstSorter sorter = new SstSorter(
                ports.disk(), ports.store(), settings.blockBytes(), bufferBytes, piece.slice(), runNames)) {
            for (RewritePiece.Layers source : piece.sources()) {
                MergedScan.run(files, source.views(), (family, group) -> gather(group, family, sorter));
            }
            List<RewritePiece.Layers> all = new ArrayList<>();
            for (int partition : piece.targets()) {
                all.add(new RewritePiece.Layers(partition, sorter.upload(partition)));
            }
            return all;
        }
    }

    /** A timer lies under its grain's made-up key, which is the same in every partition, and goes where its own key goes. */
    private void gather(Groups group, ColumnFamily family, SstSorter sorter) throws IOException {
        if (cancelled.getAsBoolean()) {
            throw new IOException("the rewrite is over");
        }
        byte[] key = Arrays.copyOfRange(group.array(), group.keyStart(), group.keyStart() + group.keyLength());
        if (!Arrays.equals(key, KeyGroups.keyOf(KeyGroups.of(group.hash())))) {
            int home = homeOf(key);
            if (targets.contains(home)) {
                sorter.add(home, family, key, group.array(), group.cellsStart(), group.cellsLength());
            }
            return;
        }
        Map<Integer, CellWriter> shares = new TreeMap<>();
        for (cell.reset(group); cell.next(); ) {
            byte[] name = cell.copyName();
            byte[] owner = KeyedTimer.isTimer(name) ? KeyedTimer.named(name).key() : key;
            shares.computeIfAbsent(homeOf(owner), _ -> new CellWriter()).add(cell);
        }
        shares.keySet().retainAll(targets);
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

    private int homeOf(byte[] key) throws IOException {
        int home = Keys.partition(partitioner, key, 0, key.length, piece.partitions());
        if ((home - piece.targets().getFirst()) % piece.modulus() != 0) {
            // No other piece would find it.
            throw new IOException("stage " + piece.stage() + " was saved with a key in a partition that its partitioner"
                    + " does not give. Start it with the partitioner that the saved job had");
        }
        return home;
    }
}
