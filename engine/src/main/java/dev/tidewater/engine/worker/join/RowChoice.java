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
 * then look alike, and need opposite rows, so only an operator's {@link JoinOrder} can decide.
 */
final class RowChoice {
    private final JoinRule rule;
    private final RowHistory history;
    private final Summary summary;
    private final SourceTime event;
    private final long streamMillis;
    private boolean hasMetDispute;

    /** @param streamMillis the stream's progress when the event arrived */
    RowChoice(JoinRule rule, RowHistory history, Summary summary, SourceTime event, long streamMillis) {
        this.rule = rule;
        this.history = history;
        this.summary = summary;
        this.event = event;
        this.streamMillis = streamMillis;
    }

    /**
     * The first change that the event does not see, with the row before it. It is empty if the event sees the present row.
     *
     * @throws JoinOrderException if a dispute decides between different rows, and no operator has said what to go by
     */
    Optional<Map.Entry<Long, EarlierRow>> choose(String stage, Supplier<byte[]> presentRow) {
        if (rule.goesBy(JoinOrder.STAMPS) || isExplained(event.stamper())) {
            return firstUnseen(this::seesByStamps);
        }
        Optional<Map.Entry<Long, EarlierRow>> byArrival = firstUnseenByArrival();
        if (hasMetDispute && !rule.goesBy(JoinOrder.ARRIVAL)) {
            byte[] row = rowBefore(byArrival, presentRow);
            byte[] byStamps = rowBefore(firstUnseen(this::seesByStamps), presentRow);
            byte[] withoutDisputes = rowBefore(
                    firstUnseen(change -> cameEarlier(change) ? seesByStamps(change) : seesUndisputed(change)),
                    presentRow);
            if (!Arrays.equals(row, byStamps) && !Arrays.equals(row, withoutDisputes)) {
                throw JoinOrderException.disputed(stage, event.stampMillis());
            }
        }
        return byArrival;
    }

    private static byte[] rowBefore(Optional<Map.Entry<Long, EarlierRow>> unseen, Supplier<byte[]> presentRow) {
        return unseen.map(change -> change.getValue().value()).orElseGet(presentRow);
    }

    private Optional<Map.Entry<Long, EarlierRow>> firstUnseenByArrival() {
        boolean missesOlderStamps = rule.mayHaveChangesAfter(event)
                && history.lastUpTo(event.stampMillis()).filter(this::cameLater).isPresent();
        long passedMillis = rule.goesBy(JoinOrder.ARRIVAL) ? summary.passedStampMillis() : -1;
        return firstUnseenAfter(
                Math.max(passedMillis, missesOlderStamps ? -1 : event.stampMillis()), this::seesByArrival);
    }

    private Optional<Map.Entry<Long, EarlierRow>> firstUnseen(Predicate<Map.Entry<Long, EarlierRow>> sees) {
        return firstUnseenAfter(event.stampMillis(), sees);
    }

    private Optional<Map.Entry<Long, EarlierRow>> firstUnseenAfter(
            long seenUpToMillis, Predicate<Map.Entry<Long, EarlierRow>> sees) {
        return history.firstUnseen(seenUpToMillis, summary.newestStampMillis(), sees);
    }

    private boolean seesByStamps(Map.Entry<Long, EarlierRow> change) {
        return hasTwoOrders(change.getValue())
                ? change.getKey() <= event.stampMillis()
                        || isLoadedFor(change.getValue())
                        || rule.keptUntilMillis(change.getValue()) < streamMillis
                : seesUndisputed(change);
    }

    private boolean seesByArrival(Map.Entry<Long, EarlierRow> change) {
        boolean cameEarlier = cameEarlier(change);
        boolean isDisputed = cameEarlier || cameLater(change);
        hasMetDispute |= isDisputed;
        return isDisputed ? cameEarlier : seesUndisputed(change);
    }

    private boolean seesUndisputed(Map.Entry<Long, EarlierRow> change) {
        return change.getKey() <= event.stampMillis() || isLoadedFor(change.getValue()) || follows(change);
    }

    /** Whether a change is disputed because it is stamped after the event, and came before it or may well have. */
    private boolean cameEarlier(Map.Entry<Long, EarlierRow> change) {
        EarlierRow row = change.getValue();
        long aheadMillis = change.getKey() - event.stampMillis();
        long sentAfterMillis = Math.max(event.sentAfterMillis(), streamMillis);
        if (aheadMillis <= 0 || !mayBeDisputed(row) || isLoadedFor(row)) {
            return false;
        }
        if (follows(change)) {
            long arrivalMillis = isPassed(change) ? Math.max(sentAfterMillis, row.replacedMillis()) : sentAfterMillis;
            return aheadMillis > row.replacedMillis() - arrivalMillis + SourceTime.SENDING_MILLIS;
        }
        // In a backlog a stamp stands for the arrival, unless Kafka is known not to have had the event by then.
        return !(event.isPrompt() && row.wasPrompt())
                && sentAfterMillis != WatermarkRule.NONE
                && event.stampMillis() < rule.timeOfDayAt(sentAfterMillis) - SourceTime.SENDING_MILLIS
                && row.sentAfterMillis() <= event.readMillis()
                && (row.replacedMillis() <= event.readMillis()
                        || change.getKey() <= rule.timeOfDayAt(event.readMillis()));
    }

    /** Whether a change is disputed because it is stamped no later than the event, and came after it. */
    private boolean cameLater(Map.Entry<Long, EarlierRow> change) {
        EarlierRow row = change.getValue();
        long behindMillis = event.stampMillis() - change.getKey();
        return behindMillis >= 0
                && mayBeDisputed(row)
                && !isExplained(row.stamper())
                && rule.isSurelyBefore(event.readMillis(), row.sentAfterMillis())
                && behindMillis > event.readMillis() - row.sentAfterMillis() + SourceTime.SENDING_MILLIS;
    }

    private boolean follows(Map.Entry<Long, EarlierRow> change) {
        EarlierRow row = change.getValue();
        return isPassed(change) || event.follows(change.getKey(), row.replacedMillis(), row.wasPrompt());
    }

    private boolean isPassed(Map.Entry<Long, EarlierRow> change) {
        return summary.hasPassed(change, streamMillis);
    }

    private boolean isLoadedFor(EarlierRow replaced) {
        return rule.mayBeBackfill(event) && replaced.wasLoaded();
    }

    private boolean mayBeDisputed(EarlierRow replaced) {
        return hasTwoOrders(replaced) && (event.stamper() != Stamper.BROKER || replaced.stamper() != Stamper.BROKER);
    }

    /** What senders have kept through an outage of Kafka is a backlog, and goes by its timestamps like any other. */
    private boolean isExplained(Stamper stamper) {
        return stamper == Stamper.HELD_UP && !rule.goesBy(JoinOrder.ARRIVAL);
    }

    /** The stamp of a backfill, or of what a timer has emitted, does not claim to say when it was sent. */
    private boolean hasTwoOrders(EarlierRow replaced) {
        return event.stamper() != Stamper.OTHER && replaced.stamper() != Stamper.OTHER && !rule.isBackfill(event);
    }
}
