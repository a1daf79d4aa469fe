package dev.tidewater.engine.protocol;

import java.util.List;

/**
 * What a worker has done in its term.
 *
 * @param firstTouchFetches pages that events asked an old owner for
 * @param commitsBeforeLanding commits of new events by ranges whose state had not all arrived
 * @param movedBytes state received in the background, from old owners or their twins
 * @param twinReads journal spans and pieces of runs read from Kafka or the store because no old owner could give them
 * @param late for each stage that has had any
 */
public record Counters(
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
        long cacheBytes,
        List<Late> late) {
    public static final Counters ZERO = new Counters(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, List.of());

    /** How many events a stage has sent to its topic for late ones. */
    public record Late(String stage, long events) {}

    public long lateIn(String stage) {
        return late.stream()
                .filter(it -> it.stage().equals(stage))
                .mapToLong(Late::events)
                .sum();
    }
}
