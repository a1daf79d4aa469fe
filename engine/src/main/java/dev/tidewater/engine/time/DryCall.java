package dev.tidewater.engine.time;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Context;
import dev.tidewater.api.InputRecord;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.ListState;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.OnFailure;
import dev.tidewater.api.Output;
import dev.tidewater.api.OutputRecord;
import dev.tidewater.api.Service;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Timers;
import dev.tidewater.api.UnknownSchemaException;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.ValueState;
import dev.tidewater.api.spi.KeySpelling;
import dev.tidewater.engine.port.JobFailure;
import dev.tidewater.engine.protocol.OutputLimits;
import dev.tidewater.engine.protocol.Settings;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a job's function on a record as far as it gets with the record and the broadcast tables, and keeps nothing that it does. Any range
 * comes to the same verdict in this way, whether it owns the key or not, unless a row that decides it changes meanwhile.
 */
final class DryCall implements Context {
    /** An error, so that a job is unlikely to catch it. */
    private static final class NeedsItsKey extends Error {
        private static final long serialVersionUID = 1;

        NeedsItsKey() {
            super(null, null, false, false);
        }
    }

    /** It keeps no bytes, and a codec refuses the same keys in either. */
    private static final KeySpelling ANY_SPELLING = KeySpelling.AS_GIVEN;

    private final long timestampMillis;
    private final Supplier<InputRecord> input;
    private final @Nullable BroadcastRows tables;
    private long emittedBytes;
    private boolean stopped;

    private DryCall(long timestampMillis, Supplier<InputRecord> input, @Nullable BroadcastRows tables) {
        this.input = input;
        this.tables = tables;
        this.timestampMillis = timestampMillis;
    }

    /** Whether the function sends the record to the dead letters before it turns to any state, timer or service. */
    static <K, V> boolean rejects(
            Stage<K, V> stage,
            K key,
            V value,
            long timestampMillis,
            Supplier<InputRecord> input,
            @Nullable BroadcastRows tables) {
        DryCall call = new DryCall(timestampMillis, input, tables);
        try {
            stage.function().process(key, value, call);
            return !call.stopped && call.emittedBytes > Settings.MAX_EVENT_BYTES;
        } catch (Throwable e) {
            JobFailure.passOnIfFatal(e);
            return !call.stopped
                    && !(e instanceof UnknownSchemaException)
                    && (e instanceof BadRecordException
                            || (stage.onFailure() == OnFailure.DEAD_LETTER
                                    && !JobFailure.isNoFaultOfTheEvent(JobFailure.of(e))));
        }
    }

    @Override
    public <K, V> void emit(Output<K, V> output, K key, V value) {
        if (output.hasEventTime()) {
            count(WholeRecords.encode(output, key, value, timestampMillis, ANY_SPELLING)
                    .bytes());
            return;
        }
        // A codec may refuse either.
        long bytes = (long) OutputBytes.ofKey(output, key, ANY_SPELLING).length
                + OutputBytes.ofValue(output, value).length
                + (output.isInternal() ? Envelope.HEADER_BYTES : 0);
        count(bytes);
    }

    @Override
    public <K, V> void emit(Output<K, V> output, OutputRecord<K, V> record) {
        count(WholeRecords.encode(output, record, timestampMillis, ANY_SPELLING).bytes());
    }

    @Override
    public Optional<InputRecord> inputRecord() {
        return Optional.of(input.get());
    }

    private void count(long bytes) {
        // A function may catch the refusal of one record, and go on without it.
        emittedBytes += bytes > OutputLimits.MAX_RECORD_BYTES ? 0 : bytes;
        // No topic's setting lets these pass.
        if (bytes > OutputLimits.MAX_RECORD_BYTES || emittedBytes > 4L * Settings.MAX_EVENT_BYTES) {
            throw new BadRecordException("its output is too large");
        }
    }

    @Override
    public <BK, BV> BroadcastTable.Rows<BK, BV> rows(BroadcastTable<BK, BV> table) {
        if (tables == null) {
            throw stop();
        }
        return tables.of(table, _ -> stopped = true);
    }

    @Override
    public long timestampMillis() {
        return timestampMillis;
    }

    @Override
    public long bytesSoFar() {
        return emittedBytes;
    }

    @Override
    public Timers timers() {
        throw stop();
    }

    @Override
    public <Q, A> A call(Service<Q, A> service, Q request) {
        throw stop();
    }

    @Override
    public <T> ValueState<T> state(ValueSpec<T> spec) {
        throw stop();
    }

    @Override
    public <K, V> MapState<K, V> state(MapSpec<K, V> spec) {
        throw stop();
    }

    @Override
    public <T> ListState<T> state(ListSpec<T> spec) {
        throw stop();
    }

    private NeedsItsKey stop() {
        stopped = true;
        return new NeedsItsKey();
    }
}
