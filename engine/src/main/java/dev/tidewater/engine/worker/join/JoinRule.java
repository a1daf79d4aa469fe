package dev.tidewater.engine.worker.join;

import dev.tidewater.engine.storage.checkpoint.JoinOrder;
import dev.tidewater.engine.time.ProgressClock;
import dev.tidewater.engine.time.SourceTime;
import dev.tidewater.engine.time.Stamper;
import dev.tidewater.engine.time.TimeOfDay;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** What one range of a join goes by, besides the records' own times, when it keeps a row and when it makes a {@link RowChoice}. */
final class JoinRule {
    private final ProgressClock clock;
    private final TimeOfDay timeOfDay;
    private final LongSupplier loadStartMillis;
    private final Supplier<Optional<JoinOrder>> order;
    private final BooleanSupplier keepsFloors;
    private final SweptDeletions deletions;

    /** No change that the range has applied, or has inherited, is known to have arrived after this time. */
    private long lastArrivalMillis;

    JoinRule(
            ProgressClock clock,
            TimeOfDay timeOfDay,
            LongSupplier loadStartMillis,
            Supplier<Optional<JoinOrder>> order,
            BooleanSupplier keepsFloors,
            SweptDeletions deletions) {
        this.deletions = deletions;
        this.clock = clock;
        this.timeOfDay = timeOfDay;
        this.loadStartMillis = loadStartMillis;
        this.order = order;
        this.keepsFloors = keepsFloors;
        this.lastArrivalMillis = clock.nowMillis();
    }

    SweptDeletions deletions() {
        return deletions;
    }

    /** A timestamp from the future would make a question of every old event that has no row. */
    void onDeletionSwept(long stampMillis) {
        deletions.onSwept(Math.min(stampMillis, timeOfDay.nowMillis()));
    }

    boolean goesBy(JoinOrder candidate) {
        return order.get().orElse(null) == candidate;
    }

    /**
     * The stream's progress up to which the row that a change has replaced is kept. An event that arrives after the change may still be
     * stamped before it. A join by arrival keeps the row too, since it may be told to go by stamps at any time.
     */
    long keptUntilMillis(long replacedMillis, Stamper stamper) {
        boolean stampsMayDecide = stamper != Stamper.OTHER;
        return replacedMillis + (stampsMayDecide ? SourceTime.LONGEST_DELIVERY.toMillis() : 0);
    }

    long keptUntilMillis(JoinState.EarlierRow row) {
        return keptUntilMillis(row.replacedMillis(), row.stamper());
    }

    /**
     * Whether the events that arrive after this one must see every change that it sees. By stamps they need not, and a broker's stamps see to it.
     * In a gap an early stamp gets the row of the gap's end, which must not be forced on the sound events behind it.
     */
    boolean bindsLaterEvents(SourceTime event) {
        return goesBy(JoinOrder.ARRIVAL)
                && event.isPrompt()
                && (event.stamper() == Stamper.SENDER || event.stamper() == Stamper.HELD_UP)
                && !isBackfill(event);
    }

    /** Whether the job's feature level allows {@link SenderFloors}. */
    boolean keepsFloors() {
        return keepsFloors.getAsBoolean();
    }

    /** It spares most events a look at {@link JoinState#FORGOTTEN}. */
    boolean mayHaveOutlivedItsRow(SourceTime event) {
        return (event.stamper() == Stamper.SENDER || event.stamper() == Stamper.HELD_UP)
                && event.hasStamp()
                && !goesBy(JoinOrder.ARRIVAL)
                && !mayBeBackfill(event)
                && event.stampMillis()
                        < timeOfDayAt(event.arrivedByMillis()) - SourceTime.LONGEST_DELIVERY.toMillis() / 3;
    }

    /** Whether an event may be from before the table's load, and so older than every version of its row that is left. */
    boolean mayBeBackfill(SourceTime event) {
        return event.stampMillis() < loadStartMillis.getAsLong();
    }

    boolean isBackfill(SourceTime event) {
        return mayBeBackfill(event) && loadStartMillis.getAsLong() != Long.MAX_VALUE;
    }

    void onChange(SourceTime change) {
        lastArrivalMillis = Math.max(lastArrivalMillis, change.sentAfterMillis());
    }

    /** It spares most events a look at the changes that are stamped before them. */
    boolean mayHaveChangesAfter(SourceTime event) {
        return event.arrivedByMillis() < lastArrivalMillis;
    }

    /** Compares two nodes' readings of the {@link ProgressClock}. They show nothing if only one of the nodes had followed a leap. */
    boolean isSurelyBefore(long millis, long laterMillis) {
        return millis < laterMillis
                && laterMillis <= clock.nowMillis()
                && !clock.precedesLeap(millis)
                && !clock.hasLeaptFar();
    }

    /** Whether Kafka did not have an event yet at a time that is longer after its timestamp than a sound sender takes. */
    boolean isStampedEarly(SourceTime event, long sentAfterMillis) {
        // Its reader's time of day and this node's must both say so, since either may be a little wrong.
        return event.dating() != SourceTime.Dating.BY_WINDOW
                && SourceTime.isEarly(event.stampMillis(), timeOfDayAt(sentAfterMillis));
    }

    long timeOfDayAt(long millis) {
        return clock.timeOfDayAt(millis, timeOfDay);
    }
}
