package dev.tidewater.engine.worker.broadcast;

import java.time.Duration;
import java.util.List;

/** Says whether the broadcast tables of one range's stage are recent enough for its next call, and has them confirmed if not. */
public final class BroadcastGate {
    /** Timers share one confirmation for this long, so a worker that is cut off from a table soon stops them too. */
    private static final long TIMER_GRACE_NANOS = Duration.ofSeconds(1).toNanos();

    private final List<TableCopy<?, ?>> copies;
    private final long beganNanos;

    BroadcastGate(List<TableCopy<?, ?>> copies, long beganNanos) {
        this.copies = copies;
        this.beganNanos = beganNanos;
    }

    /** A new owner reads its input before the last one has stopped, so the time of the read is not always enough. */
    public boolean admitsEvent(long readNanos) {
        return cover(Math.max(readNanos, beganNanos));
    }

    public boolean admitsTimer(long nowNanos) {
        boolean areFresh = copies.stream().allMatch(copy -> copy.hasCaughtUpSince(nowNanos - TIMER_GRACE_NANOS));
        return cover(areFresh ? beganNanos : nowNanos);
    }

    private boolean cover(long nanos) {
        boolean all = true;
        for (TableCopy<?, ?> copy : copies) {
            all &= copy.covers(nanos);
        }
        return all;
    }
}
