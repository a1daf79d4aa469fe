package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.engine.storage.checkpoint.BroadcastPast.Prefix;
import dev.tidewater.engine.worker.broadcast.ChangeTime.Reading;
import dev.tidewater.engine.worker.broadcast.Row.Identity;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The latest records of one partition of a broadcast table, each with the one that it replaced. With the present rows, they give the
 * partition as it was before any recent offset.
 *
 * <p>Compaction removes a key's older records first. So a record that a load finds was its key's row until the next one that it finds.
 * Before a key's first record there may have been another, if the log has gaps.
 */
final class PartitionChanges<K, V> {
    /** About what a change's objects take, apart from its rows. */
    private static final int BYTES_PER_CHANGE = 192;

    /**
     * Where a version of the table ends in this partition.
     *
     * @param isWhole whether every row of that version is known
     */
    record Cut(long offset, boolean isWhole) {}

    private record Place(Identity key, long offset) {}

    /** @param sureUntilMillis after this time the key may have had another record than the replaced one, which compaction has removed */
    private record Change<K, V>(
            Row<K, V> row, @Nullable Row<K, V> replaced, ChangeTime time, long sureUntilMillis, int rowsBefore) {
        Place place() {
            return new Place(row.identity(), row.offset);
        }

        long bytes() {
            return BYTES_PER_CHANGE + (row.isTombstone() ? row.bytes() : 0) + (replaced == null ? 0 : replaced.bytes());
        }
    }

    private final List<Change<K, V>> inOrder = new ArrayList<>();
    private final TreeMap<Place, Change<K, V>> byKey =
            new TreeMap<>(Comparator.comparing(Place::key).thenComparingLong(Place::offset));

    /** Whoever sees a change sees all before it, so each list has only the changes that are earlier than all later ones. */
    private final Map<Reading, List<Change<K, V>>> byTime = new EnumMap<>(Reading.class);

    private ChangeTime lastTime = ChangeTime.LONG_AGO;
    private long start;
    private long end;
    private int rows;
    private long bytes;
    private long droppedTombstoneMillis;

    /** No change from here on is unsure of what it replaced. */
    private long unsureEnd;

    /** It had every row at this offset, and what lies beyond reached Kafka after this time. */
    private long confirmedEnd;

    private long confirmedMillis;
    private long gapEnd;
    private boolean endsWithTombstone;

    PartitionChanges() {
        Stream.of(Reading.values()).forEach(reading -> byTime.put(reading, new ArrayList<>()));
    }

    void onGap(long untilOffset) {
        // A partition is read again when its topic grows.
        gapEnd = untilOffset > end ? untilOffset : gapEnd;
    }

    void onConfirmed(long offset, long askedMillis) {
        confirmedEnd = offset;
        confirmedMillis = askedMillis;
    }

    /** @param present the key's record in the index, which forgets tombstones */
    void add(Row<K, V> row, Optional<Row<K, V>> present, long readMillis) {
        Row<K, V> replaced = present.or(() -> ofKey(
                                row.identity(), byKey.lowerEntry(new Place(row.identity(), row.offset)))
                        .map(Change::row))
                .orElse(null);
        boolean isUnsure = gapEnd > confirmedEnd && (replaced == null || replaced.offset < confirmedEnd);
        lastTime = lastTime.next(row.timestampMillis, confirmedMillis, readMillis);
        Change<K, V> change = new Change<>(row, replaced, lastTime, isUnsure ? confirmedMillis : Long.MAX_VALUE, rows);
        inOrder.add(change);
        byKey.put(change.place(), change);
        byTime.forEach((reading, steps) -> {
            while (!steps.isEmpty() && steps.getLast().time.millis(reading) >= lastTime.millis(reading)) {
                steps.removeLast();
            }
            steps.add(change);
        });
        rows += countOf(row) - countOf(replaced);
        endsWithTombstone = row.isTombstone() || (endsWithTombstone && countOf(replaced) > 0);
        bytes += change.bytes();
        end = row.offset + 1;
        unsureEnd = isUnsure ? end : unsureEnd;
    }

    long bytes() {
        return bytes;
    }

    /** Changes of rows that were there already do not count. */
    boolean endsWithTombstone() {
        return endsWithTombstone;
    }

    long latestMillis() {
        return lastTime.latestMillis();
    }

    /** Drops so many that it is seldom needed. */
    void dropOldest() {
        drop(Math.ceilDiv(inOrder.size(), 8));
    }

    /** For a load in several passes, in which the index did not have what each record replaced. */
    void beginAgain(int presentRows) {
        drop(inOrder.size());
        rows = presentRows;
    }

    Cut latest() {
        return new Cut(end, true);
    }

    /**
     * @param recorded what the range knows of the partition from its earlier calls and owners
     * @param isPastRecorded whether that is of an earlier time
     */
    Cut cutAt(long millis, Reading reading, Prefix recorded, boolean isPastRecorded) {
        List<Change<K, V>> steps = Objects.requireNonNull(byTime.get(reading));
        int seen = countWhile(steps, change -> change.time.millis(reading) <= millis);
        long offset =
                Math.max(seen == 0 ? 0 : steps.get(seen - 1).row.offset + 1, isPastRecorded ? recorded.offset() : 0);
        return new Cut(
                offset,
                offset >= start && (offset >= unsureEnd || (offset >= recorded.offset() && hasAllFrom(recorded))));
    }

    Prefix prefixAt(Cut cut) {
        return new Prefix(Math.min(cut.offset, end), cut.isWhole ? rowsBefore(cut.offset) : -1);
    }

    boolean hasChangedSince(Cut cut) {
        return cut.offset < end;
    }

    Stream<Identity> keys() {
        return Stream.iterate(
                        byKey.isEmpty() ? null : byKey.firstKey(),
                        Objects::nonNull,
                        place -> byKey.higherKey(new Place(place.key, Long.MAX_VALUE)))
                .map(Place::key);
    }

    /**
     * A key's last record before a cut.
     *
     * @param millis the time that the cut is for
     * @param onLost is run if the answer may be wrong
     */
    Optional<Row<K, V>> find(Identity key, Optional<Row<K, V>> present, Cut cut, long millis, Runnable onLost) {
        Optional<Change<K, V>> next = ofKey(key, byKey.ceilingEntry(new Place(key, cut.offset)));
        Optional<Row<K, V>> row = next.isPresent() ? Optional.ofNullable(next.get().replaced) : present;
        boolean mayBeDropped =
                cut.offset < start && row.map(it -> it.timestampMillis).orElse(droppedTombstoneMillis) > millis;
        if (mayBeDropped || (!cut.isWhole && next.isPresent() && next.get().sureUntilMillis < millis)) {
            onLost.run();
        }
        return row;
    }

    /** Whether a key that it knows nothing of may have had a row at a cut. */
    boolean mayLackKeysAt(Cut cut, long millis) {
        return cut.offset < start && droppedTombstoneMillis > millis;
    }

    private boolean hasAllFrom(Prefix recorded) {
        return recorded.offset() >= Math.max(start, gapEnd) && rowsBefore(recorded.offset()) == recorded.rows();
    }

    private int rowsBefore(long offset) {
        int before = countWhile(inOrder, change -> change.row.offset < offset);
        return before == inOrder.size() ? rows : inOrder.get(before).rowsBefore;
    }

    private void drop(int count) {
        List<Change<K, V>> dropped = inOrder.subList(0, count);
        for (Change<K, V> change : dropped) {
            byKey.remove(change.place());
            bytes -= change.bytes();
            start = change.row.offset + 1;
            if (change.row.isTombstone()) {
                droppedTombstoneMillis = Math.max(droppedTombstoneMillis, change.time.stampedMillis());
            }
        }
        dropped.clear();
        byTime.values().forEach(steps -> steps.removeIf(change -> change.row.offset < start - 1));
    }

    private Optional<Change<K, V>> ofKey(Identity key, Map.@Nullable Entry<Place, Change<K, V>> entry) {
        return entry != null && entry.getKey().key.equals(key) ? Optional.of(entry.getValue()) : Optional.empty();
    }

    /** Those that pass the test must come first. */
    private int countWhile(List<Change<K, V>> changes, Predicate<Change<K, V>> test) {
        int low = 0;
        int high = changes.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (test.test(changes.get(middle))) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private static int countOf(@Nullable Row<?, ?> row) {
        return row == null || row.isTombstone() ? 0 : 1;
    }
}
