package dev.tidewater.engine.worker.call;

import dev.tidewater.engine.port.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Keeps a fenced term from beginning requests. A commit that counts was sealed before any fence, and a request begins only within
 * one lease of such a sealing. So a new owner that waits for a lease and a timeout after the fence has outwaited them all. It learns
 * that <em>bound</em> from the term's checkpoints, and a request begins only once they state one that covers it.
 */
public final class RequestLease {
    /** A longer timeout is taken for none. The job must go on after a failover all the same. */
    private static final Duration LONGEST_REAL_TIMEOUT = Duration.ofHours(1);

    /** One pause cannot make two commits late. */
    private static final int LATE_COMMITS_OF_A_SLOW_LOG = 2;

    private final Loop loop;
    private final LongSupplier unfencedNanos;
    private final Consumer<Runnable> afterNextCommit;
    private final Runnable restateSoon;
    private List<Runnable> waiting = new ArrayList<>();
    private long leaseNanos;
    private long boundNanos;

    /** What commits that count have stated for all of the term's ranges. */
    private long statedNanos;

    private long rangesBegun;
    private int lateInARow;

    /** @param unfencedNanos when the last commit that counts was sealed */
    public RequestLease(
            Loop loop,
            Duration lease,
            LongSupplier unfencedNanos,
            Consumer<Runnable> afterNextCommit,
            Runnable restateSoon) {
        this.loop = loop;
        this.leaseNanos = lease.toNanos();
        this.unfencedNanos = unfencedNanos;
        this.afterNextCommit = afterNextCommit;
        this.restateSoon = restateSoon;
    }

    /** What the term's checkpoints must state. It never falls. */
    public long boundMillis() {
        return Math.ceilDiv(boundNanos, 1_000_000);
    }

    /** Says that a range has begun, for which no commit has stated the bound yet. */
    public void onBegun() {
        rangesBegun++;
        statedNanos = 0;
    }

    long nanos() {
        return leaseNanos;
    }

    /** Whether a request with this timeout may begin now. */
    boolean allows(Duration timeout) {
        long timeoutNanos =
                timeout.compareTo(LONGEST_REAL_TIMEOUT) > 0 ? RecentFences.USUAL_WAIT_NANOS : timeout.toNanos();
        boundNanos = Math.max(boundNanos, leaseNanos + timeoutNanos);
        return leaseNanos + timeoutNanos <= statedNanos && isHeld();
    }

    /** Runs an action when it is worth asking again. */
    void whenRenewed(Runnable action) {
        waiting.add(action);
        if (waiting.size() == 1) {
            long stating = boundNanos;
            long begun = rangesBegun;
            if (stating > statedNanos) {
                restateSoon.run();
            }
            afterNextCommit.accept(() -> {
                statedNanos = begun == rangesBegun ? stating : statedNanos;
                onCommit();
            });
        }
    }

    private boolean isHeld() {
        return loop.nanos() < unfencedNanos.getAsLong() + leaseNanos;
    }

    private void onCommit() {
        lateInARow = isHeld() ? 0 : lateInARow + 1;
        if (lateInARow == LATE_COMMITS_OF_A_SLOW_LOG) {
            // Requests would otherwise never be made.
            leaseNanos *= 2;
            lateInARow = 0;
        }
        List<Runnable> actions = waiting;
        waiting = new ArrayList<>();
        actions.forEach(Runnable::run);
    }
}
