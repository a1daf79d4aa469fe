package dev.tidewater.engine.worker.input;

import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** What one range knows of the age of its unread records: whatever lies past an end that a read saw was appended after that read. */
final class AppendTimes {
    /** So that the checkpoints of an idle range seldom change. */
    private static final long STEP_MILLIS = Duration.ofSeconds(10).toMillis();

    private record End(long offset, long seenMillis) {}

    private final Checkpoint start;
    private long passedMillis;
    private @Nullable End ahead;

    AppendTimes(Checkpoint start) {
        this.start = start;
        this.passedMillis = start.source().unreadSinceMillis();
    }

    /** A range that has taken no row from the log can miss only the deletions of those that it takes from now on. */
    void beginIfNew(long backlogEnd, long nowMillis) {
        if (passedMillis == 0
                && start.offset() <= backlogEnd
                && start.source().readEnds().isEmpty()
                && start.source().leads().isEmpty()) {
            passedMillis = nowMillis;
        }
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
