package dev.tidewater.bench.load;

import dev.tidewater.bench.oracle.History;
import java.time.Duration;

/**
 * The meters' clock. It runs in real time or faster, and is only ever set forward, to choose when a quarter hour begins.
 * One thread sets it, and any may read it.
 */
final class MeterClock {
    /** The slot in which live traffic starts, on 1 January 2027. History ends just before it. */
    static final long FIRST_LIVE_SLOT = 1_998_624;

    /** The clock reads {@code millis} at {@code wallMicros}. Until then it keeps real time. */
    private record Setting(long wallMicros, long millis, int speed) {}

    private volatile Setting setting = new Setting(0, 0, 1);

    /** Makes this moment the start of the first quarter hour after the history. */
    void startAt(long wallMicros) {
        setting = new Setting(wallMicros, FIRST_LIVE_SLOT * History.SLOT_MILLIS, 1);
    }

    /** Sets the clock forward so that a quarter hour begins at this moment. */
    void beginQuarterHourAt(long wallMicros) {
        leap(Duration.ofMillis(Math.floorMod(-millisAt(wallMicros), History.SLOT_MILLIS)));
    }

    void leap(Duration time) {
        Setting before = setting;
        setting = new Setting(before.wallMicros(), before.millis() + time.toMillis(), before.speed());
    }

    /** From this moment on, the clock runs so many times as fast as real time. */
    void runAt(int speed, long wallMicros) {
        setting = new Setting(wallMicros, millisAt(wallMicros), speed);
    }

    long millisAt(long wallMicros) {
        Setting now = setting;
        long elapsedMillis = wallMicros / 1000 - now.wallMicros() / 1000;
        return now.millis() + elapsedMillis * (elapsedMillis > 0 ? now.speed() : 1);
    }
}
