package dev.tidewater.engine.worker.broadcast;

import java.util.function.LongSupplier;

/** Says when the records that one range holds for their turns may go on. Each of those has a timer at the time when its turn is due. */
public interface TurnOrder {
    /** For a range that takes no turns. What it has inherited from code with a broadcast table goes on at once. */
    static TurnOrder atOnce(boolean mayHoldRecords) {
        return new TurnOrder() {
            private LongSupplier firstDueMillis = () -> Long.MAX_VALUE;

            @Override
            public boolean mayHoldRecords() {
                return mayHoldRecords;
            }

            @Override
            public void watchTimers(LongSupplier firstMillis) {
                firstDueMillis = firstMillis;
            }

            @Override
            public boolean holdsRecords() {
                return firstDueMillis.getAsLong() != Long.MAX_VALUE;
            }

            @Override
            public boolean flush() {
                return !holdsRecords();
            }
        };
    }

    /** Whether the range may have inherited any. */
    boolean mayHoldRecords();

    /** @param firstMillis gives a time before which no held record is due */
    void watchTimers(LongSupplier firstMillis);

    /** It is also true while the range has yet to find out. */
    boolean holdsRecords();

    /** Lets all that the range holds go on, since a sender has been stopped and makes no progress. Returns whether none is left. */
    boolean flush();

    /** Records that are due up to this may go on. */
    default long dueLimitMillis() {
        return Long.MAX_VALUE - 1;
    }

    /** Up to this they may be started ahead, since no timer in event time can come between them. */
    default long aheadLimitMillis() {
        return dueLimitMillis();
    }

    /** Whether the watermark stays behind the held records. If not, they must go before any timer. */
    default boolean capsWatermark() {
        return false;
    }
}
