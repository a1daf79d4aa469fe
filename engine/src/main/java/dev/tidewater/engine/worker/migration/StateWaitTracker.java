package dev.tidewater.engine.worker.migration;

import java.time.Duration;

/**
 * Follows, tick by tick, whether a range's events are late for want of state. The twins of spans and briefs cost a second or two of
 * processor time, so a source's short pause must not send for them.
 */
final class StateWaitTracker {
    private static final int TICKS_WHEN_PROLONGED = 5;
    private static final long AGE_NANOS_WHEN_PROLONGED = Duration.ofMillis(400).toNanos();

    /** Each other tick takes one away, since a source that trickles lets a few events through now and then. */
    private int lateTicks;

    private long ageNanos;
    private boolean wasLateSinceTick;

    /** At most once in a tick. */
    void onLate(long eventAgeNanos) {
        lateTicks = Math.min(lateTicks + 1, 2 * TICKS_WHEN_PROLONGED);
        ageNanos = eventAgeNanos;
        wasLateSinceTick = true;
    }

    void tick() {
        lateTicks = wasLateSinceTick ? lateTicks : Math.max(0, lateTicks - 1);
        wasLateSinceTick = false;
    }

    boolean isProlonged() {
        return lateTicks >= TICKS_WHEN_PROLONGED && ageNanos >= AGE_NANOS_WHEN_PROLONGED;
    }
}
