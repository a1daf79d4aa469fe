package dev.tidewater.api.flow;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Context;
import dev.tidewater.api.KeyState;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Timer;
import dev.tidewater.api.flow.ArrivalTotals.Total;
import dev.tidewater.api.flow.UpdatingWindows.Cell;
import dev.tidewater.api.spi.SkippedTimer;
import dev.tidewater.api.spi.SourceMark;
import dev.tidewater.api.spi.StoredFormats;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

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
 *   <li>The record itself is added, if it has a codec and so was {@linkplain KeptRecords kept}.
 *   <li>The window takes the record's {@linkplain HeldSnapshots snapshot}.
 *   <li>The window takes its total, if no other record is held.
 * </ol>
 *
 * <p>If none is open the call fails, since any value that it could give would show other records too.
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
    private final HeldIndex index;
    private final KeptRecords<V> records;
    private final HeldSnapshots<A> snapshots;
    private final ArrivalTotals<A> totals;

    /** @param tagStart sorts after the tag of the timer that closes a window */
    HeldCorrections(
            MapSpec<Long, Cell<A>> cells,
            String tagStart,
            Aggregate<? super V, A> aggregate,
            CorrectionRule rule,
            @Nullable Codec<V> recordCodec) {
        this.cells = cells;
        this.tagStart = tagStart;
        this.aggregate = aggregate;
        this.rule = rule;
        this.index = new HeldIndex(cells.name());
        this.records = new KeptRecords<>(recordCodec);
        this.snapshots = new HeldSnapshots<>(cells, aggregate);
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
        Ticket ticket = new Ticket(dueMillis, mark, number, context.timestampMillis());
        A alone = aggregate.copyOf(aggregate.add(null, value));
        if (isIndexed) {
            index.put(window, mark, number, merges() ? KeptRecords.NONE : records.write(value), context);
        }
        A snapshot = null;
        if (rule.needsTotal()) {
            Addition<A> addition = soFar -> aggregate.add(soFar, value);
            boolean isFirst = totals.addHeld(window, addition, context);
            if (isFirst ? !merges() && !records.haveCodec() : needsSnapshots(window, context)) {
                snapshot = snapshots.insert(window, ticket, addition, context);
            }
        }
        context.state(cells).put(number, new Cell<>(alone, snapshot, false, rule.needsTotal(), window));
        context.timers().set(ticket.toTimer(tagStart));
    }

    /** Is told of each record that a window takes without holding it. */
    void onPassed(long window, Addition<A> addition, Context context) {
        if (StoredFormats.holdsEveryCorrection(context)
                && totals.addPassing(window, addition, context)
                && needsSnapshots(window, context)) {
            snapshots.addToAll(window, addition, context);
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
                takeEarly(entry.getKey(), KeptRecords.NONE, context).ifPresent(adder);
            }
        }
        if (StoredFormats.holdsEveryCorrection(context)) {
            index.takeBefore(window, mark, context)
                    .forEach(entry ->
                            takeEarly(entry.getKey(), entry.getValue(), context).ifPresent(adder));
        }
    }

    boolean holdsAny(KeyState state) {
        return state.state(cells).scan(null, Long.MIN_VALUE / 2).iterator().hasNext();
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
        return remove(ticket, context)
                .map(cell -> additionOf(ticket.number(), cell, takeRecord(ticket, cell, context), context));
    }

    /** Gives up a record. If a total has that record already, only its correction is given up, and the window takes the total in the end. */
    Optional<Correction<A>> skip(Ticket ticket, Context context) {
        Cell<A> cell = remove(ticket, context).orElse(null);
        if (cell == null) {
            return Optional.empty();
        }
        takeRecord(ticket, cell, context);
        Optional<Total<A>> total = totalOf(cell, context);
        SkippedTimer.giveUp(total.isPresent() ? null : aggregate.codec().encode(cell.value()), context);
        if (total.isPresent()) {
            snapshots.take(cell.revision(), ticket.number(), Optional.empty(), context);
            totals.onReleased(cell.revision(), true, context);
        }
        return total.filter(Total::awaitsOnlyOne).map(last -> new Correction<>(cell.revision(), soFar -> last.value()));
    }

    private boolean merges() {
        return aggregate.merge().isPresent();
    }

    /** Whether a window has snapshots to keep up. It drops them once an upgrade has given its aggregate a merge. */
    private boolean needsSnapshots(long window, Context context) {
        if (merges()) {
            snapshots.drop(window, context);
        }
        return !merges() && snapshots.exist(window, context);
    }

    private Optional<Cell<A>> remove(Ticket ticket, Context context) {
        Optional<Cell<A>> cell = Optional.ofNullable(context.state(cells).get(ticket.number()));
        context.state(cells).remove(ticket.number());
        return cell.filter(held -> !held.isReported());
    }

    private byte[] takeRecord(Ticket ticket, Cell<A> cell, Context context) {
        return ticket.number() >= INDEXED
                ? index.take(cell.revision(), ticket.mark(), ticket.number(), context)
                : KeptRecords.NONE;
    }

    private Optional<Addition<A>> takeEarly(long number, byte[] record, Context context) {
        Cell<A> cell = context.state(cells).get(number);
        if (cell == null || cell.isReported()) {
            return Optional.empty();
        }
        context.state(cells).put(number, new Cell<>(cell.value(), null, true, false, cell.revision()));
        return Optional.of(additionOf(number, cell, record, context));
    }

    private Addition<A> additionOf(long number, Cell<A> cell, byte[] bytes, Context context) {
        long window = cell.revision();
        Total<A> total = totalOf(cell, context).orElse(null);
        Optional<Addition<A>> own = aggregate
                .merge()
                .map(merge -> merging(merge, cell.value()))
                .or(() -> records.read(bytes).map(value -> soFar -> aggregate.add(soFar, value)));
        if (total == null) {
            Addition<A> addition = own.orElseThrow(() -> new IllegalStateException("state " + cells.name()
                    + " holds a late record as an aggregate; give the window's aggregate its merging(...) back"));
            onPassed(window, addition, context);
            return addition;
        }
        boolean hasSnapshot = snapshots.take(window, number, own, context);
        totals.onReleased(window, false, context);
        if (total.awaitsOnlyOne() && (rule.keepsSequence() || total.hasSkipped() || own.isEmpty())) {
            return soFar -> aggregate.copyOf(total.value());
        }
        if (own.isEmpty() && hasSnapshot) {
            return soFar -> Objects.requireNonNull(cell.reported());
        }
        return own.orElseThrow(
                () -> new IllegalStateException(
                        "state " + cells.name()
                                + " holds a late record for which this code has no codec, so the value of its correction is not known. Nothing is lost:"
                                + " if an upgrade has changed the records' codec, go back, or give the codec its olderFormats();"
                                + " or give the window's aggregate a merging(...). A skip of the record's timer gives up only that correction"));
    }

    private Optional<Total<A>> totalOf(Cell<A> cell, Context context) {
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
