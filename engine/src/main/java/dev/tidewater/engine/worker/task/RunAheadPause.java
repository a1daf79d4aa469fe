package dev.tidewater.engine.worker.task;

import dev.tidewater.engine.protocol.TermCounters;
import java.time.Duration;

/**
 * Decides when a range leaves its head's short wait unused. A call that runs ahead costs more than one that runs in its turn, and
 * gains nothing unless it misses too or the loop would be idle. So a range that seldom misses lets the others have the loop, for as long
 * as they have events to apply and a read of the disk may take.
 */
final class RunAheadPause {
    private static final long LONGEST_NANOS = Duration.ofMillis(4).toNanos();
    private static final int MIN_EVENTS_PER_MISS = 8;
    private static final int MAX_CREDIT = 16 * MIN_EVENTS_PER_MISS;

    private final TermCounters tally;

    /** Positive while its misses are seldom. */
    private long credit;

    // The term's, as the range's turn last began or ended.
    private long events;
    private long misses;

    private boolean areOthersAtWork;

    RunAheadPause(TermCounters tally) {
        this.tally = tally;
    }

    void beginTurn() {
        areOthersAtWork = tally.events > events;
        events = tally.events;
        misses = tally.misses;
    }

    boolean lasts(long headWaitNanos) {
        return areOthersAtWork && credit > 0 && headWaitNanos < LONGEST_NANOS;
    }

    void endTurn() {
        long gain = tally.events - events - MIN_EVENTS_PER_MISS * (tally.misses - misses);
        credit = Math.clamp(credit + gain, -MAX_CREDIT, MAX_CREDIT);
        events = tally.events;
    }
}
