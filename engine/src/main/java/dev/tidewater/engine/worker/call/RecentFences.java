package dev.tidewater.engine.worker.call;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Which of a term's keys a fenced worker may still have a request open for. Only lengths of time pass between nodes, never clocks. */
public final class RecentFences {
    /** A service may have no real timeout, and the job must go on all the same. */
    static final long LONGEST_TIMEOUT_NANOS = Duration.ofMinutes(1).toNanos();

    private final Loop loop;
    private final long leaseNanos;

    /** For each range that began soon after a fence, a time at which that fence had been written. */
    private final Map<Range, Long> begun = new HashMap<>();

    private Optional<Long> lastNanos = Optional.empty();
    private long timeoutNanos;

    RecentFences(Loop loop, long leaseNanos) {
        this.loop = loop;
        this.leaseNanos = leaseNanos;
    }

    /** @param sinceMillis how long ago, at least, another node knows that an owner was last fenced */
    public void onNews(Optional<Long> sinceMillis) {
        sinceMillis
                .map(millis -> loop.nanos() - TimeUnit.MILLISECONDS.toNanos(millis))
                .filter(nanos -> lastNanos.isEmpty() || nanos > lastNanos.get())
                .ifPresent(nanos -> lastNanos = Optional.of(nanos));
    }

    public Optional<Long> sinceMillis() {
        return lastNanos.map(nanos -> TimeUnit.NANOSECONDS.toMillis(loop.nanos() - nanos));
    }

    public void onBegun(Range range) {
        lastNanos.ifPresent(nanos -> begun.put(range, nanos));
        forgetOld();
    }

    /** How long a request must still wait. The old one may have gone to another service, so the longest timeout so far counts. */
    long waitNanos(ServiceRequests.Key key, Duration timeout) {
        timeoutNanos = Math.max(timeoutNanos, Math.min(timeout.toNanos(), LONGEST_TIMEOUT_NANOS));
        forgetOld();
        long wait = 0;
        for (Map.Entry<Range, Long> range : begun.entrySet()) {
            if (key.isIn(range.getKey())) {
                wait = Math.max(wait, range.getValue() + leaseNanos + timeoutNanos - loop.nanos());
            }
        }
        return wait;
    }

    private void forgetOld() {
        begun.values().removeIf(nanos -> loop.nanos() - nanos > leaseNanos + LONGEST_TIMEOUT_NANOS);
    }
}
