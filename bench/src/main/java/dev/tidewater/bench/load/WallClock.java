package dev.tidewater.bench.load;

import dev.tidewater.bench.check.Timeline;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** The time of day in microseconds. It never steps, and machines with synchronised clocks agree on its seconds. */
public final class WallClock {
    @SuppressWarnings("TimeInStaticInitializer") // Any one moment will do to tie the two clocks together.
    private static final long OFFSET_MICROS =
            ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) - System.nanoTime() / 1000;

    private WallClock() {}

    public static long micros() {
        return OFFSET_MICROS + System.nanoTime() / 1000;
    }

    public static long second() {
        return micros() / Timeline.MICROS_PER_SECOND;
    }
}
