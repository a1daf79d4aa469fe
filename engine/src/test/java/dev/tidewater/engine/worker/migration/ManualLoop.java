package dev.tidewater.engine.worker.migration;

import dev.tidewater.engine.port.Loop;
import java.util.TreeMap;

/** A loop whose time passes only when a test runs it. */
public final class ManualLoop implements Loop {
    private final TreeMap<Long, Runnable> due = new TreeMap<>();
    private long now;
    private long busyNanos;
    private long waitedNanos;
    private boolean hasIdleCore;

    /** Returns whether there was anything to run. */
    boolean runNext() {
        if (due.isEmpty()) {
            return false;
        }
        now = due.firstKey();
        due.remove(now).run();
        return true;
    }

    public void runFor(long nanos) {
        long end = now + nanos;
        while (!due.isEmpty() && due.firstKey() < end) {
            runNext();
        }
        now = end;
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

    /** Says that for part of its busy time the loop did not run. */
    void waitedForACore(long nanos) {
        waitedNanos += nanos;
    }

    void leaveACoreIdle() {
        hasIdleCore = true;
    }

    @Override
    public boolean hasIdleCore() {
        return hasIdleCore;
    }

    @Override
    public long cpuNanos() {
        return busyNanos - waitedNanos;
    }

    @Override
    public long idleNanos() {
        return now - busyNanos;
    }

    @Override
    public long wallMillis() {
        return 0;
    }
}
