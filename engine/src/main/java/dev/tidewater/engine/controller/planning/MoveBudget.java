package dev.tidewater.engine.controller.planning;

import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.Settings;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/**
 * How many bytes an uneven load is worth moving. A load is expected to last about as long again as it has lasted, and a move pays only
 * once it has landed. So a worker has a budget of what can be copied in the time for which its trouble has been seen. A hot key has next to no
 * bytes and is dealt with at once, while gigabytes need a minute of evidence. See journal/decisions/what-a-plan-may-move.md.
 */
final class MoveBudget {
    /** What a busy worker with two cores copies, if no rate is set. */
    private static final long USUAL_BYTES_PER_SECOND = 50_000_000;

    /** A move that is over so soon needs no evidence. */
    private static final Duration NEGLIGIBLE = Duration.ofSeconds(1);

    private final long bytesPerSecond;

    MoveBudget(Settings settings) {
        long limit = settings.transferBytesPerSecond();
        this.bytesPerSecond = limit > 0 ? limit : USUAL_BYTES_PER_SECOND;
    }

    /** @param evidence for each worker in trouble, how long a move from it may take */
    Map<Term, Long> ofEach(Map<Term, Duration> evidence) {
        Map<Term, Long> budgets = new TreeMap<>();
        evidence.forEach((worker, time) -> budgets.put(worker, bytesIn(time.plus(NEGLIGIBLE))));
        return budgets;
    }

    long ofAll(Map<Term, Duration> evidence) {
        return bytesIn(evidence.values().stream().reduce(NEGLIGIBLE, Duration::plus));
    }

    long withoutEvidence() {
        return bytesIn(NEGLIGIBLE);
    }

    private long bytesIn(Duration time) {
        return (long) (time.toMillis() / 1e3 * bytesPerSecond);
    }
}
