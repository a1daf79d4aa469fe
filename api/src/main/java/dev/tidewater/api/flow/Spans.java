package dev.tidewater.api.flow;

import java.time.Duration;

/** Bounds on times, within which no sum of a timestamp and a few spans overflows. */
final class Spans {
    static final long MAX_TIMESTAMP = 1L << 62;

    private static final Duration LONGEST = Duration.ofDays(365_000);

    private Spans() {}

    static boolean isInRange(long timestampMillis) {
        return timestampMillis / MAX_TIMESTAMP == 0;
    }

    static long millis(String what, Duration span) {
        if (span.abs().compareTo(LONGEST) > 0 || span.toNanosPart() % 1_000_000 != 0) {
            throw new IllegalArgumentException(
                    what + " must be whole milliseconds and under a thousand years, not " + span);
        }
        return span.toMillis();
    }

    static long positiveMillis(String what, Duration span) {
        long millis = millis(what, span);
        if (millis <= 0) {
            throw new IllegalArgumentException(what + " must be positive, not " + span);
        }
        return millis;
    }
}
