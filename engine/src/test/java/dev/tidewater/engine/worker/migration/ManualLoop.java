package dev.tidewater.engine.worker.migration;

import dev.tidewater.engine.port.Loop;
import java.util.TreeMap;

/** A loop whose time passes only when a test runs it. */
public final class ManualLoop implements Loop {
    private final TreeMap<Long, Runnable> due = new TreeMap<>();
    private long now;
    private long busyNanos;
    private long outsideNanos;
    private long idleNanosWhenFilled = -1;
    private long filledNanos;

    /** Returns whether there was anything to run. */
    boolean runNext() {
        if (due.isEmpty()) {
            return false;
        }
        now = Math.max(now, due.firstKey());
        due.pollFirstEntry().getValue().run();
        return true;
    }

    public void runFor(long nanos) {
        long end = now + nanos;
        while (!due.isEmpty() && due.firstKey() < end) {
            runNext();
        }
        now = Math.max(now, end);
    }

    @Override
    public void schedule(long delayNanos, Runnable action) {
        long at = now + delayNanos;
        while (due.putIfAbsent(at, action) != null) {
            at++;
        }
    }

    @Override
    public long nanos() {
        return now;
    }

    /** Says that the loop has worked for part of the time that has passed. */
    void wasBusyFor(long nanos) {
        busyNanos += nanos;
    }

    /** Lets time pass within an action. */
    void spend(long nanos) {
        now += nanos;
        busyNanos += nanos;
    }

    /** Says whether, from now on, other work takes all the time that is left. */
    void neverIdle(boolean isFull) {
        long idleNanos = idleNanos();
        filledNanos = now - busyNanos - idleNanos;
        idleNanosWhenFilled = isFull ? idleNanos : -1;
    }

    /** Says that other processes have worked for so long. */
    void usedOutside(long nanos) {
        outsideNanos += nanos;
    }

    @Override
    public long outsideCpuNanos() {
        return outsideNanos;
    }

    @Override
    public long cpuNanos() {
        return busyNanos;
    }

    @Override
    public long idleNanos() {
        return idleNanosWhenFilled >= 0 ? idleNanosWhenFilled : now - busyNanos - filledNanos;
    }

    @Override
    public long wallMillis() {
        return 0;
    }
}
