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
 * Before a key's first record there may have been another, if the log has gaps. Kafka compacts by bytes, so the same holds for a gap
 * between two records that write their key in different ways.
 */
final class PartitionChanges<K, V> {
    /** About what a change's objects take, apart from its rows. */
    private static final int BYTES_PER_CHANGE = 192;

    /**
     * Where a version of the table ends in this partition.
     *
     * @param isWhole whether every row of that version is known
     * @param isRecorded whether somebody saw the partition end there. If not, it was found by the timestamps of the changes that are left
     */
    record Cut(long offset, boolean isWhole, boolean isRecorded) {}

    /** A place in the partition, both by its offset and by a time. */
    private record Point(long offset, long millis) {
        static final Point START = new Point(-1, 0);
        static final Point NEVER = new Point(Long.MAX_VALUE, Long.MAX_VALUE);

        static Point sameSince(Row<?, ?> row) {
            return new Point(row.sameSinceOffset, row.sameSinceMillis);
        }

        Point laterOf(Point other) {
            return new Point(Math.max(offset, other.offset), Math.max(millis, other.millis));
        }

        /** Whether a version lacks the change that was made here. */
        boolean isLeftOutOf(Cut cut, long cutMillis) {
            return cut.isRecorded ? offset >= cut.offset : millis > cutMillis;
        }

        /** Whether a version may have changes beyond an end that was confirmed here. */
        boolean isPassedBy(Cut cut, long cutMillis) {
            return (cut.isRecorded && cut.offset != offset) ? cut.offset > offset : millis < cutMillis;
        }
    }

    private record Place(Identity key, long offset) {}

    /**
     * @param sureUntil beyond this end the key may have had another record than the replaced one, which compaction has removed
     * @param gapEnd no record is missing between this offset and its own
     */
    private record Change<K, V>(
            Row<K, V> row,
            @Nullable Row<K, V> replaced,
            ChangeTime time,
            Point sureUntil,
            RowCounter rowsBefore,
            long gapEnd) {
        Change {
            if (replaced != null) {
                replaced.onReplaced();
            }
        }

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

    private final Map<Reading, ChangeTimes> byTime = new EnumMap<>(Reading.class);

    /** Whether it stops short of the partition's end. Any key may then have a later record, for which compaction has removed its earlier ones. */
    private final boolean isPartial;

    private ChangeTime lastTime = ChangeTime.LONG_AGO;
    private long start;
    private long end;
    private RowCounter rows = RowCounter.NONE;
    private long bytes;
    private Point droppedTombstone = Point.START;
    private Optional<Point> latestAtStart = Optional.empty();

    /** No change from here on is unsure of what it replaced. */
    private long unsureEnd;

    /** The lowest offset at which a recorded count has shown that compaction took no row. A gap beyond it makes it void. */
    private long wholeFrom = Long.MAX_VALUE;

    /** It had every row at this offset, and what lies beyond reached Kafka after this time. */
    private long confirmedEnd;

    private long confirmedMillis;

    /** It had followed the partition this far when compaction overtook it. The records before may be gone, with their successors. */
    private long followedEnd;

    private long gapEnd;

    /** The same among the records so far. A read tells of all its gaps before its first record. */
    private long passedGapEnd;

    private boolean endsWithTombstone;
    private long idleTombstones;

    PartitionChanges(boolean isPartial) {
        this.isPartial = isPartial;
        Stream.of(Reading.values()).forEach(reading -> byTime.put(reading, new ChangeTimes()));
    }

    void onGap(long untilOffset) {
        // A partition is read again when its topic grows.
        if (untilOffset > end) {
            followedEnd = confirmedMillis != 0 && gapEnd <= confirmedEnd ? end : followedEnd;
            gapEnd = untilOffset;
        }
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
        passedGapEnd = Math.min(row.offset, gapEnd) > end ? Math.min(row.offset, gapEnd) : passedGapEnd;
        boolean isUnsure = isUnsureOf(replaced, row);
        if (replaced != null && !isUnsure) {
            row.onFollowing(replaced);
        }
        lastTime = lastTime.next(row.timestampMillis, confirmedMillis, readMillis);
        Change<K, V> change = new Change<>(row, replaced, lastTime, sureUntil(isUnsure), rows, passedGapEnd);
        inOrder.add(change);
        byKey.put(change.place(), change);
        byTime.forEach((reading, times) -> times.add(row.offset, lastTime.millis(reading)));
        rows = rows.plus(row).minus(replaced);
        endsWithTombstone = row.isTombstone() || (endsWithTombstone && RowCounter.counts(replaced));
        idleTombstones += row.isTombstone() && !RowCounter.counts(replaced) ? 1 : 0;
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

    long idleTombstones() {
        return idleTombstones;
    }

    long latestMillis() {
        return lastTime.latestMillis();
    }

    /** Drops so many that it is seldom needed. */
    void dropOldest() {
        drop(Math.ceilDiv(inOrder.size(), 8));
    }

    /** The same, but none from an offset on. */
    void dropOldestBefore(long offset) {
        drop(Math.min(countBefore(offset), Math.ceilDiv(inOrder.size(), 8)));
    }

    /** Keeps the times of at most so many of the changes that it has dropped. */
    void keepTimes(Reading reading, int most) {
        timesBy(reading).keepAtMost(most, start - 1);
    }

    boolean hasDropped(long offset) {
        return offset < start;
    }

    boolean knowsCutAt(long millis, Reading reading) {
        return timesBy(reading).knows(millis);
    }

    void dropAll() {
        drop(inOrder.size());
    }

    /** A later pass has come by a record again. The index may have had no room for it when the key's next record came. */
    void onRepeat(Row<K, V> row) {
        ofKey(row.identity(), byKey.higherEntry(new Place(row.identity(), row.offset)))
                .filter(next -> next.replaced == null || next.replaced.offset < row.offset)
                .ifPresent(next ->
                        amend(new Change<>(next.row, row, next.time, Point.NEVER, next.rowsBefore, next.gapEnd)));
    }

    /** Compaction may have taken what a later pass was to find. */
    void onGapInLaterPass(long untilOffset) {
        gapEnd = Math.max(gapEnd, untilOffset);
    }

    /** Only after a load's last pass is it known what each record replaced. */
    void endPasses(RowCounter presentRows) {
        rows = presentRows;
        unsureEnd = 0;
        passedGapEnd = gapEnd;
        RowCounter rowsBefore = presentRows;
        for (Change<K, V> change : List.copyOf(inOrder).reversed()) {
            boolean isUnsure = isUnsureOf(change.replaced, change.row);
            rowsBefore = rowsBefore.minus(change.row).plus(change.replaced);
            amend(new Change<>(change.row, change.replaced, change.time, sureUntil(isUnsure), rowsBefore, gapEnd));
            unsureEnd = Math.max(unsureEnd, isUnsure ? change.row.offset + 1 : 0);
        }
    }

    /** Takes a count of rows that some worker has made. If it finds as many, and no gap beyond, it has every version from there on. */
    void onRecorded(Prefix recorded) {
        if (!hasAllFrom(recorded.offset())
                && recorded.offset() >= gapEnd
                && recorded.offset() <= end
                && hasAllBetween(recorded, recorded.offset())) {
            wholeFrom = recorded.offset();
        }
    }

    Cut latest() {
        return new Cut(end, true, true);
    }

    /**
     * @param recorded what the range knows of the partition from its earlier calls and owners
     * @param isPastRecorded whether that is of an earlier time
     */
    Cut cutAt(long millis, Reading reading, Prefix recorded, boolean isPastRecorded) {
        long offset = Math.max(timesBy(reading).endAt(millis), isPastRecorded ? recorded.offset() : 0);
        return new Cut(offset, isWholeAt(offset, recorded), false);
    }

    /** @param offset may lie beyond the last change, as the marker of a transaction does */
    Cut cutAtOffset(long offset, Prefix recorded, boolean isRecorded) {
        return new Cut(offset, (offset >= end && !isPartial) || isWholeAt(offset, recorded), isRecorded);
    }

    /** A time by which the last change before an offset counts as made, however its timestamp is read. */
    long millisBefore(long offset) {
        int before = offset >= end ? inOrder.size() : countBefore(offset);
        return before == 0 ? 0 : inOrder.get(before - 1).time.latestMillis();
    }

    Prefix prefixAt(Cut cut) {
        long offset = Math.min(cut.offset, end);
        return cut.isWhole ? rowsBefore(offset).before(offset) : new Prefix(offset, -1, 0);
    }

    boolean hasChangedSince(Cut cut) {
        return cut.offset < end;
    }

    Stream<Identity> keys() {
        return keysBetween(0, inOrder.size());
    }

    /** The key of each change between two results of {@link #countBefore}. */
    Stream<Identity> keysBetween(int count, int otherCount) {
        return inOrder.subList(Math.min(count, otherCount), Math.max(count, otherCount)).stream()
                .map(change -> change.row.identity());
    }

    int countBefore(long offset) {
        return countWhile(inOrder, change -> change.row.offset < offset);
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
        boolean mayBeDropped = cut.offset < start
                && row.map(Point::sameSince).orElse(droppedTombstone).isLeftOutOf(cut, millis);
        boolean mayBeCompacted = isPartial
                && !cut.isWhole
                && row.filter(found -> found.offset >= gapEnd).isEmpty();
        if (mayBeDropped
                || mayBeCompacted
                || (!cut.isWhole && next.isPresent() && next.get().sureUntil.isPassedBy(cut, millis))) {
            onLost.run();
        }
        return row;
    }

    /** Whether {@link #find} may be wrong for any key. */
    boolean mayLackRowsAt(Cut cut, long millis, Stream<Row<K, V>> present) {
        if (cut.isWhole) {
            return false;
        }
        if (isPartial || (cut.offset < start && latestAtStart(present).isLeftOutOf(cut, millis))) {
            return true;
        }
        return inOrder.subList(countBefore(Math.min(cut.offset, unsureEnd)), countBefore(unsureEnd)).stream()
                .anyMatch(change -> change.sureUntil.isPassedBy(cut, millis)
                        && (change.replaced == null || change.replaced.offset < Math.max(start, cut.offset)));
    }

    private Point latestAtStart(Stream<Row<K, V>> present) {
        if (latestAtStart.isEmpty()) {
            latestAtStart = Optional.of(
                    Stream.concat(present, inOrder.stream().flatMap(change -> Stream.ofNullable(change.replaced)))
                            .filter(row -> row.offset < start)
                            .map(Point::sameSince)
                            .reduce(droppedTombstone, Point::laterOf));
        }
        return latestAtStart.get();
    }

    private Point sureUntil(boolean isUnsure) {
        return isUnsure ? new Point(confirmedEnd, confirmedMillis) : Point.NEVER;
    }

    private boolean isWholeAt(long offset, Prefix recorded) {
        boolean isSure = isPartial ? gapEnd == 0 : offset >= unsureEnd;
        return offset >= start && (isSure || hasAllFrom(offset) || hasAllBetween(recorded, offset));
    }

    private boolean isUnsureOf(@Nullable Row<K, V> replaced, Row<K, V> row) {
        return gapEnd > confirmedEnd
                && (replaced == null
                        || replaced.offset < Math.max(confirmedEnd, followedEnd)
                        || (replaced.offset < passedGapEnd && !replaced.isCompactedWith(row)));
    }

    private void amend(Change<K, V> change) {
        Change<K, V> before = inOrder.set(countBefore(change.row.offset), change);
        byKey.put(change.place(), change);
        bytes += change.bytes() - before.bytes();
    }

    private boolean hasAllFrom(long offset) {
        return offset >= wholeFrom && wholeFrom >= gapEnd;
    }

    /** A gap beyond the first change that a cut leaves out held only later changes. */
    private boolean hasAllBetween(Prefix recorded, long cutOffset) {
        int before = countBefore(cutOffset);
        long lastGapEnd = before == inOrder.size() ? gapEnd : inOrder.get(before).gapEnd;
        return cutOffset >= recorded.offset()
                && recorded.offset() >= Math.max(start, lastGapEnd)
                && rowsBefore(recorded.offset()).agreesWith(recorded);
    }

    private RowCounter rowsBefore(long offset) {
        int before = countBefore(offset);
        return before == inOrder.size() ? rows : inOrder.get(before).rowsBefore;
    }

    private void drop(int count) {
        List<Change<K, V>> dropped = inOrder.subList(0, count);
        for (Change<K, V> change : dropped) {
            byKey.remove(change.place());
            bytes -= change.bytes();
            start = change.row.offset + 1;
            if (change.row.isTombstone()) {
                droppedTombstone = droppedTombstone.laterOf(new Point(change.row.offset, change.time.stampedMillis()));
            }
        }
        dropped.clear();
        latestAtStart = Optional.empty();
    }

    private ChangeTimes timesBy(Reading reading) {
        return Objects.requireNonNull(byTime.get(reading));
    }

    private Optional<Change<K, V>> ofKey(Identity key, Map.@Nullable Entry<Place, Change<K, V>> entry) {
        return entry != null && entry.getKey().key.equals(key) ? Optional.of(entry.getValue()) : Optional.empty();
    }

    /** Those that pass the test must come first. */
    static <T> int countWhile(List<T> items, Predicate<T> test) {
        int low = 0;
        int high = items.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (test.test(items.get(middle))) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
