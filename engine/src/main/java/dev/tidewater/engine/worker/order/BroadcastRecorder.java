package dev.tidewater.engine.worker.order;

import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.worker.broadcast.RangeLookups;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Puts a range's {@link BroadcastPast} into its commits, and says when that is worth a commit though the range is idle. */
final class BroadcastRecorder {
    private static final long IDLE_PAUSE_NANOS = Duration.ofSeconds(5).toNanos();

    private final @Nullable RangeLookups lookups;
    private long restsUntilNanos = Long.MIN_VALUE;
    private boolean isDue;
    private boolean isStopped;
    private Optional<BroadcastPast> last = Optional.empty();

    BroadcastRecorder(@Nullable RangeLookups lookups) {
        this.lookups = lookups;
    }

    /** Returns {@link #isDue}. */
    boolean tick(Checkpoint sealed, long nowNanos) {
        isDue = (lookups == null || isStopped ? last : lookups.pastOfTables())
                .filter(past -> sealed.broadcastPast()
                        .filter(before -> before.lastSinceMillis() == past.lastSinceMillis())
                        .filter(before ->
                                nowNanos < restsUntilNanos || before.tables().equals(past.tables()))
                        .isEmpty())
                .isPresent();
        return isDue();
    }

    boolean isDue() {
        return isDue && !isStopped;
    }

    /** Comes before the range's input is closed. */
    void stop() {
        last = present();
        isStopped = true;
    }

    Optional<BroadcastPast> seal(long nowNanos) {
        isDue = false;
        restsUntilNanos = nowNanos + IDLE_PAUSE_NANOS;
        return present();
    }

    private Optional<BroadcastPast> present() {
        return lookups == null || isStopped ? last : lookups.past();
    }
}
