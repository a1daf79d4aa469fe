package dev.tidewater.engine.worker.broadcast;

import java.util.OptionalLong;

/**
 * The least time from a record's timestamp to its reading, over the last ten to twenty seconds in which a topic had records. A sender's
 * delays come and go, so what is always there is the error of its clock. It is negative for a clock that is ahead.
 */
final class LeastDelay {
    private static final int SECONDS_PER_PERIOD = 10;

    private long earlierMillis = Long.MAX_VALUE;
    private long presentMillis = Long.MAX_VALUE;
    private long lastSecond;
    private int seconds;

    void observe(long stampMillis, long readMillis) {
        long second = readMillis / 1_000;
        if (second != lastSecond) {
            if (seconds == SECONDS_PER_PERIOD) {
                earlierMillis = presentMillis;
                presentMillis = Long.MAX_VALUE;
                seconds = 0;
            }
            lastSecond = second;
            seconds++;
        }
        presentMillis = Math.min(presentMillis, readMillis - stampMillis);
    }

    /** Empty until it has seen a record. */
    OptionalLong millis() {
        return seconds == 0 ? OptionalLong.empty() : OptionalLong.of(Math.min(earlierMillis, presentMillis));
    }

    /** Whether it has seen so many records that one burst which was held up cannot explain the delay. */
    boolean isSteady() {
        return earlierMillis != Long.MAX_VALUE;
    }
}
