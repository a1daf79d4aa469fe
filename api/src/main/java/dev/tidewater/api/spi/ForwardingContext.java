package dev.tidewater.api.spi;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Context;
import dev.tidewater.api.Counter;
import dev.tidewater.api.Gauge;
import dev.tidewater.api.InputRecord;
import dev.tidewater.api.KeyState;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.ListState;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.Output;
import dev.tidewater.api.OutputRecord;
import dev.tidewater.api.Service;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.ValueState;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The base of every context that stands before another. It passes on all but state and timers, so a new method of {@link Context} is
 * forwarded here and nowhere else. A job has no need of this class.
 */
public abstract class ForwardingContext
        implements Context,
                SourceMark.Carrier,
                RowChange.Carrier,
                SkippedTimer.Carrier,
                LateAtSource.Carrier,
                StoredFormats {
    protected final Context plain;

    protected ForwardingContext(Context plain) {
        this.plain = plain;
    }

    /** Gives what a state is to be opened from, or throws if it may not be used. */
    protected abstract KeyState holderOf(StateSpec spec);

    @Override
    public <T> ValueState<T> state(ValueSpec<T> spec) {
        return holderOf(spec).state(spec);
    }

    @Override
    public <K, V> MapState<K, V> state(MapSpec<K, V> spec) {
        return holderOf(spec).state(spec);
    }

    @Override
    public <T> ListState<T> state(ListSpec<T> spec) {
        return holderOf(spec).state(spec);
    }

    @Override
    public <K, V> void emit(Output<K, V> output, K key, V value) {
        plain.emit(output, key, value);
    }

    @Override
    public <K, V> void emit(Output<K, V> output, OutputRecord<K, V> record) {
        plain.emit(output, record);
    }

    @Override
    public boolean isLateEvent() {
        return plain.isLateEvent();
    }

    @Override
    public boolean wasLateAtSource() {
        return LateAtSource.appliesTo(plain);
    }

    @Override
    public Optional<InputRecord> inputRecord() {
        return plain.inputRecord();
    }

    @Override
    public <BK, BV> BroadcastTable.Rows<BK, BV> rows(BroadcastTable<BK, BV> table) {
        return plain.rows(table);
    }

    @Override
    public long timestampMillis() {
        return plain.timestampMillis();
    }

    @Override
    public void count(Counter counter, long amount) {
        plain.count(counter, amount);
    }

    @Override
    public void set(Gauge gauge, double value) {
        plain.set(gauge, value);
    }

    @Override
    public Optional<SourceMark> sourceMark() {
        return SourceMark.of(plain);
    }

    @Override
    public void setSourceMark(Optional<SourceMark> mark) {
        SourceMark.set(plain, mark);
    }

    @Override
    public Optional<RowChange> rowChange(boolean isDeletion) {
        return RowChange.of(plain, isDeletion);
    }

    @Override
    public void onGivenUp(byte @Nullable [] value) {
        SkippedTimer.giveUp(value, plain);
    }

    @Override
    public boolean notesEarlyTimers() {
        return StoredFormats.notesEarlyTimers(plain);
    }

    @Override
    public boolean holdsEveryCorrection() {
        return StoredFormats.holdsEveryCorrection(plain);
    }

    @Override
    public boolean keepsPaneSpans() {
        return StoredFormats.keepsPaneSpans(plain);
    }

    @Override
    public long bytesSoFar() {
        return plain.bytesSoFar();
    }

    @Override
    public <Q, A> A call(Service<Q, A> service, Q request) {
        return plain.call(service, request);
    }
}
