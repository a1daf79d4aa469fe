package dev.tidewater.engine.worker.join;

import dev.tidewater.engine.storage.checkpoint.JoinOrder;
import dev.tidewater.engine.time.SourceTime;
import dev.tidewater.engine.time.Stamper;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.worker.join.JoinState.EarlierRow;
import dev.tidewater.engine.worker.join.JoinState.Summary;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Chooses the version of its row that one event sees.
 *
 * <p>There are two orders of an event and a change: that of their timestamps, and that in which they reached Kafka. A change is
 * <em>disputed</em> if the two contradict each other by more than a sound sender's delay. A record that was held up and a wrong clock
 * then look alike, and need opposite rows, so only an operator's {@link JoinOrder} can decide. The order of arrival is that of the records'
 * {@linkplain dev.tidewater.engine.time.RecordWindow windows}, which are the same in a backlog as in calm.
 *
 * <p>A change that surely came after an event is no question, however it is stamped: a job that kept up would have joined the event without it.
 */
final class RowChoice {
    /** Of two ranges that keep up, one may read this much later than the other. */
    private static final long READ_JITTER_MILLIS = 100;

    private final JoinRule rule;
    private final RowHistory history;
    private final Summary summary;
    private final SourceTime event;
    private final long streamMillis;

    /** By their timestamps it sees the changes up to this key. */
    private final long stampedKey;

    private boolean hasMetDispute;

    /** @param streamMillis the stream's progress when the event arrived */
    RowChoice(JoinRule rule, RowHistory history, Summary summary, SourceTime event, long streamMillis) {
        this.rule = rule;
        this.history = history;
        this.summary = summary;
        this.event = event;
        this.streamMillis = streamMillis;
        this.stampedKey = history.keyOf(event.stampMillis(), summary);
    }

    /**
     * The first change that the event does not see, with the row before it. It is empty if the event sees the present row.
     *
     * @throws JoinOrderException if a dispute decides between different rows, and no operator has said what to go by
     */
    Optional<Map.Entry<Long, EarlierRow>> choose(String stage, Supplier<byte[]> presentRow) {
        if (rule.goesBy(JoinOrder.STAMPS)) {
            return firstUnseen(this::seesByStamps);
        }
        if (isExplained(event.stamper())) {
            return firstUnseenInTime(change -> seesByStamps(change) && !isTooLate(change));
        }
        Optional<Map.Entry<Long, EarlierRow>> byArrival = firstUnseenByArrival(this::seesByArrival);
        if (hasMetDispute && !rule.goesBy(JoinOrder.ARRIVAL)) {
            byte[] row = rowBefore(byArrival, presentRow);
            byte[] byStamps = rowBefore(firstUnseen(this::seesByStamps), presentRow);
            byte[] withoutDisputes = rowBefore(firstUnseenInTime(this::seesUnlessDisputed), presentRow);
            if (!Arrays.equals(row, byStamps) && !Arrays.equals(row, withoutDisputes)) {
                throw JoinOrderException.disputed(stage, event.stampMillis());
            }
        }
        return byArrival;
    }

    private static byte[] rowBefore(Optional<Map.Entry<Long, EarlierRow>> unseen, Supplier<byte[]> presentRow) {
        return unseen.map(change -> change.getValue().value()).orElseGet(presentRow);
    }

    private Optional<Map.Entry<Long, EarlierRow>> firstUnseenByArrival(Predicate<Map.Entry<Long, EarlierRow>> sees) {
        boolean missesOlderStamps = rule.mayHaveChangesAfter(event)
                && history.lastUpTo(stampedKey).filter(this::cameLater).isPresent();
        long passedMillis = rule.goesBy(JoinOrder.ARRIVAL) ? summary.passedStampMillis() : -1;
        return firstUnseenAfter(Math.max(passedMillis, missesOlderStamps ? -1 : stampedKey), sees);
    }

    /** For a rule that leaves out the changes which are {@linkplain #isTooLate too late}, although they are stamped first. */
    private Optional<Map.Entry<Long, EarlierRow>> firstUnseenInTime(Predicate<Map.Entry<Long, EarlierRow>> sees) {
        return event.hasWindow() ? firstUnseenByArrival(sees) : firstUnseen(sees);
    }

    private Optional<Map.Entry<Long, EarlierRow>> firstUnseen(Predicate<Map.Entry<Long, EarlierRow>> sees) {
        return firstUnseenAfter(stampedKey, sees);
    }

    private Optional<Map.Entry<Long, EarlierRow>> firstUnseenAfter(
            long seenUpToMillis, Predicate<Map.Entry<Long, EarlierRow>> sees) {
        return history.firstUnseen(seenUpToMillis, summary.newestStampMillis(), sees);
    }

    private boolean seesByStamps(Map.Entry<Long, EarlierRow> change) {
        return hasTwoOrders(change.getValue())
                ? isStampedFirst(change) || isLoadedFor(change.getValue()) || isOldAndStampedAhead(change)
                : seesUndisputed(change);
    }

    /** A timestamp from the future hides its change only for as long as rows are sure to be kept. */
    private boolean isOldAndStampedAhead(Map.Entry<Long, EarlierRow> change) {
        EarlierRow row = change.getValue();
        return rule.keptUntilMillis(row) < streamMillis
                && EarlierRow.stampOf(change) > rule.timeOfDayAt(row.replacedMillis()) + SourceTime.SENDING_MILLIS;
    }

    private boolean seesByArrival(Map.Entry<Long, EarlierRow> change) {
        boolean cameEarlier = cameEarlier(change);
        boolean isDisputed = cameEarlier || cameLater(change);
        hasMetDispute |= isDisputed;
        return isDisputed ? cameEarlier : seesUndisputed(change);
    }

    private boolean seesUnlessDisputed(Map.Entry<Long, EarlierRow> change) {
        if (cameEarlier(change)) {
            return seesByStamps(change);
        }
        return seesUndisputed(change) && !isTooLate(change);
    }

    /** Until records have windows, such a change is a dispute instead. */
    private boolean isTooLate(Map.Entry<Long, EarlierRow> change) {
        return event.hasWindow() && cameLater(change);
    }

    private boolean isStampedFirst(Map.Entry<Long, EarlierRow> change) {
        return EarlierRow.stampOf(change) <= event.stampMillis();
    }

    private boolean seesUndisputed(Map.Entry<Long, EarlierRow> change) {
        return isStampedFirst(change) || isLoadedFor(change.getValue()) || follows(change);
    }

    /** Whether a change is disputed because it is stamped after the event, and came before it or may well have. */
    private boolean cameEarlier(Map.Entry<Long, EarlierRow> change) {
        EarlierRow row = change.getValue();
        long aheadMillis = EarlierRow.stampOf(change) - event.stampMillis();
        long sentAfterMillis = Math.max(event.sentAfterMillis(), streamMillis);
        if (aheadMillis <= 0 || !mayBeDisputed(row) || isLoadedFor(row)) {
            return false;
        }
        if (follows(change)) {
            long arrivalMillis = isPassed(change) ? Math.max(sentAfterMillis, row.replacedMillis()) : sentAfterMillis;
            return aheadMillis > row.replacedMillis() - arrivalMillis + SourceTime.SENDING_MILLIS;
        }
        // In a gap a stamp stands for the arrival, unless Kafka is known not to have had the event by then.
        return !(event.isPrompt() && row.wasPrompt())
                && sentAfterMillis != WatermarkRule.NONE
                && rule.isStampedEarly(event, sentAfterMillis)
                && row.sentAfterMillis() <= event.arrivedByMillis()
                && (row.replacedMillis() <= event.arrivedByMillis()
                        || EarlierRow.stampOf(change) <= rule.timeOfDayAt(event.arrivedByMillis()));
    }

    /** Whether a change is stamped no later than the event, and came too long after it for that to be true of sound senders. */
    private boolean cameLater(Map.Entry<Long, EarlierRow> change) {
        EarlierRow row = change.getValue();
        long behindMillis = event.stampMillis() - EarlierRow.stampOf(change);
        return behindMillis >= 0
                && mayBeDisputed(row)
                && (event.hasWindow() || !isExplained(row.stamper()))
                && rule.isSurelyBefore(event.arrivedByMillis(), row.sentAfterMillis())
                && behindMillis > event.arrivedByMillis() - row.sentAfterMillis() + SourceTime.SENDING_MILLIS;
    }

    /**
     * Whether the event counts as sent after a change. That is certain if Kafka had the change before the event's window began. Of two that
     * were seen to arrive together, it is assumed if their timestamps are too far apart to be true, even of a sender that took its time.
     */
    private boolean follows(Map.Entry<Long, EarlierRow> change) {
        EarlierRow row = change.getValue();
        if (isPassed(change) || row.replacedMillis() < event.sentAfterMillis()) {
            return true;
        }
        return event.isPrompt()
                && row.wasPrompt()
                && mayHaveComeFirst(row)
                && EarlierRow.stampOf(change) - event.stampMillis()
                        > row.replacedMillis() - event.sentAfterMillis() + SourceTime.SENDING_MILLIS;
    }

    /** A window from a backlog may end a whole tick after its record came. One that ends with a prompt read ends soon after. */
    private boolean mayHaveComeFirst(EarlierRow row) {
        boolean goesByWindows = (event.isFromBacklog() || row.wasFromBacklog()) && row.stamper() != Stamper.OTHER;
        return row.replacedMillis() <= event.arrivedByMillis() + READ_JITTER_MILLIS
                || (goesByWindows && row.sentAfterMillis() < event.arrivedByMillis());
    }

    private boolean isPassed(Map.Entry<Long, EarlierRow> change) {
        return summary.hasPassed(change, streamMillis);
    }

    private boolean isLoadedFor(EarlierRow replaced) {
        return rule.mayBeBackfill(event) && replaced.wasLoaded();
    }

    private boolean mayBeDisputed(EarlierRow replaced) {
        return !rule.isBackfill(event) && mayDisagree(event.stamper(), replaced.stamper());
    }

    /** Whether the timestamps of two records can contradict the order of their arrival. */
    static boolean mayDisagree(Stamper one, Stamper other) {
        return one != Stamper.OTHER && other != Stamper.OTHER && (one != Stamper.BROKER || other != Stamper.BROKER);
    }

    /** Nobody could see when the records were sent that senders have kept through an outage of Kafka, so they go by their timestamps. */
    private boolean isExplained(Stamper stamper) {
        return stamper == Stamper.HELD_UP && !rule.goesBy(JoinOrder.ARRIVAL);
    }

    /** The stamp of a backfill, or of what a timer has emitted, does not claim to say when it was sent. */
    private boolean hasTwoOrders(EarlierRow replaced) {
        return event.stamper() != Stamper.OTHER && replaced.stamper() != Stamper.OTHER && !rule.isBackfill(event);
    }
}
