package dev.tidewater.engine.controller.log;

import java.time.Duration;
import java.util.Arrays;

/** How long a standby has lately had to wait for each word from the leader, and so how long a silence is no news. */
final class LeaderPace {
    private static final int GAPS_KEPT = 6;

    /** A record may have to be sent again, and what lies before it read back. */
    private static final int GAPS_ALLOWED = 3;

    private static final long MAX_SILENCE_NANOS = Duration.ofSeconds(30).toNanos();

    private final long[] gapNanos = new long[GAPS_KEPT];
    private int next;
    private boolean heardInThisRead;

    /** Only a read's first record counts, since the others did not come when they were written. */
    void onRecord(long silenceNanos) {
        if (!heardInThisRead) {
            heardInThisRead = true;
            gapNanos[next] = silenceNanos;
            next = (next + 1) % GAPS_KEPT;
        }
    }

    void endRead() {
        heardInThisRead = false;
    }

    /** Goes by the second longest gap, so that one pause of either controller does not delay a takeover. */
    long allowedSilenceNanos() {
        long[] sorted = gapNanos.clone();
        Arrays.sort(sorted);
        return Math.min(MAX_SILENCE_NANOS, GAPS_ALLOWED * sorted[GAPS_KEPT - 2]);
    }
}
