package dev.tidewater.engine.time;

import dev.tidewater.engine.port.BrokerClock;
import dev.tidewater.engine.storage.checkpoint.TableCut;

/**
 * When a record of one of the job's inputs reached Kafka: between the last confirmed end that lacked it and the first that had it. No
 * sender's clock has a part in it. The times are those of the {@link ProgressClock}.
 *
 * <p>The cuts have no tables unless the record is on the way to a lookup. They also lack a table whose brokers did not answer in time.
 *
 * @param afterMillis Kafka had not acknowledged the record by this time. It is {@link WatermarkRule#NONE} if nothing is known
 * @param byMillis Kafka had the record at this time
 * @param isGap whether nobody {@linkplain #isWatched watched} the record arrive, or the tables as they were then
 * @param cutBefore has only changes that Kafka had before it acknowledged the record
 * @param cut has every change that Kafka had acknowledged when it took the record. Outside a gap it has none from after the window
 * @param troubleMillis if the window is from ticks, when a controller had last found that Kafka did not answer; or {@link WatermarkRule#NONE}
 * @param isWide whether a node watched, but Kafka answered so slowly that the cut may be over {@link #WIDE_MILLIS} younger than the record
 */
public record RecordWindow(
        long afterMillis,
        long byMillis,
        boolean isGap,
        TableCut cutBefore,
        TableCut cut,
        long troubleMillis,
        boolean isWide) {
    /** Clocks are trusted only so far, so a timestamp cannot say more than a window that is no wider. */
    public static final long WIDE_MILLIS = BrokerClock.TOLERANCE_MILLIS;

    /** No node that watches leaves longer between two rounds of questions. */
    private static final long BETWEEN_ROUNDS_MILLIS = 300;

    /** Whether a node watched all through a window, given that it spent so much of it waiting for Kafka's answers. */
    public static boolean isWatched(long widthMillis, long waitedMillis) {
        return widthMillis <= Math.max(SourceTime.PROMPT_MILLIS, waitedMillis + BETWEEN_ROUNDS_MILLIS);
    }

    /** As a range has seen it by itself. */
    public RecordWindow(long afterMillis, long byMillis, boolean isGap, TableCut cutBefore, TableCut cut) {
        this(afterMillis, byMillis, isGap, cutBefore, cut, WatermarkRule.NONE, false);
    }

    /**
     * Takes the tables that the cut lacks from one that was found later. Nobody saw which version of those the record came to, so for them the
     * window is a gap that ends there.
     */
    public RecordWindow endingBy(TableCut later) {
        TableCut whole = cut.orElse(later);
        return whole.equals(cut)
                ? this
                : new RecordWindow(
                        afterMillis,
                        byMillis,
                        true,
                        isGap ? cutBefore : cut.orElse(cutBefore),
                        whole,
                        troubleMillis,
                        false);
    }
}
