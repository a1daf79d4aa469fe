package dev.tidewater.bench.load;

import dev.tidewater.bench.oracle.History;
import java.time.Duration;

/** The meters' clock. It runs in real time, and is only ever set forward, to choose when a quarter hour begins. */
final class MeterClock {
    /** The slot in which live traffic starts, on 1 January 2027. History ends just before it. */
    static final long FIRST_LIVE_SLOT = 1_998_624;

    private volatile long offsetMillis;

    /** Makes this moment the start of the first quarter hour after the history. */
    void startAt(long wallMicros) {
        offsetMillis = FIRST_LIVE_SLOT * History.SLOT_MILLIS - wallMicros / 1000;
    }

    /** Sets the clock forward so that a quarter hour begins at this moment. */
    void beginQuarterHourAt(long wallMicros) {
        long millis = millisAt(wallMicros);
        offsetMillis = millis + Math.floorMod(-millis, History.SLOT_MILLIS) - wallMicros / 1000;
    }

    void leap(Duration time) {
        long leapt = offsetMillis + time.toMillis();
        offsetMillis = leapt;
    }

    long millisAt(long wallMicros) {
        return wallMicros / 1000 + offsetMillis;
    }
}
