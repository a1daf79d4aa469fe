package dev.tidewater.api.flow;

import dev.tidewater.api.Context;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Timer;
import dev.tidewater.api.flow.UpdatingWindows.Addition;
import dev.tidewater.api.flow.UpdatingWindows.Cell;
import dev.tidewater.api.spi.SkippedTimer;
import dev.tidewater.api.spi.SourceMark;
import dev.tidewater.api.spi.StoredFormats;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;

/**
 * Holds the records that were late for a window at their source, and reach a stage that is not so far yet.
 *
 * <p>Each lies in the windows' own map as the aggregate of that one record, under a number that no window can have. So a job's declared
 * states are the same at every feature level. Such a cell has its window in place of a revision, and counts as closed if its record is
 * in an {@link ArrivalTotals arrival total}.
 *
 * <p>When its turn comes, a record is added in the first of these ways that is open:
 *
 * <ol>
 *   <li>Its aggregate is merged.
 *   <li>The record itself is added, which the {@link HeldIndex} has kept.
 *   <li>The window takes the total as it was just after the record, which the cell has in place of a reported value. That serves a key
 *       with one sender, whose records need have no codec. Two spellings of a key count as two senders.
 *   <li>The window takes the whole total, which loses nothing but shows later corrections early.
 * </ol>
 */
final class HeldCorrections<V, A> {
    /** What a held record does to one of its windows. */
    record Correction<A>(long window, Addition<A> addition) {}

    /** A cell's number has some bits of its record's origin, then the generation, and then a count. */
    private static final int COUNT_BITS = 28;

    private static final int GENERATION_BITS = 8;
    private static final int ORIGIN_MASK = 0xff_ffff;

    /** Below feature level 3 the numbers begin here, and there is no index. */
    private static final long UNINDEXED = Long.MIN_VALUE;

    private static final long INDEXED = UNINDEXED + (1L << 60);

    private final MapSpec<Long, Cell<A>> cells;
    private final String tagStart;
    private final Aggregate<? super V, A> aggregate;
    private final CorrectionRule rule;
    private final HeldIndex<V> index;
    private final ArrivalTotals<A> totals;

    /** @param tagStart sorts after the tag of the timer that closes a window */
    HeldCorrections(
            MapSpec<Long, Cell<A>> cells,
            String tagStart,
            Aggregate<? super V, A> aggregate,
            CorrectionRule rule,
            HeldIndex<V> index) {
        this.cells = cells;
        this.tagStart = tagStart;
        this.aggregate = aggregate;
        this.rule = rule;
        this.index = index;
        this.totals = new ArrivalTotals<>(cells, aggregate);
    }

    void hold(long window, V value, SourceMark mark, long dueMillis, Context context) {
        boolean isIndexed = StoredFormats.holdsEveryCorrection(context);
        long first = firstNumberOf(isIndexed ? INDEXED : UNINDEXED, mark.origin(), mark.generation());
        long number = context.state(cells)
                .scan(first, first + (1L << COUNT_BITS))
                .descending()
                .first()
                .map(last -> last.getKey() + 1)
                .orElse(first);
        boolean merges = aggregate.merge().isPresent();
        if (isIndexed) {
            index.put(window, mark, number, merges ? null : value, context);
        }
        A alone = aggregate.copyOf(aggregate.add(null, value));
        A snapshot = null;
        if (rule.needsTotal()) {
            A total = totals.addHeld(window, soFar -> aggregate.add(soFar, value), context);
            snapshot = !merges && !index.keepsRecords() && rule.hasOneSender() ? aggregate.copyOf(total) : null;
            if (snapshot != null && index.hasSeveralOrigins(window, context)) {
                totals.onOvertaken(window, context);
            }
        }
        context.state(cells).put(number, new Cell<>(alone, snapshot, false, rule.needsTotal(), window));
        context.timers().set(new Ticket(dueMillis, mark, number, context.timestampMillis()).toTimer(tagStart));
    }

    /** Is told of each record that a window takes without holding it. */
    void onPassed(long window, Addition<A> addition, Context context) {
        if (StoredFormats.holdsEveryCorrection(context)) {
            totals.addPassing(window, addition, context);
        }
    }

    /**
     * Gives, one by one, what a record would overtake in a window, since a growth has moved its key to a partition with a lower watermark.
     * Those cells stay as reported until their timers fire, so that their numbers are not used again.
     */
    void takeOvertaken(long window, SourceMark mark, Consumer<Addition<A>> adder, Context context) {
        if (mark.generation() == 0) {
            return;
        }
        long until = firstNumberOf(UNINDEXED, mark.origin(), mark.generation());
        for (Map.Entry<Long, Cell<A>> entry :
                context.state(cells).entries(firstNumberOf(UNINDEXED, mark.origin(), 0), until)) {
            if (entry.getValue().revision() == window) {
                takeEarly(entry.getKey(), Optional.empty(), context).ifPresent(adder);
            }
        }
        if (StoredFormats.holdsEveryCorrection(context)) {
            index.takeBefore(window, mark, context)
                    .forEach(entry ->
                            takeEarly(entry.number(), entry.record(), context).ifPresent(adder));
        }
    }

    boolean owns(Timer timer) {
        return timer.tag().startsWith(tagStart);
    }

    Ticket ticketOf(Timer timer) {
        return Ticket.of(timer, tagStart);
    }

    /** Empty if the record has been taken early. */
    Optional<Long> windowOf(Ticket ticket, Context context) {
        return Optional.ofNullable(context.state(cells).get(ticket.number()))
                .filter(cell -> !cell.isReported())
                .map(Cell::revision);
    }

    /** Empty if the record has been taken early. */
    Optional<Addition<A>> take(Ticket ticket, Context context) {
        return remove(ticket, context).map(cell -> additionOf(cell, takeRecord(ticket, cell, context), context));
    }

    /** Gives up a record. If a total has that record already, only its correction is given up, and the window takes the total. */
    Optional<Correction<A>> skip(Ticket ticket, Context context) {
        Cell<A> cell = remove(ticket, context).orElse(null);
        if (cell == null) {
            return Optional.empty();
        }
        if (ticket.number() >= INDEXED) {
            index.remove(cell.revision(), ticket.mark(), ticket.number(), context);
        }
        Optional<ArrivalTotals.Total<A>> total = totalOf(cell, context);
        SkippedTimer.giveUp(total.isPresent() ? null : aggregate.codec().encode(cell.value()), context);
        total.ifPresent(present -> totals.onReleased(cell.revision(), true, context));
        return total.filter(ArrivalTotals.Total::awaitsOnlyOne)
                .map(last -> new Correction<>(cell.revision(), soFar -> last.value()));
    }

    private Optional<Cell<A>> remove(Ticket ticket, Context context) {
        Optional<Cell<A>> cell = Optional.ofNullable(context.state(cells).get(ticket.number()));
        context.state(cells).remove(ticket.number());
        return cell.filter(held -> !held.isReported());
    }

    private Optional<V> takeRecord(Ticket ticket, Cell<A> cell, Context context) {
        return ticket.number() >= INDEXED
                ? index.take(cell.revision(), ticket.mark(), ticket.number(), context)
                : Optional.empty();
    }

    private Optional<Addition<A>> takeEarly(long number, Optional<V> record, Context context) {
        Cell<A> cell = context.state(cells).get(number);
        if (cell == null || cell.isReported()) {
            return Optional.empty();
        }
        context.state(cells).put(number, new Cell<>(cell.value(), null, true, false, cell.revision()));
        return Optional.of(additionOf(cell, record, context));
    }

    private Addition<A> additionOf(Cell<A> cell, Optional<V> record, Context context) {
        long window = cell.revision();
        ArrivalTotals.Total<A> total = totalOf(cell, context).orElse(null);
        Optional<Addition<A>> own = aggregate
                .merge()
                .map(merge -> merging(merge, cell.value()))
                .or(() -> record.map(value -> soFar -> aggregate.add(soFar, value)));
        if (total == null) {
            Addition<A> addition = own.orElseThrow(() -> new IllegalStateException("state " + cells.name()
                    + " holds a late record as an aggregate; give the window's aggregate its merging(...) back"));
            onPassed(window, addition, context);
            return addition;
        }
        Optional<Addition<A>> exact = own.or(() -> Optional.ofNullable(cell.reported())
                        .filter(snapshot -> !total.wasOvertaken() && !total.awaitsOnlyOne())
                        .map(snapshot -> soFar -> snapshot))
                .filter(addition -> !total.isTaken() && !(rule.keepsSequence() && total.awaitsOnlyOne()));
        totals.onReleased(window, exact.isEmpty(), context);
        return exact.orElse(soFar -> aggregate.copyOf(total.value()));
    }

    private Optional<ArrivalTotals.Total<A>> totalOf(Cell<A> cell, Context context) {
        return cell.isClosed() ? totals.of(cell.revision(), context) : Optional.empty();
    }

    private Addition<A> merging(BinaryOperator<A> merge, A part) {
        return soFar -> soFar == null ? aggregate.copyOf(part) : merge.apply(soFar, aggregate.copyOf(part));
    }

    private static long firstNumberOf(long start, int origin, int generation) {
        long sender =
                ((long) (origin & ORIGIN_MASK) << GENERATION_BITS) | Math.min(generation, (1 << GENERATION_BITS) - 1);
        return start + (sender << COUNT_BITS);
    }
}
