package dev.tidewater.baselayer;

import dev.tidewater.engine.cell.CellNames;
import dev.tidewater.engine.cell.PageQuery;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.wire.ByteWriter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SstFileWriter;
import org.rocksdb.WriteOptions;

/** RocksDB with a column family for each state: heads in the default one, and slots in another. */
final class Rocks implements BaseLayer {
    private static final int HEADS = 0;
    private static final int SLOTS = 1;

    private final Path directory;
    private final RocksTuning tuning;
    private final RocksCheckpoints checkpoints;
    private final List<ColumnFamilyDescriptor> descriptors;
    private final List<Rows> rows;
    private final List<ColumnFamilyHandle> families = new ArrayList<>();
    private final ReadOptions withinKey = new ReadOptions().setPrefixSameAsStart(true);

    /** Kept until the next write, because making one costs as much as a seek. */
    private final Queue<RocksIterator> idleIterators = new ConcurrentLinkedQueue<>();

    private @Nullable RocksDB opened;

    private Rocks(Path directory, RocksTuning tuning, RocksCheckpoints checkpoints) {
        this.directory = directory;
        this.tuning = tuning;
        this.checkpoints = checkpoints;
        this.descriptors = List.of(
                new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, tuning.heads()),
                new ColumnFamilyDescriptor("slots".getBytes(StandardCharsets.UTF_8), tuning.slots()));
        this.rows = List.of(new CellRows(), tuning.packed ? new PackedRows() : new CellRows());
    }

    static Rocks create(Path directory, RocksTuning tuning, SlowStore store) throws RocksDBException {
        Rocks rocks = new Rocks(directory, tuning, new RocksCheckpoints(store));
        rocks.open();
        return rocks;
    }

    private void open() throws RocksDBException {
        opened = RocksDB.open(tuning.database(), directory.toString(), descriptors, families);
    }

    private RocksDB db() {
        return Objects.requireNonNull(opened, "the database is not open");
    }

    private static int familyOf(byte[] name) {
        return name[0] == Meters.HEAD[0] ? HEADS : SLOTS;
    }

    @Override
    public void snapshot(List<byte[]> sections) throws Exception {
        dropIterators();
        SstFileWriter[] writers = new SstFileWriter[descriptors.size()];
        SortedCells.visit(sections, (prefix, cell) -> {
            int family = familyOf(cell.name());
            if (writers[family] == null) {
                Options options =
                        new Options(tuning.database(), descriptors.get(family).getOptions());
                writers[family] = new SstFileWriter(new EnvOptions(), options);
                writers[family].open(draftOf(family));
            }
            rows.get(family).add(prefix, cell, writers[family]);
        });
        for (int family = 0; family < writers.length; family++) {
            if (writers[family] != null) {
                ingest(family, writers[family]);
            }
        }
        // Compacting first spares RocksDB the upload of a table that is merged at once. Runs are not spared it.
        awaitCompactions();
        checkpoint();
    }

    private void ingest(int family, SstFileWriter writer) throws RocksDBException {
        try (writer;
                IngestExternalFileOptions options = new IngestExternalFileOptions()) {
            rows.get(family).flush(writer);
            writer.finish();
            db().ingestExternalFile(families.get(family), List.of(draftOf(family)), options.setMoveFiles(true));
        }
    }

    private String draftOf(int family) {
        return directory + ".draft" + family;
    }

    /** Pausing waits for the compactions that are scheduled, and going on schedules those that have fallen due. */
    private void awaitCompactions() throws RocksDBException {
        long version;
        do {
            version = db().getAggregatedLongProperty("rocksdb.current-super-version-number");
            db().pauseBackgroundWork();
            db().continueBackgroundWork();
        } while (version != db().getAggregatedLongProperty("rocksdb.current-super-version-number"));
    }

    private void checkpoint() throws IOException, RocksDBException {
        checkpoints.take(db(), Path.of(directory + ".checkpoint"));
    }

    @Override
    public byte[] read(PageQuery query) throws RocksDBException {
        byte[] prefix = SortedCells.prefixOf(Keys.hash(query.key()), query.key(), 0, query.key().length);
        int family = familyOf(query.from());
        if (Arrays.equals(query.until(), CellNames.after(query.from()))) {
            return rows.get(family).get(db(), families.get(family), prefix, query);
        }
        RocksIterator idle = idleIterators.poll();
        RocksIterator iterator = idle != null ? idle : db().newIterator(families.get(SLOTS), withinKey);
        byte[] cells = rows.get(SLOTS).scan(iterator, prefix, query);
        idleIterators.add(iterator);
        return cells;
    }

    @Override
    public void restrict(Slice slice) throws Exception {
        dropIterators();
        try (WriteOptions unlogged = new WriteOptions().setDisableWAL(true)) {
            for (ColumnFamilyHandle family : families) {
                drop(family, 0, slice.from(), unlogged);
                drop(family, slice.until(), Keys.HASH_LIMIT, unlogged);
            }
        }
        // The checkpoint flushes the range deletions. Compacting them away is measured by itself.
        for (ColumnFamilyHandle family : families) {
            db().setOptions(
                            family,
                            MutableColumnFamilyOptions.builder()
                                    .setDisableAutoCompactions(true)
                                    .build());
        }
        checkpoint();
    }

    private void drop(ColumnFamilyHandle family, int from, int until, WriteOptions options) throws RocksDBException {
        if (from < until) {
            byte[] start = new ByteWriter(4).writeInt(from).toArray();
            byte[] end = new ByteWriter(4).writeInt(until).toArray();
            db().deleteFilesInRanges(family, List.of(start, end), false);
            db().deleteRange(family, options, start, end);
        }
    }

    @Override
    public void compactFully() throws Exception {
        dropIterators();
        for (ColumnFamilyHandle family : families) {
            db().compactRange(family);
        }
        checkpoint();
    }

    @Override
    public BaseLayer elsewhere(Path otherDirectory) {
        return new Rocks(otherDirectory, tuning.withEmptyCache(), checkpoints);
    }

    /** A read-only database may leave out column families, so heads need not wait for the slots' tables. */
    @Override
    public void openHeads() throws Exception {
        download(true);
        opened = RocksDB.openReadOnly(tuning.database(), directory.toString(), descriptors.subList(0, 1), families);
    }

    @Override
    public void openAll() throws Exception {
        download(false);
        close();
        open();
    }

    private void download(boolean forHeads) throws Exception {
        checkpoints.download(
                checkpoints.latest().stream()
                        .filter(file -> file.neededForHeads() == forHeads)
                        .toList(),
                directory);
    }

    @Override
    public void land() {}

    private void dropIterators() {
        idleIterators.forEach(RocksIterator::close);
        idleIterators.clear();
    }

    @Override
    public void close() {
        dropIterators();
        families.forEach(ColumnFamilyHandle::close);
        families.clear();
        db().close();
    }
}
