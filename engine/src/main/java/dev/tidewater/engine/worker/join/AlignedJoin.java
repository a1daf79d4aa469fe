package dev.tidewater.engine.worker.join;

import dev.tidewater.api.Context;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Timer;
import dev.tidewater.api.spi.SourceMark;
import dev.tidewater.api.spi.TableLookup;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.storage.checkpoint.JoinOrder;
import dev.tidewater.engine.storage.checkpoint.Turn;
import dev.tidewater.engine.time.Envelope;
import dev.tidewater.engine.time.SourceTime;
import dev.tidewater.engine.time.Stamper;
import dev.tidewater.engine.worker.join.JoinState.EarlierRow;
import dev.tidewater.engine.worker.join.JoinState.HeldEvent;
import dev.tidewater.engine.worker.join.JoinState.Summary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stands between one call and the function of a join's stage. A change is applied at once, and leaves the row that it replaces in
 * the {@link RowHistory}. An event is joined at once if its row is complete, and is otherwise held behind its key's earlier ones.
 *
 * <p>Each held event has a timer and so a call of its own. It can therefore fail, be rejected or be skipped by itself.
 */
public final class AlignedJoin<K, V> {
    /** The stream's marks have usually passed a change by then. */
    private static final long FIRST_SWEEP_MILLIS = 100;

    private static final long REST_MILLIS = SourceTime.LONGEST_DELIVERY.toMillis() + FIRST_SWEEP_MILLIS;

    /** A record as it was in the join's topic, whose value lies in a part of some bytes. */
    private record Arrival(
            SourceTime source, Supplier<Optional<Turn>> turn, long offset, byte[] bytes, int start, int end) {
        byte[] value() {
            return Arrays.copyOfRange(bytes, start, end);
        }
    }

    private final Stage<K, V> stage;
    private final boolean hasEventTime;
    private final Predicate<TableLookup<?, ?>> ordersRows;
    private final JoinRule plainRule;
    private final Context context;

    /**
     * @param ordersRows whether the join keeps a {@link RowOrder}
     * @param plainRule is of no range, and so serves even a stage that has lost its join
     */
    AlignedJoin(
            Stage<K, V> stage,
            boolean hasEventTime,
            Predicate<TableLookup<?, ?>> ordersRows,
            JoinRule plainRule,
            Context context) {
        this.plainRule = plainRule;
        this.ordersRows = ordersRows;
        this.stage = stage;
        this.hasEventTime = hasEventTime;
        this.context = context;
    }

    /**
     * @param value the record's, decoded
     * @param turn for the lookups in broadcast tables that follow. It is asked for only if the record is held
     */
    public void onRecord(
            JoinInput input, K key, int hash, V value, Supplier<Optional<Turn>> turn, Records records, int index)
            throws Exception {
        int start = records.valueStarts()[index] + Envelope.headerBytes(records, index);
        int end = records.valueStarts()[index] + records.valueLengths()[index];
        Arrival arrival = new Arrival(
                Envelope.sourceOf(records, index), turn, records.offsets()[index], records.data(), start, end);
        take(input, key, hash, value, arrival);
    }

    /** For a record that has waited for its turn, and only now arrives. */
    public void onTurn(@Nullable JoinInput input, K key, int hash, Supplier<Optional<Turn>> turn, HeldEvent record)
            throws Exception {
        V value = decode(record.value());
        if (input == null) {
            stage.function().process(key, value, context);
        } else {
            take(
                    input,
                    key,
                    hash,
                    value,
                    new Arrival(record.source(), turn, record.offset(), record.value(), 0, record.value().length));
        }
    }

    private void take(JoinInput input, K key, int hash, V value, Arrival arrival) throws Exception {
        TableLookup<K, V> lookup = Objects.requireNonNull(stage.tableLookup());
        long offset = arrival.offset();
        Summary summary = summary();
        boolean isChange = lookup.isChange(arrival.bytes(), arrival.start(), arrival.end() - arrival.start());
        SourceTime dated = input.onThisClock(arrival.source(), isChange, summary.lastDueMillis());
        boolean isMerged = input.mergesSpellings() && SourceMark.of(context).isPresent();
        SourceTime source = isMerged ? dated : againstHistory(dated);
        if ((isMerged || !isChange) && (summary.holdsEvents() || !input.isRowComplete(hash, offset, source))) {
            hold(input, source, arrival.turn().get(), offset, arrival.value(), isMerged, summary);
        } else if (isChange) {
            change(input, key, value, dated, arrival::value, summary);
        } else {
            join(input, key, value, againstHistory(dated), input.streamMillis(), summary);
        }
    }

    /** If both sides come in one order, an event sees the present row, and no earlier one is kept. */
    private SourceTime againstHistory(SourceTime source) {
        TableLookup<K, V> lookup = stage.tableLookup();
        return lookup != null && lookup.sides().sharesKeyOrder() ? SourceTime.UNKNOWN : source;
    }

    private void change(JoinInput input, K key, V value, SourceTime source, Supplier<byte[]> bytes, Summary summary)
            throws Exception {
        TableLookup<K, V> lookup = Objects.requireNonNull(stage.tableLookup());
        Optional<RowOrder> order = ordersRows.test(lookup)
                ? RowOrder.of(context, input.rule(), source, lookup.isDeletion(value))
                : Optional.empty();
        if (order.isPresent() && order.get().isOvertaken()) {
            store(order.get().placeInHistory(bytes.get(), summary));
            return;
        }
        boolean isKept = keepReplacedRow(input, againstHistory(source), summary);
        stage.function().process(key, value, context);
        order.ifPresent(present -> present.onApplied(isKept, lookup.hasRow(context)));
        if (!(isKept && input.rule().deletions().isRecorded()) && !lookup.hasRow(context)) {
            clearForgotten();
        }
    }

    /**
     * Does a timer's bookkeeping, and returns the event that this has taken out of the state, if any.
     *
     * @param input null if the stage has no such join any more, and has its timers from a savepoint
     */
    public Optional<HeldEvent> onTimer(@Nullable JoinInput input, JoinTimer timer) {
        return switch (timer.kind()) {
            case JOIN, DROP, DEAD_LETTER -> release(timer.number());
            case TURN, TURN_DROP, TURN_DEAD_LETTER -> new WaitingRecords(context).release(timer.number());
            case WATERMARK, FORGET -> Optional.empty();
            case SETTLE -> {
                if (input == null
                        || !Objects.requireNonNull(stage.tableLookup()).hasRow(context)) {
                    RowOrder.onSettled(context, timer.atMillis());
                }
                yield Optional.empty();
            }
            case SWEEP -> {
                sweep(input, timer);
                yield Optional.empty();
            }
        };
    }

    public void join(@Nullable JoinInput input, K key, HeldEvent event) throws Exception {
        V value = decode(event.value());
        if (input != null && isChange(event)) {
            change(input, key, value, event.source(), event::value, summary());
        } else {
            join(input, key, value, againstHistory(event.source()), event.streamMillis(), summary());
        }
    }

    private boolean isChange(HeldEvent record) {
        TableLookup<K, V> lookup = stage.tableLookup();
        return lookup != null && lookup.isChange(record.value(), 0, record.value().length);
    }

    private void join(@Nullable JoinInput input, K key, V event, SourceTime source, long streamMillis, Summary summary)
            throws Exception {
        boolean isOld = input != null && input.rule().mayHaveOutlivedItsRow(source);
        if (isOld && isBeforeForgotten(source, summary)) {
            throw JoinOrderException.rowIsGone(stage.name(), source.stampMillis());
        }
        Optional<V> earlier = input != null && source.hasStamp() && summary.keepsRows()
                ? chooseRow(input.rule(), source, streamMillis, summary).map(this::decode)
                : Optional.empty();
        if (input != null
                && isOld
                && source.stampMillis() < input.sweptDeletionMillis()
                && findsNoRow(source, earlier, summary)) {
            throw JoinOrderException.rowMayBeGone(stage.name(), source.stampMillis());
        }
        if (input == null || earlier.isEmpty()) {
            stage.function().process(key, event, context);
        } else {
            input.onEarlierRowUsed();
            Objects.requireNonNull(stage.tableLookup()).join(key, event, earlier.get(), context);
        }
    }

    /** Whether the row of an event's timestamp has been swept. It has not if a change that is out of order has made it since. */
    private boolean isBeforeForgotten(SourceTime event, Summary summary) {
        return RowHistory.of(context).keyOf(event.stampMillis(), summary)
                < context.state(JoinState.FORGOTTEN).orElse(-1L);
    }

    /** Whether an event is about to get no row, and the key has no note of a deletion that would explain it. */
    private boolean findsNoRow(SourceTime event, Optional<V> earlier, Summary summary) {
        TableLookup<K, V> lookup = Objects.requireNonNull(stage.tableLookup());
        RowHistory history = RowHistory.of(context);
        return earlier.map(lookup::isDeletion).orElseGet(() -> !lookup.hasRow(context))
                && context.state(JoinState.FORGOTTEN).get() == null
                && history.lastUpTo(history.keyOf(event.stampMillis(), summary)).isEmpty();
    }

    /**
     * Empty for the present row. By arrival no key goes back, so the changes that the event sees count as passed for those behind it: for
     * all of this key's if they come in order, and otherwise for those of its {@linkplain SenderFloors own sender}.
     */
    private Optional<byte[]> chooseRow(JoinRule rule, SourceTime event, long streamMillis, Summary summary) {
        boolean binds = rule.bindsLaterEvents(event) && summary.passedStampMillis() < summary.newestStampMillis();
        boolean isInOrder = Objects.requireNonNull(stage.tableLookup()).keepsArrivalOrder();
        Optional<SourceMark> sender = SourceMark.of(context).filter(_ -> binds && !isInOrder && rule.keepsFloors());
        long floorMillis =
                sender.map(mark -> SenderFloors.of(context).stampFor(mark)).orElse(-1L);
        Summary known = floorMillis > summary.passedStampMillis() ? summary.afterPassing(floorMillis) : summary;
        RowHistory history = RowHistory.of(context);
        Optional<Map.Entry<Long, EarlierRow>> unseen =
                new RowChoice(rule, history, known, event, streamMillis).choose(stage.name(), this::presentRow);
        long seenUpToMillis = unseen.map(change -> change.getKey() - 1).orElse(summary.newestStampMillis());
        if (binds && seenUpToMillis > known.passedStampMillis()) {
            if (isInOrder) {
                store(summary.afterPassing(seenUpToMillis));
            }
            sender.ifPresent(mark -> history.lastUpTo(seenUpToMillis)
                    .map(Map.Entry::getKey)
                    .filter(stampMillis -> stampMillis > Math.max(event.stampMillis(), known.passedStampMillis()))
                    .ifPresent(stampMillis -> SenderFloors.of(context).raise(mark, stampMillis)));
        }
        return unseen.map(change -> change.getValue().value());
    }

    private void hold(
            JoinInput input,
            SourceTime source,
            Optional<Turn> turn,
            long offset,
            byte[] value,
            boolean isMerged,
            Summary summary) {
        long number = summary.nextEvent();
        long dueMillis = Math.max(source.readMillis(), summary.lastDueMillis());
        long holdMillis = Math.max(context.timestampMillis(), context.timers().watermarkMillis() + 1);
        HeldEvent held = new HeldEvent(
                source,
                offset,
                context.timestampMillis(),
                holdMillis,
                input.streamMillis(),
                SourceMark.of(context),
                turn,
                value);
        if (isMerged) {
            MergedSpellings.of(context).add(held.mark().orElseThrow(), number, held);
        } else {
            context.state(JoinState.EVENTS).put(number, held);
        }
        context.timers().set(new JoinTimer(JoinTimer.Kind.JOIN, dueMillis, number).toTimer());
        if (hasEventTime) {
            context.timers().set(new JoinTimer(JoinTimer.Kind.WATERMARK, holdMillis, number).toTimer());
        }
        store(summary.afterHolding(dueMillis));
        input.onHeld(dueMillis);
    }

    /** An event is missing only if somebody has removed it from an export. */
    private Optional<HeldEvent> release(long number) {
        HeldEvent event = context.state(JoinState.EVENTS).get(number);
        store(summary().afterReleasing(number));
        context.state(JoinState.EVENTS).remove(number);
        return event != null
                ? Optional.of(freeWatermark(event, number))
                : MergedSpellings.of(context)
                        .takeFirst(plainRule, this::isChange)
                        .map(head -> freeWatermark(head.record(), head.number()));
    }

    private HeldEvent freeWatermark(HeldEvent event, long number) {
        if (hasEventTime) {
            context.timers().cancel(new JoinTimer(JoinTimer.Kind.WATERMARK, event.holdMillis(), number).toTimer());
        }
        return event;
    }

    /** Returns false if no event can need it. */
    private boolean keepReplacedRow(JoinInput input, SourceTime change, Summary summary) {
        RowHistory history = RowHistory.of(context);
        long keptUntilMillis = input.rule().keptUntilMillis(change.readMillis(), change.stamper());
        boolean isSeenByAll = !change.hasStamp() || (!summary.holdsEvents() && keptUntilMillis < input.streamMillis());
        if (isSeenByAll) {
            if (summary.keepsRows()) {
                history.clear(summary);
                SenderFloors.of(context).clear();
            }
            return false;
        }
        input.rule().onChange(change);
        Summary after = history.add(change, summary, this::presentRow, () -> isPast(input, summary));
        if (summary.isResting()) {
            context.timers().cancel(sweepAfter(summary.restsFromMillis(), REST_MILLIS));
        }
        if (summary.isResting() || !summary.keepsRows()) {
            context.timers().set(sweepAfter(change.readMillis(), FIRST_SWEEP_MILLIS));
        }
        store(after);
        return true;
    }

    /** Tells the changes that all of the key's events to come will see, unless the join asks about them. */
    private Predicate<Map.Entry<Long, EarlierRow>> isPast(JoinInput input, Summary summary) {
        long sentAfterMillis = nextEventAfterMillis(input, summary);
        return input.rule().goesBy(JoinOrder.STAMPS)
                ? change -> input.rule().keptUntilMillis(change.getValue()) < sentAfterMillis
                : change -> summary.hasPassed(change, sentAfterMillis);
    }

    /** Every event of the key that is still to be joined was sent after this time. */
    private long nextEventAfterMillis(JoinInput input, Summary summary) {
        HeldEvent next = summary.holdsEvents() ? context.state(JoinState.EVENTS).get(summary.firstEvent()) : null;
        return next == null ? input.streamMillis() : next.streamMillis();
    }

    private void sweep(@Nullable JoinInput input, JoinTimer timer) {
        Summary summary = summary();
        long sentAfterMillis = input == null ? Long.MAX_VALUE : nextEventAfterMillis(input, summary);
        Predicate<EarlierRow> isNeeded = row -> input != null
                && input.rule().keptUntilMillis(row)
                        >= (row.stamper() == Stamper.OTHER
                                ? sentAfterMillis
                                : input.allowingForOutages(sentAfterMillis));
        List<Map.Entry<Long, EarlierRow>> deleted = new ArrayList<>();
        Optional<EarlierRow> left = RowHistory.of(context).sweep(isNeeded, deleted::add);
        if (input != null && !deleted.isEmpty()) {
            noteForgotten(input.rule(), deleted, left);
        }
        if (input == null || left.isEmpty()) {
            SenderFloors.of(context).clear();
            store(summary.withoutRows());
            if (input == null || !Objects.requireNonNull(stage.tableLookup()).hasRow(context)) {
                clearForgotten();
            }
        } else if (isNeeded.test(left.get())) {
            awaitStream(input, timer, sentAfterMillis, left.get());
        } else {
            context.timers().set(timer.toTimer());
        }
    }

    /** A change that only repeats its row makes no difference to any event. What a deleted key cannot keep, its range does. */
    private void noteForgotten(JoinRule rule, List<Map.Entry<Long, EarlierRow>> deleted, Optional<EarlierRow> left) {
        byte[] oldestKept = left.map(EarlierRow::value).orElseGet(this::presentRow);
        Optional<Long> last = deleted.reversed().stream()
                .filter(change -> change.getValue().stamper() != Stamper.OTHER)
                .filter(change -> !Arrays.equals(change.getValue().value(), oldestKept))
                .findFirst()
                .map(EarlierRow::stampOf);
        boolean staysInState = Objects.requireNonNull(stage.tableLookup()).hasRow(context)
                || (left.isPresent() && rule.deletions().isRecorded());
        if (staysInState) {
            last.ifPresent(context.state(JoinState.FORGOTTEN)::set);
        } else {
            last.or(() -> Optional.ofNullable(context.state(JoinState.FORGOTTEN).get()))
                    .ifPresent(rule::onDeletionSwept);
        }
    }

    private void clearForgotten() {
        if (context.state(JoinState.FORGOTTEN).get() != null) {
            context.state(JoinState.FORGOTTEN).clear();
        }
    }

    /** Records which changes the stream has passed. The next sweep is for the first of the others, or else for the oldest row. */
    private void awaitStream(JoinInput input, JoinTimer timer, long sentAfterMillis, EarlierRow oldest) {
        RowHistory history = RowHistory.of(context);
        Summary summary = summary();
        Summary passed = summary.afterPassing(history.pass(summary.passedStampMillis(), sentAfterMillis));
        Optional<EarlierRow> next = history.firstAfter(passed.passedStampMillis());
        long ageMillis = input.nowMillis()
                - next.map(EarlierRow::replacedMillis).orElse(input.rule().keptUntilMillis(oldest));
        if (passed.passedStampMillis() > summary.passedStampMillis()) {
            SenderFloors.of(context).sweep(passed.passedStampMillis());
        }
        if (next.isEmpty() && ageMillis < 0) {
            store(summary.restingFrom(oldest.replacedMillis()));
            context.timers().set(sweepAfter(oldest.replacedMillis(), REST_MILLIS));
            return;
        }
        if (!passed.equals(summary)) {
            store(passed);
        }
        // The pauses double while the stream is behind, so that hours of that cost a few calls for each row.
        long pauseMillis = Math.max(FIRST_SWEEP_MILLIS, Math.min(ageMillis, 2 * timer.number()));
        boolean hasMoreToPass =
                next.filter(row -> !row.matters(sentAfterMillis)).isPresent();
        context.timers().set(hasMoreToPass ? timer.toTimer() : sweepAfter(input.nowMillis(), pauseMillis));
    }

    private static Timer sweepAfter(long millis, long pauseMillis) {
        return new JoinTimer(JoinTimer.Kind.SWEEP, millis + pauseMillis, pauseMillis).toTimer();
    }

    private byte[] presentRow() {
        return stage.valueCodec()
                .encode(Objects.requireNonNull(stage.tableLookup()).currentRow(context));
    }

    private V decode(byte[] value) {
        return stage.valueCodec().decode(value, 0, value.length);
    }

    private Summary summary() {
        return context.state(JoinState.SUMMARY).orElse(Summary.EMPTY);
    }

    private void store(Summary summary) {
        if (summary.equals(Summary.EMPTY)) {
            context.state(JoinState.SUMMARY).clear();
        } else {
            context.state(JoinState.SUMMARY).set(summary);
        }
    }
}
