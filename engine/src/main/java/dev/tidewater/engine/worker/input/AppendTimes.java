package dev.tidewater.engine.worker.input;

import dev.tidewater.engine.port.Records.Flaw;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.TableLoad;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.PendingTombstones;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What one range knows of the age of its unread records: whatever lies past an end that a read saw was appended after that read. */
final class AppendTimes {
    /** So that the checkpoints of an idle range seldom change. */
    private static final long STEP_MILLIS = Duration.ofSeconds(10).toMillis();

    /** Before every record. Unlike 0, it does not let a later owner go by the time when the job was created. */
    private static final long LONG_AGO_MILLIS = 1;

    private record End(long offset, long seenMillis) {}

    private final Checkpoint start;
    private long passedMillis;
    private long loadEnd;
    private Optional<PendingTombstones> pending;
    private @Nullable End ahead;

    AppendTimes(Checkpoint start) {
        this.start = start;
        this.pending = start.source().pendingTombstones();
        this.loadEnd = start.source().loadEnd();
        this.passedMillis = start.source().unreadSinceMillis();
    }

    /**
     * A range that has taken no row from the log can miss only the deletions of those that it takes from now on, apart from those
     * that are {@linkplain DeletedRows deleted already}. If it may have taken some, it goes by the time when the job was created.
     *
     * @param endOffset where the partition ends now
     */
    void beginIfNew(InputState input, int partition, long endOffset, long nowMillis) {
        long backlogEnd = input.backlogEndOf(partition);
        if (loadEnd == 0 && start.offset() < backlogEnd && start.source().unreadSinceMillis() != 0) {
            // A build that took deleted rows began this load, so a tombstone of any age may matter.
            passedMillis = LONG_AGO_MILLIS;
            loadEnd = backlogEnd;
        }
        if (passedMillis != 0) {
            return;
        }
        boolean isNew = start.offset() <= backlogEnd
                && start.source().readEnds().isEmpty()
                && start.source().leads().isEmpty()
                && input.preloadOf(partition).isEmpty()
                && input.growths().isEmpty();
        passedMillis = isNew
                ? nowMillis
                : input.tableLoad().map(TableLoad::startedMillis).orElse(0L);
        loadEnd = Math.max(backlogEnd, isNew ? endOffset : loadEnd);
        input.preloadOf(partition).flatMap(TableLoad.Preload::pendingTombstones).ifPresent(this::expect);
    }

    /** Says that the range may take rows which these delete. */
    void expect(PendingTombstones tombstones) {
        pending = tombstones.addedTo(pending);
    }

    Optional<PendingTombstones> pendingAt(long position) {
        return PendingTombstones.leftAt(position, pending);
    }

    /** No tombstone that the range needs from a gap can have been removed sooner than its retention after this time. */
    long neededSince(Flaw gap, int servingEpoch, InputState input, int partition) {
        if (pending.isEmpty() || !pending.get().mayBeLostIn(gap.from(), gap.until(), servingEpoch)) {
            return since(gap.from());
        }
        boolean isPastTheBacklog = Math.max(gap.from(), pending.get().from()) >= input.backlogEndOf(partition);
        return input.tableLoad()
                .filter(_ -> isPastTheBacklog)
                .map(TableLoad::startedMillis)
                .orElse(LONG_AGO_MILLIS);
    }

    long loadEnd() {
        return loadEnd;
    }

    void onRead(long endOffset, long askedMillis) {
        if (ahead == null && askedMillis >= passedMillis + STEP_MILLIS) {
            ahead = new End(endOffset, askedMillis);
        }
    }

    /** No record from an unread offset on was appended before this time. It is 0 if nothing is known. */
    long since(long offset) {
        return ahead != null && ahead.offset() <= offset ? ahead.seenMillis() : passedMillis;
    }

    /** The same for the range's position, before which it is never asked about again. */
    long passTo(long position) {
        if (ahead != null && ahead.offset() <= position) {
            passedMillis = ahead.seenMillis();
            ahead = null;
        }
        return passedMillis;
    }
}
