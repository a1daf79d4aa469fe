package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast.End;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast.Prefix;
import dev.tidewater.engine.storage.checkpoint.TableCut;
import dev.tidewater.engine.worker.broadcast.ChangeTime.Reading;
import dev.tidewater.engine.worker.broadcast.PartitionChanges.Cut;
import dev.tidewater.engine.worker.broadcast.Row.Identity;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The recent <em>versions</em> of a {@link RowIndex}. A version is a prefix of each of the topic's partitions. */
final class TableHistory<K, V> {
    static final long MAX_BYTES = 32 << 20;

    /** Of how many dropped changes it keeps the times, at 16 bytes each. Those within one millisecond count as one. */
    private static final int MAX_TIMES = 1 << 20;

    /** The same for the readings that only an operator's answer or a low feature level needs. */
    private static final int MAX_OTHER_TIMES = 1 << 16;

    private static final int MAX_EARLIER_ENDS = 3;
    private static final Prefix NOTHING = new Prefix(0, 0, 0);

    private final RowIndex<K, V> index;
    private final List<PartitionChanges<K, V>> partitions = new ArrayList<>();
    private final Listings<K, V> listings;
    private final boolean isPartial;
    private boolean hasTakenPasses;

    TableHistory(RowIndex<K, V> index) {
        this(index, false);
    }

    /** One that stops short of the topic's end, and so knows less of what compaction has taken. It drops changes only in {@link #dropBefore}. */
    static <K, V> TableHistory<K, V> partial(RowIndex<K, V> index) {
        return new TableHistory<>(index, true);
    }

    private TableHistory(RowIndex<K, V> index, boolean isPartial) {
        this.isPartial = isPartial;
        this.index = index;
        this.listings = new Listings<>(index, partitions);
    }

    RowIndex<K, V> index() {
        return index;
    }

    void growTo(int count) {
        while (partitions.size() < count) {
            partitions.add(new PartitionChanges<>(isPartial));
            listings.clear();
        }
    }

    /** Comes before the index takes the record. */
    void add(Row<K, V> row, long readMillis) {
        partitions.get(row.partition).add(row, index.findIn(row.partition, row.identity()), readMillis);
        makeRoom();
    }

    /** Takes a record that it has had before. */
    void addAgain(Row<K, V> row) {
        if (hasTakenPasses) {
            partitions.get(row.partition).onRepeat(row);
            makeRoom();
        }
    }

    private void makeRoom() {
        while (!isPartial && bytes() > MAX_BYTES) {
            PartitionChanges<K, V> largest =
                    Collections.max(partitions, Comparator.comparingLong(PartitionChanges::bytes));
            largest.dropOldest();
            onDropped(largest);
        }
    }

    /** Drops changes that lie before these offsets, until there are none or the rest take no more than so many bytes. */
    void dropBefore(List<Long> offsets, long mostBytes) {
        long before = Long.MAX_VALUE;
        while (bytes() > mostBytes && bytes() < before) {
            before = bytes();
            for (int i = 0; i < partitions.size(); i++) {
                partitions.get(i).dropOldestBefore(offsets.get(i));
                onDropped(partitions.get(i));
            }
        }
    }

    private void onDropped(PartitionChanges<K, V> partition) {
        listings.clear();
        for (Reading reading : Reading.values()) {
            int most = reading == Reading.EARLIEST ? MAX_TIMES : MAX_OTHER_TIMES;
            partition.keepTimes(reading, isPartial ? 0 : most / partitions.size());
        }
    }

    long bytes() {
        return partitions.stream().mapToLong(PartitionChanges::bytes).sum();
    }

    /** Whether it has dropped a change that a version lacks. */
    boolean hasDropped(List<Long> offsets) {
        return IntStream.range(0, offsets.size())
                .anyMatch(i -> partitions.get(i).hasDropped(offsets.get(i)));
    }

    /** If not, the version that it gives for that time may be too early. It has dropped that one, and so still finds no wrong row in it. */
    boolean knowsVersionAt(long millis, Reading reading) {
        return partitions.stream().allMatch(partition -> partition.knowsCutAt(millis, reading));
    }

    void onGap(int partition, long untilOffset) {
        if (hasTakenPasses) {
            partitions.get(partition).onGapInLaterPass(untilOffset);
        } else {
            partitions.get(partition).onGap(untilOffset);
        }
    }

    void onAnotherPass() {
        hasTakenPasses = true;
    }

    /** Says that the index is whole at these offsets, which are at or beyond the ends that were asked for at a time. */
    void onConfirmed(long[] offsets, long askedMillis) {
        if (hasTakenPasses
                && index.lingering()
                        .rows()
                        .anyMatch(row -> index.find(row.identity()).isEmpty())) {
            // The index has forgotten a row that another partition deleted, and no change has it either.
            partitions.forEach(PartitionChanges::dropAll);
        }
        IntStream.range(0, offsets.length).forEach(i -> {
            if (hasTakenPasses) {
                partitions.get(i).endPasses(index.rowsIn(i));
            }
            partitions.get(i).onConfirmed(offsets[i], askedMillis);
        });
        hasTakenPasses = false;
    }

    /** Every change so far had been made by this time. */
    long latestMillis() {
        long latest = 0;
        for (PartitionChanges<K, V> partition : partitions) {
            latest = Math.max(latest, partition.latestMillis());
        }
        return latest;
    }

    boolean endsWithTombstone() {
        return partitions.stream().anyMatch(PartitionChanges::endsWithTombstone);
    }

    /** How many tombstones have deleted nothing. */
    long idleTombstones() {
        return partitions.stream().mapToLong(PartitionChanges::idleTombstones).sum();
    }

    /** @param isPresent whether the time is now, so that every change counts */
    BroadcastPast.Table recordAt(String topic, TopicId id, long millis, boolean isPresent) {
        List<Prefix> prefixes = partitions.stream()
                .map(each ->
                        each.prefixAt(isPresent ? each.latest() : each.cutAt(millis, Reading.EARLIEST, NOTHING, false)))
                .toList();
        return new BroadcastPast.Table(topic, id, millis, prefixes, RevivedRows.toRecord(index), 0, List.of(end()), 0);
    }

    /**
     * With the version of a later time, if that is another and is whole.
     *
     * @param keepsLastEnd whether the present end follows the last one that is recorded, instead of replacing it
     */
    BroadcastPast.Table advance(BroadcastPast.Table recorded, long millis, boolean keepsLastEnd) {
        Optional<List<Prefix>> later = prefixesOf(versionAt(millis, Reading.LATEST, recorded))
                .filter(prefixes -> millis >= recorded.atMillis() && !prefixes.equals(recorded.prefixes()));
        return new BroadcastPast.Table(
                recorded.topic(),
                recorded.topicId(),
                later.isPresent() ? millis : recorded.atMillis(),
                later.orElse(recorded.prefixes()),
                RevivedRows.toRecord(index),
                0,
                endsAfter(recorded.ends(), keepsLastEnd),
                recorded.sinceMillis());
    }

    private List<End> endsAfter(List<End> recorded, boolean keepsLast) {
        int kept = Math.max(0, recorded.size() - (keepsLast ? 0 : 1));
        List<End> earlier = recorded.stream().limit(kept).distinct().toList();
        return Stream.concat(earlier.stream().skip(Math.max(0, earlier.size() - MAX_EARLIER_ENDS)), Stream.of(end()))
                .toList();
    }

    private End end() {
        return new End(
                partitions.stream().map(each -> each.prefixAt(each.latest())).toList());
    }

    List<Cut> versionAt(long millis, Reading reading, BroadcastPast.Table recorded) {
        List<Cut> cuts = new ArrayList<>(partitions.size());
        for (int i = 0; i < partitions.size(); i++) {
            cuts.add(partitions.get(i).cutAt(millis, reading, recall(i, recorded), millis >= recorded.atMillis()));
        }
        return cuts;
    }

    /** @param stamped where timestamps alone would have cut it, if they had a say */
    List<Cut> versionAt(TableCut.Table ends, Optional<TableCut.Table> stamped, BroadcastPast.Table recorded) {
        List<Cut> cuts = new ArrayList<>(partitions.size());
        for (int i = 0; i < partitions.size(); i++) {
            boolean isRecorded = stamped.isEmpty() || stamped.get().endOf(i) != ends.endOf(i);
            cuts.add(partitions.get(i).cutAtOffset(ends.endOf(i), recall(i, recorded), isRecorded));
        }
        return cuts;
    }

    List<Cut> versionAt(List<Long> offsets, BroadcastPast.Table recorded) {
        return versionAt(new TableCut.Table(recorded.topic(), recorded.topicId(), offsets), Optional.empty(), recorded);
    }

    /** Where each partition ended at a time of day. A change whose time is in doubt counts. */
    List<Long> endsAt(long millis, Optional<BroadcastPast.Table> recorded) {
        return recorded.map(known -> versionAt(millis, Reading.EARLIEST, known).stream())
                .orElseGet(() -> partitions.stream().map(each -> each.cutAt(millis, Reading.EARLIEST, NOTHING, false)))
                .map(Cut::offset)
                .toList();
    }

    /** Just after the last change of each partition. */
    List<Long> ends() {
        return partitions.stream().map(each -> each.latest().offset()).toList();
    }

    long endOf(int partition) {
        return partitions.get(partition).latest().offset();
    }

    boolean hasChangedSince(TableCut.Table ends) {
        for (int i = 0; i < partitions.size(); i++) {
            if (partitions.get(i).latest().offset() > ends.endOf(i)) {
                return true;
            }
        }
        return false;
    }

    /** As {@link #latestMillis}, for the changes before some ends. */
    long latestMillisBefore(TableCut.Table ends) {
        long latest = 0;
        for (int i = 0; i < partitions.size(); i++) {
            latest = Math.max(latest, partitions.get(i).millisBefore(ends.endOf(i)));
        }
        return latest;
    }

    /** A count can be checked only while the changes around it are kept. */
    void recall(BroadcastPast.Table recorded) {
        for (int i = 0; i < partitions.size(); i++) {
            var _ = recall(i, recorded);
        }
    }

    /** Tells a partition of the counts that a range has recorded, and returns that of the range's own version. */
    private Prefix recall(int partition, BroadcastPast.Table recorded) {
        Prefix prefix = prefixOf(partition, recorded.prefixes());
        partitions.get(partition).onRecorded(prefix);
        for (End end : recorded.ends()) {
            partitions.get(partition).onRecorded(prefixOf(partition, end.prefixes()));
        }
        return prefix;
    }

    private static Prefix prefixOf(int partition, List<Prefix> prefixes) {
        return partition < prefixes.size() ? prefixes.get(partition) : NOTHING;
    }

    /** Empty unless the version is whole. */
    private Optional<List<Prefix>> prefixesOf(List<Cut> version) {
        return Optional.of(version)
                .filter(cuts -> cuts.stream().allMatch(Cut::isWhole))
                .map(cuts -> IntStream.range(0, cuts.size())
                        .mapToObj(i -> partitions.get(i).prefixAt(cuts.get(i)))
                        .toList());
    }

    /** See {@link PartitionChanges#find}. It may be a tombstone. */
    Optional<Row<K, V>> find(Identity key, List<Cut> version, long millis, Runnable onLost) {
        Optional<Row<K, V>> winner = Optional.empty();
        for (int i = 0; i < version.size(); i++) {
            PartitionChanges<K, V> partition = partitions.get(i);
            Optional<Row<K, V>> row = index.findIn(i, key);
            if (isPartial || partition.hasChangedSince(version.get(i))) {
                row = partition.find(key, row, version.get(i), millis, onLost);
            }
            if (winner.isPresent()
                    && row.isPresent()
                    && (standsIn(winner.get(), version, millis) || standsIn(row.get(), version, millis))) {
                onLost.run();
            }
            if (winner.isEmpty()
                    || (row.isPresent() && KeyRecords.BETWEEN_PARTITIONS.compare(row.get(), winner.get()) > 0)) {
                winner = row;
            }
        }
        return winner;
    }

    /** Whether a row only repeats a dropped one, whose timestamp would have decided between partitions. */
    private boolean standsIn(Row<K, V> row, List<Cut> version, long millis) {
        Cut cut = version.get(row.partition);
        return row.offset >= cut.offset() && (cut.isRecorded() || row.timestampMillis > millis);
    }

    /** In key order, and without those whose keys cannot be read. */
    List<Row<K, V>> rows(List<Cut> version, long millis, Runnable onLost) {
        if (IntStream.range(0, version.size())
                .anyMatch(i -> partitions
                        .get(i)
                        .mayLackRowsAt(version.get(i), millis, index.keys().flatMap(key -> key.lastIn(i).stream())))) {
            onLost.run();
        }
        return listings.of(version, key -> find(key, version, millis, onLost));
    }
}
