package dev.tidewater.engine.worker.migration;

import java.util.Comparator;

/**
 * A piece's place in the {@link MigrationThrottle}'s queue. The lowest goes first.
 *
 * @param order decides among pieces of one kind
 */
record CopyRank(Kind kind, long order) implements Comparable<CopyRank> {
    static final CopyRank LOST_WORKING_SET = new CopyRank(Kind.LOST_WORKING_SET, 0);
    static final CopyRank WORKING_SET = new CopyRank(Kind.WORKING_SET, 0);
    static final CopyRank SPANS = new CopyRank(Kind.SPANS, 0);
    static final CopyRank READ_AHEAD = new CopyRank(Kind.READ_AHEAD, 0);

    private static final Comparator<CopyRank> ORDER =
            Comparator.comparing(CopyRank::kind).thenComparingLong(CopyRank::order);

    enum Kind {
        /** What a lost owner had in memory, which comes from the store. */
        LOST_WORKING_SET,
        WORKING_SET,
        SPANS,
        /** The files of a range whose events are late because it has not landed. */
        AWAITED_FILES,
        /** The working set's second pass. */
        READ_AHEAD,
        FILES
    }

    /**
     * Of the ranges that events wait for, the one that can land soonest goes first. Of the others it is the one with the most left,
     * so that all sources have work until the end, and the move's last part does not hang on one of them.
     */
    static CopyRank ofFiles(boolean awaited, long rangeBytesLeft) {
        return awaited ? new CopyRank(Kind.AWAITED_FILES, rangeBytesLeft) : new CopyRank(Kind.FILES, -rangeBytesLeft);
    }

    /** Whether events miss, or cannot be flushed, until such pieces have come. To hold those back would only add to a full loop's work. */
    boolean isPressing() {
        return kind.compareTo(Kind.READ_AHEAD) < 0;
    }

    @Override
    public int compareTo(CopyRank other) {
        return ORDER.compare(this, other);
    }
}
