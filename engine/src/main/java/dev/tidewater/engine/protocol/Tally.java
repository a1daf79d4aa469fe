package dev.tidewater.engine.protocol;

/** A term's {@link Counters} while they are being counted. */
public final class Tally {
    public long events;
    public long deadLetters;
    public long commits;
    public long journalBytes;
    public long snapshots;
    public long merges;
    public long misses;
    public long firstTouchFetches;
    public long commitsBeforeLanding;
    public long movedBytes;
    public long twinReads;

    /** Only for the worker's own metrics, so that heartbeats need not carry it. */
    public long lateEvents;

    public Counters toCounters(long cacheBytes) {
        return new Counters(
                events,
                deadLetters,
                commits,
                journalBytes,
                snapshots,
                merges,
                misses,
                firstTouchFetches,
                commitsBeforeLanding,
                movedBytes,
                twinReads,
                cacheBytes);
    }
}
