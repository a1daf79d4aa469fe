package dev.tidewater.engine.worker.migration;

import dev.tidewater.engine.storage.cell.PageQuery;
import java.time.Duration;
import java.util.function.DoubleSupplier;

/**
 * How many misses share a message. A message costs both ends as much as dozens of queries do, so the busier the loop is, the longer misses
 * are gathered, and the further each reads ahead. A loop that has nothing else to do while they wait becomes idle, and so sends them soon again.
 */
final class FetchBatching {
    private static final int MAX_QUERIES = 256;

    /** A message is read, sent and taken in as a whole. Only small ones let those three steps overlap. */
    private static final int BYTES_PER_MESSAGE = 128 << 10;

    static final long NANOS_BETWEEN_MESSAGES = Duration.ofMillis(2).toNanos();

    /** On a loop that is less idle than this, the time and the bytes grow in inverse proportion. */
    private static final double AMPLE_IDLE_SHARE = 0.5;

    private static final double MAX_STRETCH = 4;

    /** A key that reads ahead at several places must stay small. */
    private static final int MAX_WIDENED_BYTES = 1536;

    private final DoubleSupplier idleShare;

    FetchBatching(DoubleSupplier idleShare) {
        this.idleShare = idleShare;
    }

    boolean fillsAMessage(int misses, long expectedBytes) {
        return misses >= MAX_QUERIES || expectedBytes >= stretched(BYTES_PER_MESSAGE);
    }

    /**
     * With time to spare, a miss after a quiet time goes at once. On a busy loop all ranges send at the same instants, so that their messages
     * wake each thread on the way only once.
     */
    long nanosUntilSend(long nowNanos, long lastSentNanos) {
        long period = stretched(NANOS_BETWEEN_MESSAGES);
        return period > NANOS_BETWEEN_MESSAGES
                ? period - Math.floorMod(nowNanos, period)
                : Math.max(0, lastSentNanos + period - nowNanos);
    }

    /** To send some more cells costs far less than to ask for them later. */
    PageQuery widen(PageQuery query) {
        int aheadBytes = (int) Math.min(stretched(query.aheadBytes()), MAX_WIDENED_BYTES);
        return aheadBytes > query.aheadBytes() ? query.withAheadBytes(aheadBytes) : query;
    }

    private long stretched(long usual) {
        return (long) ((double) usual * Math.clamp(AMPLE_IDLE_SHARE / idleShare.getAsDouble(), 1, MAX_STRETCH));
    }
}
