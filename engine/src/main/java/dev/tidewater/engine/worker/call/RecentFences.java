package dev.tidewater.engine.worker.call;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Which of a term's keys a fenced worker may still have a request open for. Only lengths of time pass between nodes, never clocks. */
public final class RecentFences {
    /** The most that counts of a timeout which the fenced worker has not stated, as an older build does not. */
    static final long USUAL_WAIT_NANOS = Duration.ofMinutes(1).toNanos();

    /**
     * @param nanos a time at which it had been written
     * @param boundNanos for how long after it the fenced worker has said that a request may be open
     */
    public record Fence(long nanos, long boundNanos) {
        public static Fence of(long nanos, Checkpoint closing) {
            return new Fence(nanos, TimeUnit.MILLISECONDS.toNanos(closing.requestMillis()));
        }

        private Fence and(Fence other) {
            return new Fence(Math.max(nanos, other.nanos), Math.max(boundNanos, other.boundNanos));
        }
    }

    private final Loop loop;
    private final long leaseNanos;

    /** For each range that began soon after one. */
    private final Map<Range, Fence> begun = new HashMap<>();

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
        return latest(of(range).map(fence -> Optional.of(fence.nanos())))
                .map(nanos -> TimeUnit.NANOSECONDS.toMillis(loop.nanos() - nanos));
    }

    /** The longest bound that fenced owners of some of these keys have stated, and that has yet to pass. */
    public long boundMillis(Range range) {
        return TimeUnit.NANOSECONDS.toMillis(of(range)
                .filter(fence -> loop.nanos() - fence.nanos() < fence.boundNanos())
                .mapToLong(Fence::boundNanos)
                .max()
                .orElse(0));
    }

    /** @param fences for each predecessor, the last of an owner of its keys */
    public void onBegun(Range range, Stream<Fence> fences) {
        forgetOld();
        fences.filter(fence -> !isOld(fence)).forEach(fence -> begun.merge(range, fence, Fence::and));
    }

    /** How long a request must still wait. The old one may have gone to another service, so the longest timeout so far counts. */
    long waitNanos(ServiceRequests.Key key, Duration timeout) {
        timeoutNanos = Math.max(timeoutNanos, Math.min(timeout.toNanos(), USUAL_WAIT_NANOS));
        forgetOld();
        long wait = 0;
        for (Map.Entry<Range, Fence> range : begun.entrySet()) {
            if (key.isIn(range.getKey())) {
                Fence fence = range.getValue();
                wait = Math.max(
                        wait, fence.nanos() + Math.max(fence.boundNanos(), leaseNanos + timeoutNanos) - loop.nanos());
            }
        }
        return wait;
    }

    private static Optional<Long> latest(Stream<Optional<Long>> times) {
        return times.flatMap(Optional::stream).max(Long::compare);
    }

    private Stream<Fence> of(Range range) {
        return begun.entrySet().stream()
                .filter(entry -> entry.getKey().overlaps(range))
                .map(Map.Entry::getValue);
    }

    private void forgetOld() {
        begun.values().removeIf(this::isOld);
    }

    private boolean isOld(Fence fence) {
        return loop.nanos() - fence.nanos() > Math.max(fence.boundNanos(), leaseNanos + USUAL_WAIT_NANOS);
    }
}
