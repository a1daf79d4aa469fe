package dev.tidewater.engine.worker.call;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Context;
import dev.tidewater.api.Counter;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Gauge;
import dev.tidewater.api.InputRecord;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyState;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.ListState;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.OnFailure;
import dev.tidewater.api.Output;
import dev.tidewater.api.OutputRecord;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Service;
import dev.tidewater.api.ServiceException;
import dev.tidewater.api.Stage;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.Timer;
import dev.tidewater.api.TimerFunction;
import dev.tidewater.api.UnknownSchemaException;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.ValueState;
import dev.tidewater.api.View;
import dev.tidewater.api.spi.KeyLayout;
import dev.tidewater.api.spi.MendRule;
import dev.tidewater.api.spi.RowChange;
import dev.tidewater.api.spi.SentRecord;
import dev.tidewater.api.spi.SkippedTimer;
import dev.tidewater.api.spi.SourceMark;
import dev.tidewater.api.spi.StateAt;
import dev.tidewater.api.spi.StoredExpiry;
import dev.tidewater.api.spi.StoredFormats;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.StageIds;
import dev.tidewater.engine.port.Coroutine;
import dev.tidewater.engine.port.JobFailure;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.ServiceReply;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.FeatureGate;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.MetricChanges;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.storage.schema.UndeclaredStates;
import dev.tidewater.engine.time.Envelope;
import dev.tidewater.engine.time.KeyedTimer;
import dev.tidewater.engine.time.ProposedWatermark;
import dev.tidewater.engine.time.SourcePlace;
import dev.tidewater.engine.time.TimeOfDay;
import dev.tidewater.engine.time.Watermark;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.time.WholeRecords;
import dev.tidewater.engine.worker.broadcast.CallLookups;
import dev.tidewater.engine.worker.broadcast.CallTimes;
import dev.tidewater.engine.worker.join.JoinOrderException;
import dev.tidewater.engine.worker.join.JoinState;
import dev.tidewater.engine.worker.join.JoinTimer;
import dev.tidewater.engine.worker.join.Joins;
import dev.tidewater.engine.worker.join.WaitingRecords;
import dev.tidewater.engine.worker.state.CallState;
import dev.tidewater.engine.worker.state.KeyHandle;
import dev.tidewater.engine.worker.state.Loaded;
import dev.tidewater.engine.worker.state.Pins;
import dev.tidewater.engine.worker.state.WriteSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Calls the job's code for one key and keeps what it did apart, so that a call takes effect whole or not at all. Calls that
 * are under way together each have one of these; afterwards it is used again.
 */
public final class JobCall<K, V>
        implements Context,
                SourceMark.Carrier,
                RowChange.Carrier,
                SkippedTimer.Carrier,
                StoredFormats,
                SentRecord.Source {
    private static final int HUGE_KEY_BYTES = 1 << 20;

    private final class Misses implements CallState.Misses {
        @Override
        public Loaded await(PageQuery query) {
            if (peeks) {
                parking.giveUp(new Outcome.Missed(query));
            } else if (restarts.mayFollow(access.bytesRead()) && parking.isCheaperToRepeat()) {
                restarts.await(earlierWrites != null);
                parking.giveUp(new Outcome.Missed(query));
            }
            parking.await(new Outcome.Missed(query));
            Loaded pages = loaded;
            loaded = Loaded.NONE;
            return pages;
        }

        @Override
        public void stopPeeking() {
            parking.giveUp(new Outcome.Peeked());
        }
    }

    private final class Times implements CallTimes {
        @Override
        public long ownMillis() {
            return timestampMillis;
        }

        @Override
        public long firstTimerMillis() {
            return timers.firstSetInEventTime();
        }
    }

    private final Stage<K, V> stage;
    private final JobTopology layout;
    private final Supplier<JobTopology> latestLayout;
    private final StageIds partitionIds;
    private final boolean hasEventTime;

    /** An event whose time is wrong would find its key's state expired. */
    private final boolean rejectsDoubtfulTimes;

    private final Set<String> expiringByTimeOfDay;
    private final TimeOfDay clock;
    private final CallState access;
    private final Parking parking;
    private final Supplier<Outcome> code;
    private final Pins pins;
    private final TimerChanges timers;
    private final Emissions emissions;
    private final UnreadKeyFields unreadKeyFields;
    private final JoinCall<K, V> joinCall;
    private final CallLookups lookups;
    private final CallTimes times = new Times();
    private final SourceMarker marker;

    private final ServiceReplies replies = new ServiceReplies();
    private final MetricChanges metrics = new MetricChanges();

    private final CallRestarts restarts = new CallRestarts();
    private Loaded loaded = Loaded.NONE;
    private boolean pinning;
    private boolean peeks;
    private @Nullable WriteSet earlierWrites;

    /** The id of the one that the event was read from. */
    private int partition;

    private UndeclaredStates.@Nullable OfRange undeclared;

    /** Set once this attempt has been refused a state. It then fails, whatever the job makes of the exception. */
    private @Nullable RuntimeException refusal;

    private @Nullable VersionLoads versionLoads;
    private FeatureGate features = new FeatureGate(0);
    private SourcePlace.Finder places = (_, _, _) -> SourcePlace.UNKNOWN;
    private Optional<SourceMark> sourceMark = Optional.empty();

    /** If so, the call's time is later than its event's. */
    private boolean isInLateFunction;

    private @Nullable KeyHandle key;

    /** The event's, as the job's function was given it. */
    private @Nullable K inputsKey;

    /** In a re-keyed stage, the key as its sender wrote it, until the call has been found free to use it. */
    private byte @Nullable [] sentKey;

    private @Nullable Records records;
    private int index;
    private @Nullable Timer timer;
    private Watermark watermark = Watermark.NONE;
    private @Nullable Runnable onContextUsed;
    private long leastNowMillis;
    private long timestampMillis;
    private boolean keyIsHot;
    private boolean hasServiceFailed;
    private boolean hasGivenUp;
    private byte @Nullable [] givenUpValue;

    public JobCall(
            Job job,
            Stage<K, V> stage,
            JobTopology layout,
            TimeOfDay clock,
            Joins joins,
            IntUnaryOperator maxRecordBytes,
            UnreadKeyFields unreadKeyFields,
            CallState.Factory states,
            Function<Runnable, Coroutine> coroutines) {
        int number = job.stages().indexOf(stage);
        if (stage.onTimer() != null && !layout.inputs().get(number).timers()) {
            throw new IllegalStateException("stage " + stage.name()
                    + " had no timers when the job began, and cannot gain them; start a new job from a savepoint");
        }
        this.stage = stage;
        this.unreadKeyFields = unreadKeyFields;
        this.parking = new Parking(coroutines);
        this.lookups = new CallLookups(stage, () -> parking.await(new Outcome.AwaitsItsTime()));
        this.marker = new SourceMarker(
                job,
                stage,
                () -> features.has(Feature.LATE_TURNS),
                joins.needOfOrigins(stage),
                joins.needOfRowOrder(stage),
                () -> joins.nameInMarks(partition),
                offset -> versionLoads != null
                        && offset < versionLoads.historyEndOf(partition)
                        && features.has(Feature.ERASED_HISTORY),
                () -> versionLoads != null && versionLoads.endOf(partition) != VersionLoads.NONE);
        this.layout = layout;
        this.latestLayout = joins::layout;
        this.clock = clock;
        this.expiringByTimeOfDay = StoredExpiry.storedByTimeOfDay(stage);
        this.code = new TableRetries(lookups, this::attempt, () -> hasServiceFailed, parking::isAbandoned)::run;
        this.pins = states.newPins();
        this.access = states.newCall(new Misses(), parking::requireItsThread, this::check, layout.keySpelling());
        this.emissions =
                new Emissions(job, stage, layout.keySpelling(), maxRecordBytes, this::hasHugeKey, this::envelope);
        this.partitionIds = layout.ids().ofStage(number);
        this.hasEventTime = job.hasEventTime(stage);
        this.rejectsDoubtfulTimes = job.expiresStateByTimesOf(stage);
        this.joinCall = new JoinCall<>(
                joins,
                number,
                joins.newJoin(stage, this),
                joins.newNotes(number, this),
                new WaitingRecords(this),
                lookups);
        this.timers = new TimerChanges(stage, hasEventTime, clock, parking::requireItsThread);
    }

    /** Says which range its next calls are for. */
    public void serve(UndeclaredStates.OfRange ofRange) {
        undeclared = ofRange;
    }

    public void gateBy(FeatureGate ofTerm) {
        features = ofTerm;
    }

    @Override
    public boolean notesEarlyTimers() {
        return features.has(Feature.NOTED_EARLY_TIMERS);
    }

    @Override
    public boolean holdsEveryCorrection() {
        return features.has(Feature.LATE_TURNS);
    }

    @Override
    public boolean keepsPaneSpans() {
        return features.has(Feature.PANE_SPANS);
    }

    void placeBy(SourcePlace.Finder ofRange) {
        places = ofRange;
    }

    void loadUntil(VersionLoads ends) {
        versionLoads = ends;
    }

    public Stage<K, V> stage() {
        return stage;
    }

    /** Whether its records are where their keys say. If not, it has no state. */
    public boolean isKeyed() {
        return stage.partitioner() != Partitioner.NONE;
    }

    /** Why the state that is stored under this name can be neither read nor written while the clocks are as they are. */
    public Optional<String> objectionToUsing(String state) {
        return expiringByTimeOfDay.contains(state) ? clock.objectionToExpiry() : Optional.empty();
    }

    /** As the job numbers them. */
    public int partitionOf(byte[] key) {
        return partitionOf(key, 0, key.length);
    }

    public int partitionOf(byte[] bytes, int start, int length) {
        return partitionIds.idOf(Keys.partition(stage.partitioner(), bytes, start, length, partitionIds.partitions()));
    }

    /** @param hot whether more of the key's events are to be expected in this commit, so that encoding is best put off */
    public Outcome run(
            KeyHandle ofKey, int fromPartition, Records batch, int indexInBatch, Watermark atWatermark, boolean hot) {
        partition = fromPartition;
        key = ofKey;
        records = batch;
        index = indexInBatch;
        timer = null;
        leastNowMillis = Long.MIN_VALUE;
        watermark = atWatermark;
        keyIsHot = hot;
        return parking.start(code);
    }

    /** @param nowMillis when it was found due. The time of day can jump back before its turn, and it must not then seem early. */
    public Outcome fire(KeyHandle ofKey, KeyedTimer due, long atWatermark, long nowMillis) {
        leastNowMillis = due.timer().domain() == Timer.Domain.PROCESSING_TIME ? nowMillis : Long.MIN_VALUE;
        key = ofKey;
        timer = due.timer();
        watermark = Watermark.of(ProposedWatermark.orNone(atWatermark));
        keyIsHot = false;
        return parking.start(code);
    }

    /** Whether it waits in the middle of the job's code. If not, a call that waits must be started again. */
    public boolean isParked() {
        return parking.isParked();
    }

    /** Where the job's code has lately waited, if it has done so very often. */
    public Optional<String> placeOfManyWaits() {
        return parking.placeOfManyWaits();
    }

    public Outcome resume() {
        return parking.resume();
    }

    /** Whether a call that has missed can use pages that the cache does not keep. */
    public boolean takesLoadedPages() {
        return isParked() || restarts.takesPages();
    }

    public void onLoaded(PageQuery query, Loaded pages) {
        loaded = takesLoadedPages() ? pages : Loaded.NONE;
        if (!isParked() && !peeks && !restarts.isAwaited()) {
            pins.removeLimit();
        }
        restarts.endWait();
        pins.add(Objects.requireNonNull(key), query);
    }

    public void onReply(ServiceReply reply) {
        replies.add(reply, isParked());
    }

    /** For a call that has ended. If it is made again, it asks again. */
    public void dropReplies() {
        replies.clear();
    }

    /** For a call that may be repeated: keeps the pages that it reads in the cache, until it is {@linkplain #clear cleared}. */
    public void pinWhatItReads() {
        pinning = true;
    }

    /** For the next attempt only: runs an action when the function first turns to state, timers or a service. */
    void whenContextIsUsed(Runnable action) {
        onContextUsed = action;
    }

    /** See {@link CallState#peek}. */
    public void peek(boolean onlyPeeks) {
        peeks = onlyPeeks;
        access.peek(onlyPeeks);
    }

    /** Has its next attempts begin with these writes made, which then count as their own. */
    public void runOver(@Nullable WriteSet writes) {
        earlierWrites = writes;
    }

    /** About how much memory it takes while it waits or is done. */
    public long heldBytes() {
        long read = (isParked() ? access.bytesRead() : 0) + loaded.bytes();
        return read + pins.bytes() + access.writes().bytes() + emissions.bytes() + replies.bytes();
    }

    /** What it holds, while it is parked, of maps and lists that it has asked for whole. */
    public long copiedBytes() {
        return isParked() ? access.copiedBytes() : 0;
    }

    /** Ends this attempt at the call. */
    public void abandon() {
        parking.abandon();
        replies.clear();
        restarts.endWait();
        loaded = Loaded.NONE;
    }

    /** Lets go of everything, so that it can be used for another call. */
    public void clear() {
        abandon();
        pins.release();
        restarts.clear();
        pinning = false;
        peeks = false;
        earlierWrites = null;
        access.clear();
        joinCall.clear();
        lookups.clear();
        emissions.clear();
        timers.clear();
        key = null;
        records = null;
    }

    /** Runs the job's view, which never parks. If it is done, {@code then} has had the answer. */
    public Outcome view(
            KeyHandle ofKey, long nowMillis, long atWatermark, Pins readPins, Consumer<Optional<byte[]>> then) {
        View<K> view = stage.view();
        if (view == null) {
            return new Outcome.Failed(
                    new UnsupportedOperationException("this job has no view, so it answers no reads"));
        }
        byte[][] answer = new byte[1][];
        Outcome outcome = parking.start(() -> {
            refusal = null;
            access.begin(ofKey, readPins, false);
            boolean isAKey = false;
            try {
                K decoded = stage.keyCodec().decode(ofKey.bytes(), 0, ofKey.bytes().length);
                isAKey = true;
                answer[0] = view.read(decoded, new StateAt(access, nowMillis, atWatermark));
            } catch (BadRecordException e) {
                // Bytes that are no key have no state. A view that fails says nothing of that.
                return unlessRefused(isAKey ? new Outcome.Failed(e) : Outcome.DONE);
            } catch (Throwable e) {
                return new Outcome.Failed(JobFailure.of(e));
            }
            return unlessRefused(Outcome.DONE);
        });
        if (outcome instanceof Outcome.Done) {
            then.accept(Optional.ofNullable(answer[0]));
        }
        return outcome;
    }

    /** Says that it has taken effect, or has been set aside. */
    public void onTurnEnded() {
        lookups.onTurnEnded(times);
    }

    public CallLookups lookups() {
        return lookups;
    }

    public WriteSet writes() {
        return access.writes();
    }

    public List<byte[]> prefetches() {
        return access.prefetches();
    }

    /** The event that a join's timer has taken out of the state. If it was rejected, the call's writes only delete it. */
    public Optional<JoinState.HeldEvent> releasedEvent() {
        return joinCall.released();
    }

    @Override
    public void onGivenUp(byte @Nullable [] value) {
        hasGivenUp = true;
        givenUpValue = value;
    }

    /** Whether the call of a {@link SkippedTimer} has given up what the skip stands for. */
    public boolean hasGivenUp() {
        return hasGivenUp;
    }

    /** Null unless that was a record. */
    public byte @Nullable [] givenUpValue() {
        return givenUpValue;
    }

    public List<Emitted> emitted() {
        return emissions.records();
    }

    @Override
    public <OK, OV> void emit(Output<OK, OV> output, OK key, OV value) {
        parking.requireItsThread();
        if (output.hasEventTime()) {
            emissions.addWhole(output, WholeRecords.encode(output, key, value, timestampMillis, layout.keySpelling()));
        } else {
            try {
                // Unencoded values are counted at their most, so only the first few are left so.
                emissions.add(output, key, value, keyIsHot && emissions.bytes() < Settings.MAX_EVENT_BYTES);
            } catch (Emissions.NoRoomException e) {
                refuse(e);
            }
        }
        limitEmissions();
        requireWholeKey(output, key);
    }

    @Override
    public <OK, OV> void emit(Output<OK, OV> output, OutputRecord<OK, OV> record) {
        parking.requireItsThread();
        emissions.addWhole(output, WholeRecords.encode(output, record, timestampMillis, layout.keySpelling()));
        limitEmissions();
        requireWholeKey(output, record.key());
    }

    @SuppressWarnings("ReferenceEquality") // An equal key that the job has made is its own choice.
    private void requireWholeKey(Output<?, ?> output, @Nullable Object emittedKey) {
        if (inputsKey != null && unreadKeyFields.concern(output, emittedKey == inputsKey)) {
            unreadKeyFields
                    .objectionTo(emissions.records().getLast(), Objects.requireNonNull(records), index)
                    .ifPresent(this::refuse);
        } else if (sentKey != null && emittedKey == inputsKey && UnreadKeyFields.goesByKey(output)) {
            requireWholeKey(sentKey);
        }
    }

    private void requireWholeKey(byte[] asSent) {
        unreadKeyFields
                .objectionToUsing(Objects.requireNonNull(key).bytes(), asSent)
                .ifPresent(this::refuse);
        sentKey = null;
    }

    private void refuse(RuntimeException why) {
        refusal = why;
        throw why;
    }

    public MetricChanges metrics() {
        return metrics;
    }

    @Override
    public void count(Counter counter, long amount) {
        parking.requireItsThread();
        Context.super.count(counter, amount);
        metrics.count(counter, amount);
    }

    @Override
    public void set(Gauge gauge, double value) {
        parking.requireItsThread();
        metrics.set(gauge, value);
    }

    @Override
    public Optional<InputRecord> inputRecord() {
        parking.requireItsThread();
        return timer != null || stage.isInternal()
                ? Optional.empty()
                : Optional.of(WholeRecords.read(layout.locate(partition), Objects.requireNonNull(records), index));
    }

    @Override
    public SentRecord sentRecord(int call) {
        Partition source = layout.locate(partition);
        long lastReset = latestLayout
                .get()
                .inputs()
                .get(layout.stageOf(partition))
                .state()
                .lastResetOf(source.index());
        return WholeRecords.asSent(source, Objects.requireNonNull(records), index, call, lastReset);
    }

    /** The exact limit is checked at the end. This only stops a call before it fills the heap. */
    private void limitEmissions() {
        if (emissions.bytes() > 4L * Settings.MAX_EVENT_BYTES) {
            throw tooLarge();
        }
    }

    @Override
    @SuppressWarnings({"unchecked", "NullAway"}) // The answer is what this service's handler returned.
    public <Q, A> A call(Service<Q, A> service, Q request) {
        parking.requireItsThread();
        // A job may have caught the error that unwinds it. What it asks after that must not pass for what it waits for.
        parking.throwIfAbandoned();
        timers.throwIfUnwinding();
        useContext();
        if (refusal != null) {
            throw refusal;
        }
        ServiceReply reply;
        while ((reply = replies.take(service, request)) == null) {
            parking.await(
                    new Outcome.Asks(service, token -> () -> service.handler().handle(request, token)));
        }
        if (reply.failure() != null) {
            hasServiceFailed = true;
            throw new ServiceException(service.name(), reply.failure());
        }
        return (A) reply.answer();
    }

    @Override
    public TimerChanges timers() {
        useContext();
        return timers;
    }

    @Override
    public <BK, BV> BroadcastTable.Rows<BK, BV> rows(BroadcastTable<BK, BV> table) {
        parking.requireItsThread();
        return lookups.rows(table, refused -> refusal = refused);
    }

    @Override
    public long timestampMillis() {
        return timestampMillis;
    }

    @Override
    public boolean isLateEvent() {
        useContext();
        if (timer != null) {
            return JoinTimer.of(timer).isPresent() && timers.isLate(timestampMillis);
        }
        return isInLateFunction
                || timers.isLate(timestampMillis)
                || timers.hasReached(watermarkOfSource(), timestampMillis);
    }

    @Override
    public Optional<SourceMark> sourceMark() {
        return sourceMark;
    }

    @Override
    public void setSourceMark(Optional<SourceMark> mark) {
        sourceMark = mark;
    }

    @Override
    public Optional<RowChange> rowChange(boolean isDeletion) {
        return joinCall.rowChange(isDeletion, records, index);
    }

    @Override
    public long bytesSoFar() {
        return key == null ? emissions.bytes() : bytesMadeFor(key);
    }

    @Override
    public <T> ValueState<T> state(ValueSpec<T> spec) {
        return keyState(spec).state(spec);
    }

    @Override
    public <MK, MV> MapState<MK, MV> state(MapSpec<MK, MV> spec) {
        return keyState(spec).state(spec);
    }

    @Override
    public <T> ListState<T> state(ListSpec<T> spec) {
        return keyState(spec).state(spec);
    }

    private byte[] envelope(byte[] value, int output) {
        byte[] event = joinCall.envelope(value, output, timestampMillis, timer, records, index);
        return sourceMark.isPresent() ? Envelope.withSourceMark(event, sourceMark.get()) : event;
    }

    private void check(StateSpec spec) {
        if ((stage.isInternal() && JoinState.includes(spec.name()))
                || spec.name().equals(StoredFormats.HELD.name())
                || spec.name().equals(MendRule.RECORDS.name())) {
            return;
        }
        Optional<String> obstacle = undeclared == null ? Optional.empty() : undeclared.use(spec);
        if (obstacle.isEmpty() && (timer == null || !StoredExpiry.isSweep(timer))) {
            // A sweep deletes only what both clocks call expired.
            obstacle = objectionToUsing(spec.name());
        }
        if (obstacle.isPresent()) {
            refusal = new IllegalStateException(obstacle.get());
            throw refusal;
        }
    }

    private Outcome unlessRefused(Outcome outcome) {
        return refusal == null ? outcome : new Outcome.Failed(refusal);
    }

    private Outcome attempt() {
        Outcome outcome = runCode();
        onContextUsed = null;
        return unlessRefused(timers.isUnwinding() && !parking.isAbandoned() ? runCode() : outcome);
    }

    private void useContext() {
        if (onContextUsed != null) {
            onContextUsed.run();
            onContextUsed = null;
        }
    }

    private void begin(KeyHandle ofKey) {
        access.begin(ofKey, pinning ? pins : null, keyIsHot);
        if (earlierWrites != null) {
            access.beginOver(earlierWrites);
        }
        if (loaded != Loaded.NONE) {
            access.beginWith(loaded);
            loaded = Loaded.NONE;
        }
        if (timers.isUnwinding() && timer == null) {
            var _ = watermarkOfSource().millis();
        }
        timers.begin(watermark, leastNowMillis);
        isInLateFunction = false;
        emissions.clear();
        metrics.clear();
        replies.rewind();
        inputsKey = null;
        sentKey = null;
        refusal = null;
        sourceMark = Optional.empty();
        hasGivenUp = false;
        givenUpValue = null;
        hasServiceFailed = false;
        joinCall.begin();
        lookups.beginAt(watermark);
        if (timer != null) {
            lookups.beginTimer(ofKey.hash(), timer);
        } else {
            lookups.beginEvent(ofKey.hash(), partition, Objects.requireNonNull(records), index, places);
        }
    }

    private Outcome runCode() {
        KeyHandle ofKey = Objects.requireNonNull(key);
        begin(ofKey);
        try {
            Outcome outcome = Outcome.DONE;
            if (timer != null) {
                outcome = callForTimer(ofKey, timer);
            } else if (!callFunction(Objects.requireNonNull(records))) {
                outcome = new Outcome.Late();
            }
            Optional<String> objection = timers.objection();
            if (objection.isPresent() && !parking.isAbandoned()) {
                // No fault of the record, so never a dead letter.
                return new Outcome.Failed(new IllegalStateException(objection.get()));
            }
            if (parking.isAbandoned() || !isTooLarge(ofKey)) {
                return outcome;
            }
            if (!keyIsHot) {
                throw tooLarge();
            }
            // Unencoded values were counted at their most. Only real sizes may fail an event, or its outcome
            // would depend on where a commit happened to begin.
            keyIsHot = false;
            return runCode();
        } catch (Throwable e) {
            JobFailure.passOnIfFatal(e);
            return parking.isAbandoned() ? Outcome.DONE : outcomeOf(e);
        } finally {
            access.dropLoaded();
        }
    }

    /** Returns false if the event is late. */
    private boolean callFunction(Records batch) throws Exception {
        if (stage.isInternal() && Envelope.holdsPartial(batch, index)) {
            timestampMillis = Envelope.timestampOf(batch, index);
            Envelope.partialOf(batch, index)
                    .mergeInto(stage, decodeKey(batch, index), this, Objects.requireNonNull(undeclared)::isAbandoned);
            return true;
        }
        K decodedKey = decodeKey(batch, index);
        V value = stage.isInternal() ? unwrap(batch, index) : decodeValue(batch, index);
        if (value instanceof SentRecord sent) {
            inputsKey = decodedKey;
            sentKey = sent.key();
        }
        if (KeyCheck.fails(stage, decodedKey, Objects.requireNonNull(key).bytes(), layout.keySpelling())) {
            refuse(KeyCheck.refusal(stage));
        }
        if (isTooLate()) {
            isInLateFunction = true;
            for (int i = 0; i < stage.onLate().size(); i++) {
                if (i > 0) {
                    // The last function may have changed them.
                    decodedKey = decodeKey(batch, index);
                    value = stage.isInternal() ? unwrap(batch, index) : decodeValue(batch, index);
                }
                boolean isLast = i == stage.onLate().size() - 1;
                boolean keepsItsTime =
                        isLast && versionLoads != null && batch.offsets()[index] < versionLoads.endOf(partition);
                // Its own partition's watermark may be higher. That goes in the mark, since its key's next change may
                // pull it ahead.
                timestampMillis = keepsItsTime ? timestampMillis : Math.max(timestampMillis, watermark.millis() + 1);
                if (isLast) {
                    sourceMark = marker.markOfChange(
                            batch,
                            index,
                            keepsItsTime ? OptionalLong.empty() : OptionalLong.of(timestampMillis),
                            watermark,
                            places);
                }
                stage.onLate().get(i).process(decodedKey, value, this);
            }
            return false;
        }
        sourceMark = marker.markOf(batch, index, timestampMillis, watermark, places);
        if (!joinCall.takeRecord(decodedKey, Objects.requireNonNull(key).hash(), value, sourceMark, batch, index)) {
            stage.function().process(decodedKey, value, this);
        }
        return true;
    }

    /** A range that reads several partitions has the lowest of their watermarks, which depends on timing. The event's own does not. */
    private boolean isTooLate() {
        EventTime<V> time = stage.eventTime();
        if (time == null || time.lateTopic() == null) {
            return false;
        }
        long limitMillis = time.tooLateFrom(timestampMillis);
        return watermark.hasReached(limitMillis) || watermarkOfSource().hasReached(limitMillis);
    }

    /** That of the event's own partition, just before it. */
    private Watermark watermarkOfSource() {
        return places.placeOf(Objects.requireNonNull(records), index, watermark).watermark();
    }

    private Outcome callForTimer(KeyHandle ofKey, Timer due) throws Exception {
        Optional<JoinTimer> ofJoin = stage.isInternal() ? JoinTimer.of(due) : Optional.empty();
        if (ofJoin.isEmpty()) {
            callTimerFunction(ofKey, due);
            return Outcome.DONE;
        }
        JoinState.HeldEvent event = joinCall.takeTimer(ofJoin.get()).orElse(null);
        if (event == null || ofJoin.get().dropsItsRecord()) {
            return Outcome.DONE;
        }
        return ofJoin.get().rejectsItsRecord()
                ? new Outcome.Rejected(Outcome.Rejected.SKIPPED)
                : joinHeld(ofKey, ofJoin.get(), event);
    }

    private Outcome joinHeld(KeyHandle ofKey, JoinTimer due, JoinState.HeldEvent event) {
        timestampMillis = event.timestampMillis();
        sourceMark = event.mark();
        try {
            K decodedKey = stage.keyCodec().decode(ofKey.bytes(), 0, ofKey.bytes().length);
            if (stage.keyLayout() == KeyLayout.REKEYED) {
                inputsKey = decodedKey;
                sentKey = SentRecord.CODEC
                        .decode(event.value(), 0, event.value().length)
                        .key();
            }
            joinCall.resume(due, decodedKey, ofKey.hash(), event);
            if (isTooLarge(ofKey)) {
                throw tooLarge();
            }
            return Outcome.DONE;
        } catch (Throwable e) {
            JobFailure.passOnIfFatal(e);
            Outcome outcome = parking.isAbandoned() ? Outcome.DONE : outcomeOf(e);
            if (outcome instanceof Outcome.Rejected) {
                // Nothing that the job did may count, but the event must leave the state.
                begin(ofKey);
                var _ = joinCall.takeTimer(due);
            }
            return outcome;
        }
    }

    private void callTimerFunction(KeyHandle ofKey, Timer due) throws Exception {
        TimerFunction<K> function = stage.onTimer();
        if (function == null) {
            throw new IllegalStateException("a timer is due, but stage " + stage.name() + " has no onTimer(...)");
        }
        // Before there is a watermark no time is late, and the one just after it would fit no window and no lifetime.
        boolean ownTime =
                due.domain() == Timer.Domain.EVENT_TIME || !hasEventTime || watermark.millis() == WatermarkRule.NONE;
        timestampMillis = ownTime ? SkippedTimer.originalOf(due).atMillis() : watermark.millis() + 1;
        function.onTimer(stage.keyCodec().decode(ofKey.bytes(), 0, ofKey.bytes().length), due, this);
    }

    @SuppressWarnings("NullAway") // Only a stage that is not keyed gets this far without a key.
    private K decodeKey(Records records, int index) {
        int length = records.keyLengths()[index];
        if (length < 0) {
            return null;
        }
        if (stage.isInternal()) {
            return stage.keyCodec().decode(records.data(), records.keyStarts()[index], length);
        }
        inputsKey = stage.keyCodec().decodeInput(records.data(), records.keyStarts()[index], length);
        return inputsKey;
    }

    @SuppressWarnings("NullAway") // Only a stage that has asked for them is given null values.
    private V decodeValue(Records records, int index) {
        int length = records.valueLengths()[index];
        if (length < 0 && !stage.takesTombstones()) {
            throw new BadRecordException("no value");
        }
        V value = length < 0
                ? null
                : stage.valueCodec().decodeInput(records.data(), records.valueStarts()[index], length);
        long recordMillis = records.timestamps()[index];
        EventTime<V> time = stage.eventTime();
        timestampMillis = time == null || length < 0 ? recordMillis : time.millisOf(value, recordMillis);
        if (rejectsDoubtfulTimes && time != null && time.isDoubtful(timestampMillis, recordMillis)) {
            throw new BadRecordException("its time, " + timestampMillis + ", is far ahead of its record's, "
                    + recordMillis + ", and would expire state; see aheadAtMost(...) and allowingFutureTimes()");
        }
        return value;
    }

    private V unwrap(Records records, int index) {
        if (!Envelope.holdsEvent(records, index)) {
            throw new BadRecordException("it is in an internal topic, but not in a format that this build writes");
        }
        timestampMillis = Envelope.timestampOf(records, index);
        int header = Envelope.headerBytes(records, index);
        return stage.valueCodec()
                .decode(records.data(), records.valueStarts()[index] + header, records.valueLengths()[index] - header);
    }

    private boolean isTooLarge(KeyHandle key) {
        return key.bytes().length + bytesMadeFor(key) > Settings.MAX_EVENT_BYTES;
    }

    private long bytesMadeFor(KeyHandle key) {
        return emissions.bytes() + access.writes().bytes() + timers.bytes(key.bytes().length);
    }

    /** Any sender can choose such a key, so what fails for its size is a bad record and no fault of the job. */
    private boolean hasHugeKey() {
        return Objects.requireNonNull(key).bytes().length > HUGE_KEY_BYTES;
    }

    private RuntimeException tooLarge() {
        String why = "one event wrote and emitted more than " + Settings.MAX_EVENT_BYTES + " bytes";
        return hasHugeKey() ? new BadRecordException(why) : new IllegalStateException(why);
    }

    private Outcome outcomeOf(Throwable thrown) {
        if (thrown instanceof UnknownSchemaException || thrown instanceof JoinOrderException) {
            return new Outcome.Failed(thrown);
        }
        if (thrown instanceof BadRecordException) {
            return new Outcome.Rejected(String.valueOf(thrown.getMessage()));
        }
        Throwable failure = JobFailure.of(thrown);
        return stage.onFailure() == OnFailure.DEAD_LETTER && !JobFailure.isNoFaultOfTheEvent(failure)
                ? new Outcome.Rejected("the function threw " + failure)
                : new Outcome.Failed(failure);
    }

    private KeyState keyState(StateSpec spec) {
        useContext();
        if (sentKey != null && !JoinState.includes(spec.name())) {
            requireWholeKey(sentKey);
        }
        if (!stage.admitsState()) {
            throw new IllegalStateException("stage " + stage.name()
                    + " reads a topic that is not partitioned by key, or has schema ids in its keys, so"
                    + " it can keep no state; emit to an internal topic, and keep the state in the next stage");
        }
        return access;
    }
}
