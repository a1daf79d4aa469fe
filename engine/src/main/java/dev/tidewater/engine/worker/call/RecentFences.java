package dev.tidewater.engine.worker.call;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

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

    /** @param sinceMillis how long ago, at least, the controller knows that any owner was last fenced */
    public void onNews(Optional<Long> sinceMillis) {
        lastNanos = latest(Stream.of(lastNanos, nanosOf(sinceMillis)));
    }

    /** The last fence of any owner. It counts for keys that their last owner has not handed over. */
    public Optional<Long> lastNanos() {
        return lastNanos;
    }

    public Optional<Long> nanosOf(Optional<Long> sinceMillis) {
        return sinceMillis.map(millis -> loop.nanos() - TimeUnit.MILLISECONDS.toNanos(millis));
    }

    /** How long ago, at least, an owner of some of these keys was fenced, if that can still matter. */
    public Optional<Long> sinceMillis(Range range) {
        return latest(begun.entrySet().stream()
                        .filter(entry -> entry.getKey().overlaps(range))
                        .map(entry -> Optional.of(entry.getValue())))
                .map(nanos -> TimeUnit.NANOSECONDS.toMillis(loop.nanos() - nanos));
    }

    /** @param fencedNanos for each predecessor, the last fence of an owner of its keys */
    public void onBegun(Range range, Stream<Optional<Long>> fencedNanos) {
        latest(fencedNanos).ifPresent(nanos -> begun.merge(range, nanos, Math::max));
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

    private static Optional<Long> latest(Stream<Optional<Long>> times) {
        return times.flatMap(Optional::stream).max(Long::compare);
    }

    private void forgetOld() {
        begun.values().removeIf(nanos -> loop.nanos() - nanos > leaseNanos + LONGEST_TIMEOUT_NANOS);
    }
}
