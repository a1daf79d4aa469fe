package dev.tidewater.engine.worker.input;

import dev.tidewater.engine.port.Loop;
import java.util.function.LongSupplier;

/** Gathers the reads at the end of the log into rounds, which makes for fewer, fuller fetches. */
final class ReadRounds {
    private final Loop loop;
    private final LongSupplier intervalNanos;
    private final Runnable onDue;
    private long startNanos;
    private int readsLeft;
    private boolean isDue;
    private boolean isScheduled;

    ReadRounds(Loop loop, LongSupplier intervalNanos, Runnable onDue) {
        this.loop = loop;
        this.intervalNanos = intervalNanos;
        this.onDue = onDue;
        this.startNanos = loop.nanos();
    }

    long intervalNanos() {
        return intervalNanos.getAsLong();
    }

    /** Comes before each pass over the queues. */
    void checkTime(long nowNanos) {
        isDue = nowNanos - startNanos >= intervalNanos();
    }

    /** Returns whether this pass makes a round. The round begins with the first queue that asks. */
    boolean joinIfDue(long nowNanos) {
        if (isDue && startNanos != nowNanos) {
            startNanos = nowNanos;
            readsLeft = 0;
        }
        return isDue;
    }

    void awaitNext(long nowNanos) {
        if (!isScheduled) {
            isScheduled = true;
            loop.schedule(startNanos + intervalNanos() - nowNanos, () -> {
                isScheduled = false;
                onDue.run();
            });
        }
    }

    /** Counts a read in the latest round, and returns what {@link #onAnswered} needs. */
    long onRead() {
        readsLeft++;
        return startNanos;
    }

    void onAnswered(long round) {
        readsLeft -= round == startNanos ? 1 : 0;
    }

    /** Whether the latest round has reads in flight. */
    boolean isUnfinished() {
        return readsLeft > 0;
    }

    boolean isInFirstQuarter() {
        return loop.nanos() - startNanos < intervalNanos() / 4;
    }
}
