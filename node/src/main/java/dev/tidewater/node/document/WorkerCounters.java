package dev.tidewater.node.document;

import dev.tidewater.engine.protocol.Counters;
import java.util.Optional;

/** A worker's {@link Counters} in the status. Scripts read them as a map of numbers, so a node gives a number for each. Those that an older node lacks are optional. */
public record WorkerCounters(
        long events,
        long deadLetters,
        long commits,
        long journalBytes,
        long snapshots,
        long merges,
        long misses,
        long firstTouchFetches,
        long commitsBeforeLanding,
        long movedBytes,
        long twinReads,
        long stoppingMisses,
        long cacheBytes,
        long diskCapacityBytes,
        long storeOnlyBytes,
        Optional<Long> rangesLackingWorkingSet,
        Optional<Long> unsavedKeys,
        long lateEvents) {
    static WorkerCounters of(Counters counters) {
        return new WorkerCounters(
                counters.events(),
                counters.deadLetters(),
                counters.commits(),
                counters.journalBytes(),
                counters.snapshots(),
                counters.merges(),
                counters.misses(),
                counters.firstTouchFetches(),
                counters.commitsBeforeLanding(),
                counters.movedBytes(),
                counters.twinReads(),
                counters.stoppingMisses(),
                counters.cacheBytes(),
                counters.diskCapacityBytes(),
                counters.storeOnlyBytes(),
                Optional.of(counters.rangesLackingWorkingSet()),
                Optional.of(counters.unsavedKeys()),
                counters.late().stream().mapToLong(Counters.Late::events).sum());
    }
}
