package dev.tidewater.verify.sim.fleet;

import dev.tidewater.verify.sim.jobs.LedgerOracle;
import dev.tidewater.verify.sim.jobs.LedgerResult;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;

/** How long events wait for their results. */
final class ResultWaits {
    /** A key's event of this number, and when it was sent. */
    private record Sent(int count, long nanos) {}

    private final Timeline timeline;
    private final Map<String, Queue<Sent>> unanswered = new HashMap<>();
    private long longestNanos;

    ResultWaits(Timeline timeline) {
        this.timeline = timeline;
    }

    /** Every key has just been sent an event. */
    void onRound(LedgerOracle oracle) {
        oracle.histories()
                .forEach(key -> unanswered
                        .computeIfAbsent(key.key(), _ -> new ArrayDeque<>())
                        .add(new Sent(key.versions().size(), timeline.now())));
    }

    void onResult(LedgerResult result) {
        if (result instanceof LedgerResult.Total total) {
            Queue<Sent> events = unanswered.computeIfAbsent(total.key(), _ -> new ArrayDeque<>());
            while (!events.isEmpty() && events.element().count() <= total.line().count()) {
                longestNanos =
                        Math.max(longestNanos, timeline.now() - events.remove().nanos());
            }
        }
    }

    /** Whether all the events up to this time have their results. */
    boolean areAnsweredUpTo(long nanos) {
        return unanswered.values().stream()
                .allMatch(events -> events.isEmpty() || events.element().nanos() > nanos);
    }

    /** The longest wait that has ended since this was last called. */
    long takeLongestNanos() {
        long taken = longestNanos;
        longestNanos = 0;
        return taken;
    }
}
