package dev.tidewater.engine.worker.commit;

import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.storage.checkpoint.RecoveryPoint;

/**
 * A term's recovery point, and when to help it on. It passes a commit only once that commit's outputs are published, so one
 * blocked record would hold it, and the trimming of the journal, for as long as the block lasts. A commit that
 * <b>carries</b> all the unpublished outputs again frees it.
 */
final class RecoveryPoints {
    /** What one append has room for, besides a restatement. */
    static final int MAX_CARRIED_BYTES = Log.MAX_APPEND_BYTES - (2 << 20);

    private static final int COMMITS_BETWEEN_CARRIES = 16;

    /** So that carrying adds at most an eighth to a busy journal. */
    private static final int BACKLOGS_BETWEEN_CARRIES = 8;

    /** After snapshot-age less will do, or a failover would read nine backlogs however long ago they were written. */
    private static final int BACKLOGS_BEHIND_AN_OLD_POINT = 2;

    private final Loop loop;
    private final Settings settings;
    private RecoveryPoint current;
    private long movedNanos;
    private long bytesSinceMove;

    RecoveryPoints(Loop loop, Settings settings, RecoveryPoint first) {
        this.loop = loop;
        this.settings = settings;
        this.current = first;
        this.movedNanos = loop.nanos();
    }

    RecoveryPoint current() {
        return current;
    }

    void onSealed(int bytes) {
        bytesSinceMove += bytes;
    }

    void advanceTo(RecoveryPoint point) {
        if (point.commit() > current.commit()) {
            current = point;
            movedNanos = loop.nanos();
            bytesSinceMove = 0;
        }
    }

    boolean isCarryDue(long backlogBytes) {
        long ageNanos = loop.nanos() - movedNanos;
        long enoughBytes = ageNanos > settings.snapshotAge().toNanos()
                ? Math.max(settings.commitBytes(), BACKLOGS_BEHIND_AN_OLD_POINT * backlogBytes)
                : Math.max(
                        (long) COMMITS_BETWEEN_CARRIES * settings.commitBytes(),
                        BACKLOGS_BETWEEN_CARRIES * backlogBytes);
        return bytesSinceMove > enoughBytes
                && ageNanos > 2 * settings.failureTimeout().toNanos();
    }
}
