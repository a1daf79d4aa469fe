package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.api.UnknownSchemaException;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.worker.broadcast.PartitionChanges.Cut;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the versions of a table again that its {@link TableHistory} has dropped. It does so into a second copy, which reads the topic from
 * its start and then goes no faster than the ranges that use it.
 *
 * <p>That copy moves only forwards, at the pace of the slowest range that it still can serve. A range that it has passed waits until no other
 * uses it, and it then begins again. It is freed once nobody needs it. These timings decide how long a call waits, and never what it sees.
 */
final class DroppedVersions<K, V> {
    private static final Duration REVIEW_INTERVAL = Duration.ofMillis(250);
    private static final int IDLE_REVIEWS_TO_BEGIN_AGAIN = 4;
    private static final int IDLE_REVIEWS_TO_FREE = 240;
    private static final long BRIEF_WAIT_NANOS = Duration.ofSeconds(5).toNanos();

    /**
     * A version that a call needs.
     *
     * @param offsets where it ends in each partition
     * @param latest where the table's changes ended at the time of the call
     * @param recorded by the call's range
     */
    record Wanted(List<Long> offsets, List<Long> latest, BroadcastPast.Table recorded) {
        private long rank() {
            return offsets.stream().mapToLong(Long::longValue).sum();
        }

        private Wanted earlierOf(@Nullable Wanted other) {
            return other == null || rank() <= other.rank() ? this : other;
        }
    }

    /** @param version in the terms of that history */
    record Found<K, V>(TableHistory<K, V> history, List<Cut> version) {}

    private final TableReader.Owner<K, V> first;
    private final Function<TableReader.Owner<K, V>, List<TableReader<K, V>>> newReaders;
    private final RevivedRows revived;
    private final Loop loop;
    private final Runnable wake;
    private @Nullable Copy copy;

    /** The earliest versions that were wanted since the last review: of those that the copy can serve, and of the others. */
    private @Nullable Wanted ahead;

    private @Nullable Wanted passed;
    private boolean isReviewing;
    private int idleReviews;
    private boolean isAwaited;
    private long awaitedReviews;

    /** The table did not fit in memory on the way to a version of this rank. */
    private long tooLargeRank = Long.MAX_VALUE;

    /** @param first the load that follows the topic. This lasts only as long as that */
    DroppedVersions(
            TableReader.Owner<K, V> first,
            Function<TableReader.Owner<K, V>, List<TableReader<K, V>>> newReaders,
            RevivedRows revived,
            Loop loop,
            Runnable wake) {
        this.first = first;
        this.newReaders = newReaders;
        this.revived = revived;
        this.loop = loop;
        this.wake = wake;
    }

    boolean canRead(Wanted wanted) {
        return wanted.rank() < tooLargeRank;
    }

    /** Empty unless it has that version now. */
    Optional<Found<K, V>> find(Wanted wanted) {
        Copy present = copy;
        if (present == null || !present.has(wanted)) {
            return Optional.empty();
        }
        ahead = wanted.earlierOf(ahead);
        return Optional.of(new Found<>(present.history, present.history.versionAt(wanted.offsets, wanted.recorded)));
    }

    /** Returns whether the wait for a version is over. Until then a range must keep asking. */
    boolean await(Wanted wanted) {
        if (!first.isCurrent() || !canRead(wanted) || find(wanted).isPresent()) {
            return true;
        }
        isAwaited = true;
        if (!isReviewing) {
            isReviewing = true;
            loop.schedule(REVIEW_INTERVAL, this::review);
            beginFor(wanted);
        }
        if (copy == null || copy.history.hasDropped(wanted.offsets)) {
            passed = wanted.earlierOf(passed);
        } else {
            ahead = wanted.earlierOf(ahead);
            copy.target = wanted.earlierOf(copy.target);
        }
        return false;
    }

    /** Whether some range has been waiting at every review for a while. */
    boolean keepsRangesWaiting() {
        return awaitedReviews * REVIEW_INTERVAL.toNanos() >= BRIEF_WAIT_NANOS;
    }

    private void review() {
        idleReviews = ahead == null ? idleReviews + 1 : 0;
        if (ahead != null && copy != null) {
            copy.moveOnTo(ahead);
        } else if (passed != null && idleReviews >= IDLE_REVIEWS_TO_BEGIN_AGAIN) {
            beginFor(passed);
        }
        awaitedReviews = isAwaited ? awaitedReviews + 1 : 0;
        if (isAwaited) {
            // So that each range that waits asks again before the next review.
            wake.run();
        }
        isAwaited = false;
        ahead = null;
        passed = null;
        isReviewing = first.isCurrent() && idleReviews < IDLE_REVIEWS_TO_FREE;
        if (isReviewing) {
            loop.schedule(REVIEW_INTERVAL, this::review);
        } else {
            copy = null;
        }
    }

    private void beginFor(Wanted wanted) {
        idleReviews = 0;
        copy = new Copy(wanted);
        copy.readers.forEach(TableReader::read);
    }

    private final class Copy implements TableReader.Owner<K, V> {
        private final List<TableReader<K, V>> readers;
        private final TableHistory<K, V> history;

        /** It reads at least this far, and drops nothing beyond. */
        private Wanted target;

        Copy(Wanted target) {
            this.target = target;
            this.readers = newReaders.apply(this);
            this.history = TableHistory.partial(new RowIndex<>(readers.size(), TableCopy.MAX_HELD_BYTES));
            history.growTo(readers.size());
        }

        boolean has(Wanted wanted) {
            return !history.hasDropped(wanted.offsets)
                    && IntStream.range(0, readers.size()).allMatch(i -> hasReached(wanted, i));
        }

        /** A gap between a version's last change and the next may have had changes of its time, so it must have seen that too. */
        private boolean hasReached(Wanted wanted, int partition) {
            return history.endOf(partition) > wanted.offsets.get(partition)
                    || readers.get(partition).offset() >= wanted.latest.get(partition);
        }

        void moveOnTo(Wanted next) {
            target = next;
            if (isAwaited) {
                history.dropBefore(target.offsets, TableHistory.MAX_BYTES / 2);
            }
            readers.forEach(TableReader::resume);
        }

        @Override
        public boolean isCurrent() {
            return equals(copy) && first.isCurrent();
        }

        @Override
        public boolean wantsMoreOf(int partition) {
            return !hasReached(target, partition) || history.bytes() < TableHistory.MAX_BYTES;
        }

        @Override
        public Optional<UnknownSchemaException> pendingSchemaOf(Row<K, V> row) {
            return first.pendingSchemaOf(row);
        }

        @Override
        public void onRow(Row<K, V> row) {
            RowIndex<K, V> index = history.index();
            Row<K, V> change = revived.include(row) ? row.lostTombstone() : row;
            history.add(change, Long.MAX_VALUE / 2);
            boolean fits = index.apply(row, false) == RowIndex.Intake.TAKEN
                    && (!revived.include(row) || index.apply(change, false) == RowIndex.Intake.TAKEN)
                    && index.takesEveryKey();
            if (!fits) {
                tooLargeRank = Math.min(tooLargeRank, target.rank());
                reload();
            }
        }

        @Override
        public void onGap(int partition, long untilOffset) {
            history.onGap(partition, untilOffset);
        }

        @Override
        public void onRead() {
            history.recall(target.recorded);
            if (!has(target)) {
                history.dropBefore(target.offsets, TableHistory.MAX_BYTES);
            }
            if (isAwaited) {
                wake.run();
            }
        }

        /** The next review begins another, if that is still wanted. */
        @Override
        public void reload() {
            copy = null;
        }

        @Override
        public void giveUp(String why) {
            first.giveUp(why);
        }
    }
}
