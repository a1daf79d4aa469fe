package dev.tidewater.engine.protocol;

/**
 * What a worker has done in its term.
 *
 * @param firstTouchFetches pages that events asked an old owner for
 * @param commitsBeforeLanding commits of new events by ranges whose state had not all arrived
 * @param movedBytes state received in the background, from old owners or their twins
 * @param twinReads journal spans and pieces of runs read from Kafka or the store because no old owner could give them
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
        long cacheBytes) {
    public static final Counters ZERO = new Counters(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);
}
