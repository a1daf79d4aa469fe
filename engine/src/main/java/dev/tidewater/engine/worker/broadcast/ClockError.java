package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.engine.time.SourceTime;
import java.time.Duration;

/** The most by which the clock of any sender to a topic has lately been seen to be wrong, in one direction. */
final class ClockError {
    /** A sound timestamp may be another sender's, so it ends an error only if none has shown it for this long. */
    static final long MEMORY_MILLIS = Duration.ofMinutes(10).toMillis();

    private long millis;
    private long shownAtMillis;

    long millis() {
        return millis;
    }

    /** For what an earlier owner has recorded. */
    void recall(long errorMillis, long nowMillis) {
        observe(errorMillis, Long.MAX_VALUE, nowMillis);
    }

    /** For a timestamp whose error lies between two bounds. */
    void observe(long leastMillis, long mostMillis, long nowMillis) {
        long error = leastMillis > SourceTime.SENDING_MILLIS ? leastMillis : 0;
        if (error >= millis - SourceTime.SENDING_MILLIS) {
            millis = Math.max(millis, error);
            shownAtMillis = nowMillis;
        } else if (mostMillis < millis && nowMillis - shownAtMillis > MEMORY_MILLIS) {
            millis = error;
            shownAtMillis = nowMillis;
        }
    }
}
