package dev.tidewater.engine.worker.migration;

import java.time.Duration;

/**
 * Finds out whether it helps late events that the copy yields to them. If it does not, misses cost more than there is to give, and
 * only the copy can end them. It then <em>shares</em> with them for a while, before yielding is tried again.
 */
final class YieldTrial {
    private static final long LENGTH_NANOS = Duration.ofSeconds(10).toNanos();

    /** Less than this is chance. */
    private static final long MIN_GAIN_NANOS = Duration.ofMillis(100).toNanos();

    private long elapsedNanos;
    private long firstAgeNanos;
    private boolean shares;

    void endWindow(LoadWindow window) {
        if (!window.areEventsLate()) {
            shares = false;
            elapsedNanos = 0;
            return;
        }
        elapsedNanos += window.nanos();
        long ageNanos = window.oldestEventNanos();
        if (elapsedNanos < LENGTH_NANOS / 2) {
            // A move's first seconds put events behind whatever the copy does, so only the second half is judged.
            firstAgeNanos = ageNanos;
        } else if (elapsedNanos >= LENGTH_NANOS) {
            shares = !shares && ageNanos > firstAgeNanos - MIN_GAIN_NANOS;
            elapsedNanos = 0;
        }
    }

    boolean shares() {
        return shares;
    }
}
