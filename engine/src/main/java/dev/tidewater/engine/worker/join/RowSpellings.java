package dev.tidewater.engine.worker.join;

import dev.tidewater.api.Context;
import dev.tidewater.api.ValueState;
import dev.tidewater.api.spi.SourceMark;
import dev.tidewater.engine.time.SourceTime;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * Orders the changes of a row whose key has several spellings, within one call. Kafka puts those in different partitions, so in a load or a
 * backlog an older change can reach the join after a newer one.
 *
 * <p>The changes of one spelling keep their partition's order. Those of two go by their arrival at Kafka, and by their timestamps where that
 * cannot tell them apart.
 */
final class RowSpellings {
    /**
     * A change of the row.
     *
     * @param origin that of its {@link SourceMark}, which stands for its spelling
     * @param sentAfterMillis with the next, the {@linkplain SourceTime window} in which it reached Kafka
     */
    record Change(int origin, long stampMillis, long sentAfterMillis, long arrivedByMillis) {
        private boolean isOvertakenBy(Change other, JoinRule rule) {
            if (origin == other.origin || stampMillis < 0 || sentAfterMillis > other.arrivedByMillis) {
                return false;
            }
            return rule.isSurelyBefore(arrivedByMillis, other.sentAfterMillis)
                    || stampMillis < other.stampMillis
                    || (stampMillis == other.stampMillis && origin < other.origin);
        }
    }

    /**
     * The change that made the row what it is.
     *
     * @param historyFromMillis the timestamp of the last change that every event sees. The {@link RowHistory} has nothing from before it
     */
    record Latest(Change change, long historyFromMillis) {
        byte[] toBytes() {
            return ByteBuffer.allocate(Integer.BYTES + 4 * Long.BYTES)
                    .putInt(change.origin)
                    .putLong(change.stampMillis)
                    .putLong(change.sentAfterMillis)
                    .putLong(change.arrivedByMillis)
                    .putLong(historyFromMillis)
                    .array();
        }

        static Latest read(ByteBuffer in) {
            return new Latest(new Change(in.getInt(), in.getLong(), in.getLong(), in.getLong()), in.getLong());
        }
    }

    private final Context context;
    private final ValueState<Latest> latest;
    private final SourceTime source;
    private final Change change;

    private RowSpellings(Context context, SourceTime source, SourceMark mark) {
        // A loaded change has given up its stamp, and has that for its call's time.
        long stampMillis = source.hasStamp() ? source.stampMillis() : context.timestampMillis();
        this.context = context;
        this.latest = context.state(JoinState.SPELLING);
        this.source = source;
        this.change = new Change(mark.origin(), stampMillis, source.sentAfterMillis(), source.arrivedByMillis());
    }

    /** For the call's change. It is empty if that does not say how it was spelt. */
    static Optional<RowSpellings> of(Context context, SourceTime source) {
        return SourceMark.of(context).map(mark -> new RowSpellings(context, source, mark));
    }

    /** Deletes the note of a deleted row, once the table has delivered all that Kafka had at a time. */
    static void onSettled(Context context, long millis) {
        Latest last = context.state(JoinState.SPELLING).get();
        if (last != null && last.change.arrivedByMillis <= millis) {
            context.state(JoinState.SPELLING).clear();
        }
    }

    boolean isOvertaken(JoinRule rule) {
        Latest last = latest.get();
        return last != null && change.isOvertakenBy(last.change, rule);
    }

    /** Gives an overtaken change to the events that were sent between it and the next. */
    void placeInHistory(byte[] value) {
        Latest last = latest.get();
        if (last == null || change.stampMillis < last.historyFromMillis) {
            return;
        }
        RowHistory.of(context).insert(source, change.stampMillis, value);
        if (!source.hasStamp()) {
            latest.set(new Latest(last.change, change.stampMillis));
        }
    }

    /** @param isInHistory whether the row that the change has replaced is kept */
    void onApplied(boolean isInHistory, boolean hasRow) {
        Latest last = latest.get();
        long historyFromMillis = last == null ? -1 : last.historyFromMillis;
        latest.set(new Latest(change, isInHistory ? historyFromMillis : change.stampMillis));
        if (!hasRow) {
            context.timers().set(new JoinTimer(JoinTimer.Kind.SETTLE, source.readMillis(), 0).toTimer());
        }
    }
}
