package dev.tidewater.engine.worker.join;

import dev.tidewater.api.Context;
import dev.tidewater.api.ValueState;
import dev.tidewater.api.spi.SourceMark;
import dev.tidewater.engine.port.Senders;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.time.ProgressClock;
import dev.tidewater.engine.time.SourceTime;
import dev.tidewater.engine.time.Stamper;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.worker.join.JoinState.EarlierRow;
import dev.tidewater.engine.worker.join.JoinState.Summary;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;

/**
 * Puts a row's changes in the order in which Kafka got them, within one call. They lie in several partitions, or are read by several ranges, if the
 * table is behind a {@code keyBy}, has grown, or has several spellings of a key. So in a load or a backlog an older change can reach the join after a
 * newer one.
 *
 * <p>Offsets order the changes of one partition. Those of two go by the windows in which they reached Kafka, and by their timestamps if these overlap.
 * Only windows compare across two topics, and within a partition across a reset that has rewound its input.
 */
final class RowOrder {
    /** A partition's name has its index in the low bits, then its input's last rewind, and then its topic. */
    private static final int INDEX_BITS = 20;

    private static final int REWIND_BITS = 16;
    private static final long REWIND_MASK = ((1L << REWIND_BITS) - 1) << INDEX_BITS;
    private static final int TOPIC_SHIFT = INDEX_BITS + REWIND_BITS;

    /**
     * A change of the row.
     *
     * @param origin with the partition, the offset and the sender, that of its {@link SourceMark}
     * @param sentAfterMillis with the next, the {@linkplain SourceTime window} in which it reached Kafka
     */
    record Change(
            int origin,
            long partition,
            long offset,
            long stampMillis,
            long sentAfterMillis,
            long arrivedByMillis,
            int sender) {
        static final int BYTES = 2 * Integer.BYTES + 5 * Long.BYTES;

        static Change readFrom(ByteBuffer in) {
            return new Change(
                    in.getInt(), in.getLong(), in.getLong(), in.getLong(), in.getLong(), in.getLong(), in.getInt());
        }

        ByteBuffer writeTo(ByteBuffer out) {
            return out.putInt(origin)
                    .putLong(partition)
                    .putLong(offset)
                    .putLong(stampMillis)
                    .putLong(sentAfterMillis)
                    .putLong(arrivedByMillis)
                    .putInt(sender);
        }

        private boolean hasPartition() {
            return partition != SourceMark.UNKNOWN_PARTITION;
        }
    }

    /**
     * The change that made the row what it is. Its offset and sender are stored only with its partition.
     *
     * @param historyFromMillis the timestamp of the last change that every event sees. The {@link RowHistory} has nothing from before it
     */
    record Latest(Change change, long historyFromMillis) {
        byte[] toBytes() {
            ByteBuffer out = ByteBuffer.allocate(
                            Long.BYTES + (change.hasPartition() ? Change.BYTES : Integer.BYTES + 3 * Long.BYTES))
                    .putInt(change.origin)
                    .putLong(change.stampMillis)
                    .putLong(change.sentAfterMillis)
                    .putLong(change.arrivedByMillis)
                    .putLong(historyFromMillis);
            if (change.hasPartition()) {
                out.putLong(change.partition).putLong(change.offset).putInt(change.sender);
            }
            return out.array();
        }

        static Latest read(ByteBuffer in) {
            int origin = in.getInt();
            long stampMillis = in.getLong();
            long sentAfterMillis = in.getLong();
            long arrivedByMillis = in.getLong();
            long historyFromMillis = in.getLong();
            long partition = in.hasRemaining() ? in.getLong() : SourceMark.UNKNOWN_PARTITION;
            long offset = in.hasRemaining() ? in.getLong() : -1;
            int sender = in.hasRemaining() ? in.getInt() : Senders.UNKNOWN;
            return new Latest(
                    new Change(origin, partition, offset, stampMillis, sentAfterMillis, arrivedByMillis, sender),
                    historyFromMillis);
        }
    }

    private final Context context;
    private final JoinRule rule;
    private final SourceTime source;
    private final Change change;
    private final boolean winsATie;

    /**
     * @param callMillis the time of the change's call. A loaded change has given up its stamp, and has that here
     * @param winsATie whether it comes before another partition's change with the same timestamp
     */
    RowOrder(Context context, JoinRule rule, SourceTime source, long callMillis, SourceMark mark, boolean winsATie) {
        long stampMillis = source.hasStamp() ? source.stampMillis() : callMillis;
        this.context = context;
        this.rule = rule;
        this.source = source;
        this.change = new Change(
                mark.origin(),
                mark.partition(),
                mark.offset(),
                stampMillis,
                source.sentAfterMillis(),
                source.arrivedByMillis(),
                mark.sender());
        this.winsATie = winsATie;
    }

    /**
     * For the call's change. It is empty if that does not say where it comes from. Of two with one timestamp a deletion comes first: a sender that
     * respells a row deletes it and writes it again at once, whereas one that deletes it does so under the row's own spelling too.
     */
    static Optional<RowOrder> of(Context context, JoinRule rule, SourceTime source, boolean isDeletion) {
        return SourceMark.of(context)
                .map(mark -> new RowOrder(context, rule, source, context.timestampMillis(), mark, isDeletion));
    }

    /** Names a partition in the present reading of its topic. A job from a savepoint of the same topic goes on with that reading. */
    static long nameOf(String topic, InputState input, int index) {
        long lastReset = input.resets().stream()
                .filter(InputState.Reset::rewinds)
                .mapToLong(reset -> reset.firstEpoch().number())
                .max()
                .orElse(0);
        long ofTopic = (input.topicId().low() + 31L * topic.hashCode()) << TOPIC_SHIFT;
        return (ofTopic | ((lastReset << INDEX_BITS) & REWIND_MASK) | index) & Long.MAX_VALUE;
    }

    /** Deletes the note of a deleted row, once the table has delivered all that Kafka had at a time. */
    static void onSettled(Context context, long millis) {
        Latest last = context.state(JoinState.LATEST_CHANGE).get();
        if (last != null && last.change.arrivedByMillis <= millis) {
            context.state(JoinState.LATEST_CHANGE).clear();
        }
    }

    Change change() {
        return change;
    }

    boolean isOvertaken() {
        Latest last = latest().get();
        return last != null && isOvertakenBy(last.change);
    }

    boolean isOvertakenBy(Change other) {
        boolean arePlaced = change.hasPartition() && other.hasPartition();
        if (arePlaced && change.partition == other.partition) {
            // One sender's key keeps its order on the way here. An offset may be read again after a reset, or be used
            // again after a loss.
            return change.origin != other.origin
                    && change.offset < other.offset
                    && change.sentAfterMillis <= other.arrivedByMillis;
        }
        long difference = change.partition ^ other.partition;
        boolean isOfAnotherReading = arePlaced && (difference >>> TOPIC_SHIFT != 0 || (difference & ~REWIND_MASK) == 0);
        // Such a key has moved in a growth, and its earlier partition is read first. Only a writer that learnt late of
        // the growth makes that wrong, and no producer goes back to a lower number of partitions.
        boolean isOfOneSender = change.sender != Senders.UNKNOWN && change.sender == other.sender;
        boolean keepsItsPlace = change.origin == other.origin
                && (isOfOneSender || change.stampMillis == other.stampMillis || !(arePlaced && stampTellsArrival()));
        return (isOfAnotherReading || keepsItsPlace)
                ? arePlaced && rule.isSurelyBefore(change.arrivedByMillis, other.sentAfterMillis)
                : precedes(other.stampMillis, other.sentAfterMillis, other.arrivedByMillis);
    }

    /** A timestamp that lies before its window, or has none, may be the time from which a row is valid. */
    private boolean stampTellsArrival() {
        return source.stamper() == Stamper.BROKER
                || (source.dating() == SourceTime.Dating.BY_WINDOW && change.sentAfterMillis != WatermarkRule.NONE);
    }

    /** Whether the call's change came before one of another partition. */
    private boolean precedes(long stampMillis, long sentAfterMillis, long arrivedByMillis) {
        if (change.stampMillis < 0 || change.sentAfterMillis > arrivedByMillis) {
            return false;
        }
        if (rule.isSurelyBefore(change.arrivedByMillis, sentAfterMillis)) {
            return true;
        }
        boolean isEarly = source.dating() == SourceTime.Dating.BY_WINDOW_AFTER_STAMP;
        boolean isOtherEarly = sentAfterMillis != WatermarkRule.NONE
                && SourceTime.isEarly(stampMillis, rule.timeOfDayAt(sentAfterMillis));
        // A stamp from before its own window says nothing beside a sound one, so any other evidence counts first.
        boolean isOneEarly = source.hasWindow() && isEarly != isOtherEarly;
        if (isOneEarly && showsWhichCameFirst(sentAfterMillis, arrivedByMillis)) {
            return change.arrivedByMillis < arrivedByMillis && sentAfterMillis != WatermarkRule.NONE;
        }
        // Two such stamps may still be in order, unless the other change was seen to arrive long before this one was
        // found.
        if (isEarly
                && arrivedByMillis <= sentAfterMillis + SourceTime.PROMPT_MILLIS
                && change.arrivedByMillis > arrivedByMillis + SourceTime.PROMPT_MILLIS) {
            return false;
        }
        return change.stampMillis == stampMillis ? winsATie : change.stampMillis < stampMillis;
    }

    /**
     * Whether the ends of two windows that overlap, or else the order of reading, tell which change was first. They do if either change was seen to
     * arrive, or the other was there before the job. Within one gap or one tick of a backlog, they tell only which partition was read first.
     */
    private boolean showsWhichCameFirst(long sentAfterMillis, long arrivedByMillis) {
        boolean wasEitherSeen = source.isPrompt() || arrivedByMillis <= sentAfterMillis + SourceTime.PROMPT_MILLIS;
        boolean areOfOneTick = source.isFromBacklog()
                && Math.abs(change.arrivedByMillis - arrivedByMillis) <= ProgressClock.TOLERANCE_MILLIS;
        return (wasEitherSeen && !areOfOneTick)
                || (sentAfterMillis == WatermarkRule.NONE && change.sentAfterMillis != WatermarkRule.NONE);
    }

    private boolean precedes(Map.Entry<Long, EarlierRow> other) {
        EarlierRow row = other.getValue();
        return precedes(EarlierRow.stampOf(other), row.sentAfterMillis(), row.replacedMillis());
    }

    /** Gives an overtaken change to the events that were sent between it and the next, and returns the summary that follows. */
    Summary placeInHistory(byte[] value, Summary summary) {
        Latest last = latest().get();
        if (last == null || change.stampMillis < last.historyFromMillis) {
            return summary;
        }
        if (!source.hasStamp()) {
            latest().set(new Latest(last.change, change.stampMillis));
        }
        return RowHistory.of(context).insert(source, value, summary, this::precedes);
    }

    /** @param isInHistory whether the row that the change has replaced is kept */
    void onApplied(boolean isInHistory, boolean hasRow) {
        Latest last = latest().get();
        long historyFromMillis = last == null ? -1 : last.historyFromMillis;
        latest().set(new Latest(change, isInHistory ? historyFromMillis : change.stampMillis));
        if (!hasRow) {
            context.timers().set(new JoinTimer(JoinTimer.Kind.SETTLE, source.readMillis(), 0).toTimer());
        }
    }

    private ValueState<Latest> latest() {
        return context.state(JoinState.LATEST_CHANGE);
    }
}
