package dev.tidewater.engine.controller.tables;

import dev.tidewater.api.Stage;
import dev.tidewater.engine.keyspace.EarlierCounts;
import dev.tidewater.engine.keyspace.PreloadOffsets;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.TableLoad;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.storage.checkpoint.PendingTombstones;
import dev.tidewater.engine.storage.savepoint.PreloadFile;
import dev.tidewater.engine.storage.savepoint.SstSorter;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.storage.sst.SstFiles;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.wire.ByteWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Turns the records of a grown topic into a {@link PreloadFile} for each partition. It sorts twice: by key, to see all the partitions
 * that a key has been in, and then into the order of the files. It blocks, and is used by one task at a time.
 */
final class TableSorter implements AutoCloseable {
    private static final int BY_KEY = -1;
    private static final int MAX_DOUBTS_NAMED = 5;

    /** A key's cells of the first kind sort before those of the second, so its history is known before its records come. */
    private static final byte[] VERSIONS = CellNames.startOf("l");

    private static final byte[] RECORDS = CellNames.startOf("r");

    /** The rows that may have been deleted or replaced, with the first few of them. */
    record Doubts(long count, List<KeyHistory.Version> examples) {}

    private final Stage<?, ?> stage;
    private final SstSorter sorter;
    private final TopicHistory topic;
    private final boolean guardsTombstones;
    private final InputState input;

    /** By partition: where its last gap ends, and the tombstones that delete rows of its file. */
    private final Map<Integer, Long> cleanedUntil = new HashMap<>();

    private final Map<Integer, PendingTombstones> pending = new HashMap<>();
    private final CellWriter cells = new CellWriter();
    private final CellReader cell = new CellReader();

    /** @param guardsTombstones whether every worker knows of {@link PendingTombstones} */
    TableSorter(Stage<?, ?> stage, TopicHistory topic, SstSorter sorter, InputState input, boolean guardsTombstones) {
        this.guardsTombstones = guardsTombstones;
        this.input = input;
        this.stage = stage;
        this.topic = topic;
        this.sorter = sorter;
    }

    /** It is empty for a record that is rejected wherever it lies. */
    static byte[] keyOf(Records records, int index) {
        int start = records.keyStarts()[index];
        int length = records.keyLengths()[index];
        return length <= 0 || records.isOversized(index)
                ? new byte[0]
                : Arrays.copyOfRange(records.data(), start, start + length);
    }

    /** Must be given each partition's records in order. */
    void add(int partition, Records records) throws IOException {
        records.flaws().stream().filter(Records.Flaw::isRemoval).forEach(gap -> {
            topic.onGap(partition, gap.from());
            cleanedUntil.put(partition, gap.until());
        });
        for (int i = 0; i < records.count(); i++) {
            long offset = records.offsets()[i];
            byte[] key = keyOf(records, i);
            EarlierCounts counts = countsOf(key);
            boolean isRow = key.length > 0 && counts.canExplain(partition);
            cells.clear();
            if (isRow) {
                if (partition != counts.presentPartition()) {
                    topic.onMovedKey(partition, offset, counts);
                }
                ByteWriter version = new ByteWriter(24)
                        .writeVarLong(offset)
                        .writeVarLong(records.timestamps()[i])
                        .writeByte(records.valueLengths()[i] < 0 ? 1 : 0);
                addCell(VERSIONS, partition, offset, version.toArray());
            }
            addCell(RECORDS, partition, offset, PreloadFile.valueOf(records, i));
            sorter.add(BY_KEY, ColumnFamily.ENTRIES, isRow ? key : new byte[0], cells.array(), 0, cells.size());
        }
    }

    private void addCell(byte[] kind, int partition, long offset, byte[] value) {
        byte[] name = ByteBuffer.allocate(kind.length + Integer.BYTES + Long.BYTES)
                .put(kind)
                .putInt(partition)
                .putLong(offset)
                .array();
        cells.add(name, name.length, value, 0, value.length);
    }

    /** Gives each record of the older parts its place, once all records have been added. See {@link KeyHistory#isInDoubt}. */
    Doubts arrange(LongPredicate mayHaveExpired) throws IOException {
        Arranger arranger = new Arranger(mayHaveExpired);
        sorter.drain(BY_KEY, arranger);
        return new Doubts(arranger.doubts, arranger.examples);
    }

    List<TableLoad.Preload> upload() throws IOException {
        List<TableLoad.Preload> preloads = new ArrayList<>();
        for (int partition = 0; partition < topic.partitions(); partition++) {
            Optional<SstFile> file =
                    sorter.upload(partition).stream().map(SstView::run).findAny();
            preloads.add(new TableLoad.Preload(
                    file, topic.olderPartEnd(partition), Optional.ofNullable(pending.get(partition))));
        }
        return preloads;
    }

    @Override
    public void close() throws IOException {
        sorter.close();
    }

    private EarlierCounts countsOf(byte[] key) {
        return new EarlierCounts(stage.partitioner(), key, topic.partitions());
    }

    /** One key's cells may come in several groups, one after another. */
    private final class Arranger implements SstFiles.GroupVisitor {
        private final LongPredicate mayHaveExpired;

        private final List<KeyHistory.Version> examples = new ArrayList<>();
        private @Nullable KeyHistory history;
        private long doubts;

        Arranger(LongPredicate mayHaveExpired) {
            this.mayHaveExpired = mayHaveExpired;
        }

        @Override
        public boolean visit(Groups group) throws IOException {
            EarlierCounts counts =
                    countsOf(Arrays.copyOfRange(group.array(), group.keyStart(), group.keyStart() + group.keyLength()));
            for (cell.reset(group); cell.next(); ) {
                ByteBuffer name = ByteBuffer.wrap(cell.name()).position(VERSIONS.length);
                int partition = name.getInt();
                long offset = name.getLong();
                if (cell.name()[0] == VERSIONS[0]) {
                    ByteReader in = new ByteReader(cell.array(), cell.valueStart(), cell.valueLength());
                    history = history == null || history.isRanked() ? new KeyHistory(topic, counts) : history;
                    history.add(
                            new KeyHistory.Version(partition, in.readVarLong(), in.readVarLong(), in.readByte() == 1));
                } else if (group.keyLength() == 0) {
                    // It stays in its partition, whose range rejects it.
                    place(partition, 0, partition, offset);
                } else {
                    placeRow(counts, partition, offset);
                }
            }
            return true;
        }

        private void placeRow(EarlierCounts counts, int partition, long offset) throws IOException {
            KeyHistory key = rankedHistory();
            if (key.goesOnInKafka() && stage.acceptsCompaction()) {
                KeyHistory.Version newest = key.newest();
                boolean isNeverSeen = stage.needsOnlyLatestRows()
                        && key.firstOffsetInKafka() < input.backlogEndOf(newest.partition());
                if (!guardsTombstones || isNeverSeen || mayExpireAnyTime(newest)) {
                    return;
                }
                if (newest.isTombstone() && offset < topic.olderPartEnd(partition)) {
                    pending.merge(
                            newest.partition(),
                            PendingTombstones.ofUnknownAgeAt(newest.offset()),
                            PendingTombstones::and);
                }
            }
            place(counts.presentPartition(), key.rankOf(partition, offset), partition, offset);
        }

        /** The cleaner has been past such a tombstone, and would have removed its rows if they were in its own partition. */
        private boolean mayExpireAnyTime(KeyHistory.Version version) {
            return version.isTombstone() && version.offset() <= cleanedUntil.getOrDefault(version.partition(), -1L);
        }

        private void place(int file, int rank, int partition, long offset) throws IOException {
            if (offset < topic.olderPartEnd(partition)) {
                PreloadFile.add(sorter, file, PreloadOffsets.of(rank, partition, offset), cell);
            }
        }

        private KeyHistory rankedHistory() {
            KeyHistory key = Objects.requireNonNull(history);
            if (!key.isRanked()) {
                key.rank();
                if (key.isInDoubt(stage.takesTombstones(), mayHaveExpired) && doubts++ < MAX_DOUBTS_NAMED) {
                    examples.add(key.newest());
                }
            }
            return key;
        }
    }
}
