package dev.tidewater.engine.port;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The clock of one broker that takes outputs. That clock alone judges when a batch has grown too old, so no stamp may be ahead of it,
 * however many other clocks agree with the stamp.
 *
 * <p>A reading is carried forward by the monotonic clock, which can lose time but not gain it. So it vouches only for evidence that came
 * after it. Going backwards, a machine that had been frozen in between would take the lost time for a right stamp.
 */
public final class LeaderClock {
    /** The brokers' time is known to within a second, and so is this one's. */
    private static final long ALLOWED_LEAD_MILLIS = 2 * BrokerClock.TOLERANCE_MILLIS;

    private static final long USUAL_AGE_NANOS = Duration.ofHours(1).toNanos();

    /** While stamps are lowered, results bear the times that the reading gives. */
    private static final long DISPUTED_AGE_NANOS = Duration.ofMinutes(1).toNanos();

    /** The broker's time had reached this by a moment. */
    private record Reading(long millis, Moment at) {
        boolean precedes(long nanos) {
            return nanos - at.nanos() >= 0;
        }
    }

    private @Nullable Reading latest;

    /** For the batches whose evidence is older than the latest reading. */
    private @Nullable Reading previous;

    private boolean disputed;

    public void onReading(long millis, Moment answered) {
        previous = latest;
        latest = new Reading(millis, answered);
        disputed = false;
    }

    public boolean needsReading(Moment now) {
        return latest == null || now.nanos() - latest.at().nanos() > (disputed ? DISPUTED_AGE_NANOS : USUAL_AGE_NANOS);
    }

    /** The stamp that a batch may bear. It is empty if the batch needs new evidence, from after a reading. */
    public OptionalLong limit(long stampMillis, long evidenceNanos, Moment now) {
        Reading reading = latest != null && latest.precedes(evidenceNanos) ? latest : previous;
        if (reading == null || !reading.precedes(evidenceNanos)) {
            return OptionalLong.empty();
        }
        long leadersMillis = reading.millis()
                + TimeUnit.NANOSECONDS.toMillis(evidenceNanos - reading.at().nanos());
        if (stampMillis - leadersMillis <= ALLOWED_LEAD_MILLIS) {
            return OptionalLong.of(stampMillis);
        }
        if (now.clockJumpedSince(reading.at())) {
            // The machine may have been suspended, and then it is the reading that is behind.
            previous = null;
            latest = reading.equals(latest) ? null : latest;
            return OptionalLong.empty();
        }
        disputed = true;
        return OptionalLong.of(leadersMillis);
    }

    /** If the stamp had been lowered, the reading may have fallen behind. */
    public void onStampRefused() {
        if (disputed) {
            previous = null;
            latest = null;
        }
    }
}
