package dev.tidewater.engine.worker.join;

import dev.tidewater.api.Context;
import dev.tidewater.api.Stage;
import dev.tidewater.api.spi.SourceMark;
import dev.tidewater.api.spi.TableLookup;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.time.Envelope;
import dev.tidewater.engine.time.SourceTime;
import dev.tidewater.engine.worker.join.JoinState.EarlierRow;
import dev.tidewater.engine.worker.join.JoinState.HeldEvent;
import dev.tidewater.engine.worker.join.JoinState.Summary;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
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

    private final Stage<K, V> stage;
    private final boolean hasEventTime;
    private final Context context;

    public AlignedJoin(Stage<K, V> stage, boolean hasEventTime, Context context) {
        this.stage = stage;
        this.hasEventTime = hasEventTime;
        this.context = context;
    }

    /** @param value the record's, decoded */
    public void onRecord(JoinInput input, K key, int hash, V value, Records records, int index) throws Exception {
        TableLookup<K, V> lookup = Objects.requireNonNull(stage.tableLookup());
        int start = records.valueStarts()[index] + Envelope.headerBytes(records, index);
        int end = records.valueStarts()[index] + records.valueLengths()[index];
        long offset = records.offsets()[index];
        Summary summary = summary();
        boolean isChange = lookup.isChange(records.data(), start, end - start);
        SourceTime source = lookup.sides().sharesKeyOrder()
                ? SourceTime.UNKNOWN
                : input.onThisClock(Envelope.sourceOf(records, index), isChange, summary.lastDueMillis());
        if (isChange) {
            keepReplacedRow(input, lookup, source, summary);
            stage.function().process(key, value, context);
        } else if (!summary.holdsEvents() && input.isRowComplete(hash, offset, source)) {
            join(input, key, value, source, input.streamMillis(), summary);
        } else {
            hold(input, source, offset, Arrays.copyOfRange(records.data(), start, end), summary);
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
            case WATERMARK -> Optional.empty();
            case SWEEP -> {
                sweep(input, timer);
                yield Optional.empty();
            }
        };
    }

    public void join(@Nullable JoinInput input, K key, HeldEvent event) throws Exception {
        join(input, key, decode(event.value()), event.source(), event.streamMillis(), summary());
    }

    private void join(@Nullable JoinInput input, K key, V event, SourceTime source, long streamMillis, Summary summary)
            throws Exception {
        boolean isBackfill = input != null && input.isBackfill(source);
        Optional<byte[]> earlier = source.hasStamp() && source.stampMillis() < summary.newestStampMillis()
                ? RowHistory.of(context).seenBy(source, isBackfill, streamMillis, summary.newestStampMillis())
                : Optional.empty();
        if (input == null || earlier.isEmpty()) {
            stage.function().process(key, event, context);
        } else {
            input.onEarlierRowUsed();
            Objects.requireNonNull(stage.tableLookup()).join(key, event, decode(earlier.get()), context);
        }
    }

    private void hold(JoinInput input, SourceTime source, long offset, byte[] value, Summary summary) {
        long number = summary.nextEvent();
        long dueMillis = Math.max(source.readMillis(), summary.lastDueMillis());
        long holdMillis = Math.max(context.timestampMillis(), context.timers().watermarkMillis() + 1);
        context.state(JoinState.EVENTS)
                .put(
                        number,
                        new HeldEvent(
                                source,
                                offset,
                                context.timestampMillis(),
                                holdMillis,
                                input.streamMillis(),
                                SourceMark.of(context),
                                value));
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
        if (event != null && hasEventTime) {
            context.timers().cancel(new JoinTimer(JoinTimer.Kind.WATERMARK, event.holdMillis(), number).toTimer());
        }
        return Optional.ofNullable(event);
    }

    private void keepReplacedRow(JoinInput input, TableLookup<K, V> lookup, SourceTime change, Summary summary) {
        RowHistory history = RowHistory.of(context);
        boolean isSeenByAll =
                !change.hasStamp() || (!summary.holdsEvents() && change.readMillis() < input.streamMillis());
        if (isSeenByAll) {
            if (summary.keepsRows()) {
                history.rows().clear();
            }
            return;
        }
        if (change.stampMillis() > summary.newestStampMillis() || !history.supersedeFrom(change.stampMillis())) {
            history.append(change, stage.valueCodec().encode(lookup.currentRow(context)));
        }
        if (!summary.keepsRows()) {
            sweepAfter(change.readMillis(), FIRST_SWEEP_MILLIS);
        }
        store(summary.withNewestStamp(change.stampMillis()));
    }

    private void sweep(@Nullable JoinInput input, JoinTimer timer) {
        Summary summary = summary();
        long sentAfterMillis = input == null ? Long.MAX_VALUE : input.streamMillis();
        HeldEvent next = summary.holdsEvents() ? context.state(JoinState.EVENTS).get(summary.firstEvent()) : null;
        if (input != null && next != null) {
            sentAfterMillis = next.streamMillis();
        }
        Optional<EarlierRow> left = RowHistory.of(context).sweep(sentAfterMillis);
        if (input == null || left.isEmpty()) {
            store(summary.withoutRows());
        } else if (left.get().matters(sentAfterMillis)) {
            // The pauses double while the stream is behind, so that hours of that cost a few calls for each row.
            long ageMillis = input.nowMillis() - left.get().replacedMillis();
            sweepAfter(input.nowMillis(), Math.max(FIRST_SWEEP_MILLIS, Math.min(ageMillis, 2 * timer.number())));
        } else {
            context.timers().set(timer.toTimer());
        }
    }

    private void sweepAfter(long millis, long pauseMillis) {
        context.timers().set(new JoinTimer(JoinTimer.Kind.SWEEP, millis + pauseMillis, pauseMillis).toTimer());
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
