package dev.tidewater.engine.worker.call;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Context;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyState;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.ListState;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.OnFailure;
import dev.tidewater.api.Output;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Timer;
import dev.tidewater.api.TimerFunction;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.ValueState;
import dev.tidewater.api.View;
import dev.tidewater.engine.cell.PageQuery;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.protocol.Layout;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.state.CachedKey;
import dev.tidewater.engine.state.RangeCache;
import dev.tidewater.engine.state.StateAccess;
import dev.tidewater.engine.state.WriteSet;
import dev.tidewater.engine.time.Envelope;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.LongSupplier;

/** Calls the job's code for one key and keeps what it did apart, so that a call takes effect whole or not at all. */
public final class JobCall<K, V> implements Context {
    private final Stage<K, V> stage;
    private final int firstPartition;
    private final int partitions;
    private final boolean hasEventTime;
    private final StateAccess access = new StateAccess();
    private final TimerChanges timers;
    private final Emissions emissions;
    private long timestampMillis;
    private boolean rehearsing;
    private boolean keyIsHot;

    public JobCall(
            Job job, Stage<K, V> stage, Layout layout, LongSupplier wallMillis, IntUnaryOperator maxRecordBytes) {
        int number = job.stages().indexOf(stage);
        if (stage.onTimer() != null && !layout.inputs().get(number).timers()) {
            throw new IllegalStateException("stage " + stage.name()
                    + " had no timers when the job began, and cannot gain them; start a new job from a savepoint");
        }
        this.stage = stage;
        this.emissions = new Emissions(job, stage, maxRecordBytes);
        this.firstPartition = layout.firstPartitionOf(number);
        this.partitions = layout.inputs().get(number).partitions();
        this.hasEventTime = job.hasEventTime(stage);
        this.timers = new TimerChanges(stage, hasEventTime, wallMillis);
    }

    public Stage<K, V> stage() {
        return stage;
    }

    /** Whether its records are where their keys say. If not, it has no state. */
    public boolean isKeyed() {
        return stage.partitioner() != Partitioner.NONE;
    }

    /** As the job numbers them. */
    public int partitionOf(byte[] key) {
        return partitionOf(key, 0, key.length);
    }

    public int partitionOf(byte[] bytes, int start, int length) {
        return firstPartition + Keys.partition(stage.partitioner(), bytes, start, length, partitions);
    }

    /** @param hot whether more of the key's events are to be expected in this commit, so that encoding is best put off */
    public Outcome run(CachedKey key, Records records, int index, long watermark, boolean hot) {
        rehearsing = false;
        keyIsHot = hot;
        return call(key, records, index, watermark);
    }

    /** Runs an event only to see whether it misses. */
    public Outcome rehearse(CachedKey key, Records records, int index, long watermark) {
        rehearsing = true;
        keyIsHot = true;
        return call(key, records, index, watermark);
    }

    public Outcome fire(CachedKey key, Timer timer, long watermark) {
        rehearsing = false;
        return call(key, timer, watermark);
    }

    /** Fires a timer only to see whether it misses, and which pages it reads. */
    public Outcome rehearse(CachedKey key, Timer timer, long watermark) {
        rehearsing = true;
        return call(key, timer, watermark);
    }

    public StateAccess access() {
        return access;
    }

    /** Runs the job's view. If it is done, {@code then} has had the answer. */
    public Outcome view(CachedKey key, Consumer<Optional<byte[]>> then) {
        View<K> view = stage.view();
        if (view == null) {
            return new Outcome.Failed(
                    new UnsupportedOperationException("this job has no view, so it answers no reads"));
        }
        access.begin(key, RangeCache.NO_EVENT);
        byte[] answer;
        try {
            answer = view.read(stage.keyCodec().decode(key.bytes(), 0, key.bytes().length), access);
        } catch (BadRecordException e) {
            answer = null;
        } catch (Exception | StateAccess.Miss | AssertionError | LinkageError | StackOverflowError e) {
            return unlessMissed(new Outcome.Failed(e));
        }
        if (access.missed() == null) {
            then.accept(Optional.ofNullable(answer));
        }
        return unlessMissed(Outcome.DONE);
    }

    public WriteSet writes() {
        return access.writes();
    }

    public List<Emitted> emitted() {
        return emissions.records();
    }

    @Override
    public <OK, OV> void emit(Output<OK, OV> output, OK key, OV value) {
        if (!rehearsing) {
            emissions.add(output, key, value, timestampMillis, keyIsHot);
        }
    }

    @Override
    public TimerChanges timers() {
        return timers;
    }

    @Override
    public long timestampMillis() {
        return timestampMillis;
    }

    @Override
    public <T> ValueState<T> state(ValueSpec<T> spec) {
        return keyState().state(spec);
    }

    @Override
    public <MK, MV> MapState<MK, MV> state(MapSpec<MK, MV> spec) {
        return keyState().state(spec);
    }

    @Override
    public <T> ListState<T> state(ListSpec<T> spec) {
        return keyState().state(spec);
    }

    private Outcome call(CachedKey key, Records records, int index, long watermark) {
        begin(key, records.offsets()[index], watermark);
        try {
            K decodedKey = decodeKey(records, index);
            V value = stage.isInternal() ? unwrap(records, index) : decodeValue(records, index);
            if (timestampMillis <= watermark && stage.lateTopic() != null) {
                return new Outcome.Late();
            }
            stage.function().process(decodedKey, value, this);
            if (!isTooLarge(key)) {
                return unlessMissed(Outcome.DONE);
            }
            if (!keyIsHot) {
                throw tooLarge();
            }
            // Unencoded values were counted at their most. Only real sizes may fail an event, or its outcome
            // would depend on where a commit happened to begin.
            keyIsHot = false;
            return call(key, records, index, watermark);
        } catch (Exception | StateAccess.Miss | AssertionError | LinkageError | StackOverflowError e) {
            return outcomeOf(e);
        }
    }

    private Outcome call(CachedKey key, Timer timer, long watermark) {
        TimerFunction<K> function = stage.onTimer();
        keyIsHot = false;
        begin(key, RangeCache.NO_EVENT, watermark);
        if (rehearsing) {
            access.notePages();
        }
        boolean ownTime = timer.domain() == Timer.Domain.EVENT_TIME || !hasEventTime;
        timestampMillis = ownTime ? timer.atMillis() : watermark + 1;
        try {
            if (function == null) {
                throw new IllegalStateException("a timer is due, but stage " + stage.name() + " has no onTimer(...)");
            }
            function.onTimer(stage.keyCodec().decode(key.bytes(), 0, key.bytes().length), timer, this);
            if (isTooLarge(key)) {
                throw tooLarge();
            }
            return unlessMissed(Outcome.DONE);
        } catch (Exception | StateAccess.Miss | AssertionError | LinkageError | StackOverflowError e) {
            return outcomeOf(e);
        }
    }

    private void begin(CachedKey key, long offset, long watermark) {
        access.begin(key, offset);
        if (keyIsHot) {
            access.expectMoreEvents();
        }
        timers.begin(watermark);
        emissions.clear();
    }

    @SuppressWarnings("NullAway") // Only a stage that is not keyed gets this far without a key.
    private K decodeKey(Records records, int index) {
        int length = records.keyLengths()[index];
        return length < 0 ? null : stage.keyCodec().decode(records.data(), records.keyStarts()[index], length);
    }

    @SuppressWarnings("NullAway") // Only a stage that has asked for them is given null values.
    private V decodeValue(Records records, int index) {
        int length = records.valueLengths()[index];
        if (length < 0 && !stage.takesTombstones()) {
            throw new BadRecordException("no value");
        }
        V value = length < 0 ? null : stage.valueCodec().decode(records.data(), records.valueStarts()[index], length);
        EventTime<V> time = stage.eventTime();
        long recordMillis = records.timestamps()[index];
        timestampMillis = time == null || length < 0 ? recordMillis : time.millisOf(value, recordMillis);
        return value;
    }

    private V unwrap(Records records, int index) {
        if (!Envelope.holdsEvent(records, index)) {
            throw new BadRecordException("it is in an internal topic, but not in a format that this build writes");
        }
        timestampMillis = Envelope.timestampOf(records, index);
        return stage.valueCodec()
                .decode(
                        records.data(),
                        records.valueStarts()[index] + Envelope.HEADER_BYTES,
                        records.valueLengths()[index] - Envelope.HEADER_BYTES);
    }

    private boolean isTooLarge(CachedKey key) {
        int keyLength = key.bytes().length;
        return keyLength + emissions.bytes() + access.writes().bytes() + timers.bytes(keyLength)
                > Settings.MOST_EVENT_BYTES;
    }

    private static IllegalStateException tooLarge() {
        return new IllegalStateException(
                "one event wrote and emitted more than " + Settings.MOST_EVENT_BYTES + " bytes");
    }

    private Outcome outcomeOf(Throwable thrown) {
        PageQuery query = access.missed();
        if (query != null) {
            return new Outcome.Missed(query);
        }
        if (thrown instanceof BadRecordException) {
            return new Outcome.Rejected(String.valueOf(thrown.getMessage()));
        }
        return stage.onFailure() == OnFailure.DEAD_LETTER
                ? new Outcome.Rejected("the function threw " + thrown)
                : new Outcome.Failed(thrown);
    }

    private KeyState keyState() {
        if (!isKeyed()) {
            throw new IllegalStateException(
                    "stage " + stage.name() + " reads a topic that is not partitioned by key, so"
                            + " it can keep no state; emit to an internal topic, and keep the state in the next stage");
        }
        return access;
    }

    private Outcome unlessMissed(Outcome outcome) {
        PageQuery query = access.missed();
        return query == null ? outcome : new Outcome.Missed(query);
    }
}
