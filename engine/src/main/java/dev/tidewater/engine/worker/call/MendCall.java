package dev.tidewater.engine.worker.call;

import dev.tidewater.api.Job;
import dev.tidewater.api.KeyState;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.ListState;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.MendContext;
import dev.tidewater.api.MendFunction;
import dev.tidewater.api.Output;
import dev.tidewater.api.OutputRecord;
import dev.tidewater.api.Stage;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.ValueState;
import dev.tidewater.api.spi.KeySpelling;
import dev.tidewater.api.spi.MendRule;
import dev.tidewater.api.spi.StateAt;
import dev.tidewater.api.spi.StoredFormats;
import dev.tidewater.api.spi.StoredState;
import dev.tidewater.engine.port.Coroutine;
import dev.tidewater.engine.port.JobFailure;
import dev.tidewater.engine.protocol.Mend;
import dev.tidewater.engine.protocol.Mend.Answer;
import dev.tidewater.engine.protocol.Mend.Verdict;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.storage.schema.ReadersBytes;
import dev.tidewater.engine.storage.schema.UndeclaredStates;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.time.WholeRecords;
import dev.tidewater.engine.worker.state.CallState;
import dev.tidewater.engine.worker.state.KeyHandle;
import dev.tidewater.engine.worker.state.Loaded;
import dev.tidewater.engine.worker.state.Pins;
import dev.tidewater.engine.worker.state.WriteSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Judges a {@link Mend}, and keeps what it would write and emit apart, as a {@link JobCall} does for an event. It is never parked: after a
 * miss it is started again. It sets no timers and writes to no later stage, so it has no bearing on watermarks or on the order of calls.
 */
public final class MendCall<K> {
    /** Where the key's range stands. */
    public record Place(long nowMillis, long watermark, long offset, UndeclaredStates.OfRange undeclared) {}

    private static final List<StateSpec> IN_NO_SCHEMA =
            List.of(MendRule.RECEIPTS, MendRule.RECORDS, StoredFormats.HELD);

    private final Stage<K, ?> stage;
    private final KeySpelling spelling;
    private final boolean hasEventTime;
    private final Parking parking = new Parking(Coroutine::plain);
    private final CallState access;
    private final Emissions emissions;
    private UndeclaredStates.@Nullable OfRange undeclared;
    private Answer answer = new Answer(Verdict.REFUSED, "");

    MendCall(
            Job job,
            Stage<K, ?> stage,
            KeySpelling spelling,
            IntUnaryOperator maxRecordBytes,
            CallState.Factory states) {
        this.stage = stage;
        this.spelling = spelling;
        this.hasEventTime = job.hasEventTime(stage);
        CallState.Misses misses = query -> {
            parking.giveUp(new Outcome.Missed(query));
            return Loaded.NONE;
        };
        this.access = states.newCall(misses, parking::requireItsThread, this::check, spelling);
        this.emissions = new Emissions(job, stage, spelling, maxRecordBytes, () -> false, (value, _) -> value);
    }

    /** The outcome is a miss, or else it is done and has an {@link #answer}. */
    public Outcome run(Mend mend, KeyHandle key, Pins pins, Place place) {
        undeclared = place.undeclared();
        Runnable begin = () -> {
            access.begin(key, pins, false);
            emissions.clear();
        };
        return parking.start(() -> {
            try {
                answer = judge(mend, place, begin);
            } catch (Parking.Abandoned _) {
                // The outcome is the miss.
            }
            return Outcome.DONE;
        });
    }

    public Answer answer() {
        return answer;
    }

    /** Those of a refusal are only its receipt. */
    public WriteSet writes() {
        return access.writes();
    }

    public List<Emitted> emitted() {
        return emissions.records();
    }

    /** Lets go of the last key. */
    public void clear() {
        access.clear();
        emissions.clear();
        undeclared = null;
    }

    private Answer judge(Mend mend, Place place, Runnable begin) {
        begin.run();
        MendReceipts receipts = new MendReceipts(mend, access.state(MendRule.RECEIPTS));
        Optional<Answer> earlier = receipts.find();
        if (earlier.isPresent()) {
            return earlier.get();
        }
        Answer verdict;
        boolean isSurelyAKey = false;
        try {
            MendedCell cell = new MendedCell(stage, mend, spelling, stateAt(place));
            if (!cell.exists() && !ReadersBytes.areSafeFor(stage.keyCodec())) {
                throw new IllegalArgumentException(
                        "there is no such value, and none can be added under a key whose codec is the job's own");
            }
            K key = stage.keyCodec().decode(mend.key(), 0, mend.key().length);
            isSurelyAKey = true;
            verdict = cell.version().equals(mend.version()) ? make(key, mend, cell, place) : outdated(mend);
        } catch (Throwable e) {
            JobFailure.passOnIfFatal(e);
            parking.throwIfAbandoned();
            begin.run();
            boolean explainsItself = e instanceof IllegalArgumentException && e.getMessage() != null;
            verdict = new Answer(
                    Verdict.REFUSED,
                    explainsItself ? String.valueOf(e.getMessage()) : "the job's code threw " + JobFailure.of(e));
        }
        if (isSurelyAKey) {
            receipts.add(verdict);
        }
        return verdict;
    }

    private static Answer outdated(Mend mend) {
        return new Answer(
                Verdict.OUTDATED,
                "the state '" + mend.state() + "' of this key does not have the version " + mend.version()
                        + ", so nothing was changed; read it again");
    }

    private Answer make(K key, Mend mend, MendedCell cell, Place place) throws Exception {
        MapState<Long, byte[]> records = access.state(MendRule.RECORDS);
        long number = records.scan().descending().stream()
                .findFirst()
                .map(Map.Entry::getKey)
                .orElse(0L);
        Optional<byte[]> before = cell.value().filter(bytes -> bytes.length <= Mend.MAX_VALUE_BYTES);
        Optional<byte[]> after = cell.change();
        Mend.Audit audit = new Mend.Audit(
                mend.id(),
                mend.reason(),
                place.nowMillis(),
                place.offset(),
                mend.state(),
                mend.at(),
                mend.version(),
                before,
                after);
        records.put(number + 1, Mend.Audit.FORMAT.encode(audit));
        MendFunction<K> function = stage.afterMend();
        if (function != null) {
            int versionOfWrites = writes().version();
            function.afterMend(key, new Aftermath(mend, place));
            if (writes().version() != versionOfWrites) {
                throw new IllegalArgumentException("the job's afterMend function changes state, which it may not");
            }
        }
        if (mend.key().length + writes().bytes() + emissions.bytes() > Settings.MAX_EVENT_BYTES) {
            throw tooLarge();
        }
        return new Answer(Verdict.MADE, "");
    }

    private static IllegalArgumentException tooLarge() {
        return new IllegalArgumentException("it would write and emit more than " + Settings.MAX_EVENT_BYTES + " bytes");
    }

    private StateAt stateAt(Place place) {
        return new StateAt(access, place.nowMillis(), place.watermark());
    }

    private void check(StateSpec spec) {
        if (!IN_NO_SCHEMA.contains(spec)) {
            Objects.requireNonNull(undeclared).use(spec).ifPresent(obstacle -> {
                throw new IllegalArgumentException(obstacle);
            });
        }
    }

    private final class Aftermath implements MendContext {
        private final Mend mend;
        private final KeyState state;

        /** As for a timer in processing time. */
        private final long timestampMillis;

        Aftermath(Mend mend, Place place) {
            this.mend = mend;
            this.state = StoredState.asDeclared(stage, stateAt(place));
            boolean hasWatermark = hasEventTime && place.watermark() != WatermarkRule.NONE;
            this.timestampMillis = hasWatermark ? place.watermark() + 1 : place.nowMillis();
        }

        @Override
        public String id() {
            return mend.id();
        }

        @Override
        public String stateName() {
            return mend.state();
        }

        @Override
        public String reason() {
            return mend.reason();
        }

        @Override
        public <OK, OV> void emit(Output<OK, OV> output, OK key, OV value) {
            requireRoomIn(output);
            if (output.hasEventTime()) {
                emissions.addWhole(output, WholeRecords.encode(output, key, value, timestampMillis, spelling));
            } else {
                emissions.add(output, key, value, false);
            }
        }

        @Override
        public <OK, OV> void emit(Output<OK, OV> output, OutputRecord<OK, OV> record) {
            requireRoomIn(output);
            emissions.addWhole(output, WholeRecords.encode(output, record, timestampMillis, spelling));
        }

        private void requireRoomIn(Output<?, ?> output) {
            parking.requireItsThread();
            if (output.isInternal()) {
                throw new IllegalArgumentException("the job's afterMend function emits to the internal topic "
                        + output.topic() + ", which it may not; mend the later stage's state by itself");
            }
            if (emissions.bytes() > Settings.MAX_EVENT_BYTES) {
                throw tooLarge();
            }
        }

        @Override
        public <T> ValueState<T> state(ValueSpec<T> spec) {
            return state.state(spec);
        }

        @Override
        public <MK, MV> MapState<MK, MV> state(MapSpec<MK, MV> spec) {
            return state.state(spec);
        }

        @Override
        public <T> ListState<T> state(ListSpec<T> spec) {
            return state.state(spec);
        }
    }
}
