package dev.tidewater.engine.worker.call;

import dev.tidewater.engine.port.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Keeps a fenced term from beginning requests. A commit that counts was sealed before any fence, and a request begins only within
 * one lease of such a sealing. So a new owner that waits for a lease and a timeout after the fence has outwaited them all.
 */
public final class RequestLease {
    private final Loop loop;
    private final long leaseNanos;
    private final LongSupplier unfencedNanos;
    private final Consumer<Runnable> afterNextCommit;
    private List<Runnable> waiting = new ArrayList<>();
    private long graceUntilNanos = Long.MIN_VALUE;

    /** @param unfencedNanos when the last commit that counts was sealed */
    public RequestLease(Loop loop, Duration lease, LongSupplier unfencedNanos, Consumer<Runnable> afterNextCommit) {
        this.loop = loop;
        this.leaseNanos = lease.toNanos();
        this.unfencedNanos = unfencedNanos;
        this.afterNextCommit = afterNextCommit;
    }

    long nanos() {
        return leaseNanos;
    }

    boolean isHeld() {
        return loop.nanos() < Math.max(unfencedNanos.getAsLong() + leaseNanos, graceUntilNanos);
    }

    void whenRenewed(Runnable action) {
        waiting.add(action);
        if (waiting.size() == 1) {
            afterNextCommit.accept(() -> {
                if (isHeld()) {
                    onRenewed();
                } else {
                    afterNextCommit.accept(this::onSecondCommit);
                }
            });
        }
    }

    /** One pause cannot make two commits late. If Kafka is this slow, requests would otherwise never be made. */
    private void onSecondCommit() {
        if (!isHeld()) {
            graceUntilNanos = loop.nanos() + leaseNanos;
        }
        onRenewed();
    }

    private void onRenewed() {
        List<Runnable> actions = waiting;
        waiting = new ArrayList<>();
        actions.forEach(Runnable::run);
    }
}
