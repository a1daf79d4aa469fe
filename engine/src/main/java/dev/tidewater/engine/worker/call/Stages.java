package dev.tidewater.engine.worker.call;

import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.keyspace.PartitionHistory;
import dev.tidewater.engine.port.Coroutine;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.HeldRecord;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Until;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.FutureRecord;
import dev.tidewater.engine.storage.schema.Code;
import dev.tidewater.engine.storage.schema.Trust;
import dev.tidewater.engine.storage.schema.UndeclaredStates;
import dev.tidewater.engine.time.BoundedLateness;
import dev.tidewater.engine.time.Frontier;
import dev.tidewater.engine.time.FutureRecords;
import dev.tidewater.engine.time.InputEnd;
import dev.tidewater.engine.time.JobClock;
import dev.tidewater.engine.time.KeyedTimer;
import dev.tidewater.engine.time.RecordTimes;
import dev.tidewater.engine.time.SourcePlace;
import dev.tidewater.engine.time.TimeLeaps;
import dev.tidewater.engine.time.UsedTimes;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.worker.broadcast.BroadcastCopies;
import dev.tidewater.engine.worker.broadcast.RangeLookups;
import dev.tidewater.engine.worker.broadcast.TurnLimit;
import dev.tidewater.engine.worker.input.InputQueue;
import dev.tidewater.engine.worker.join.InputProgress;
import dev.tidewater.engine.worker.join.Joins;
import dev.tidewater.engine.worker.state.CallState;
import dev.tidewater.engine.worker.state.StateMemory;
import dev.tidewater.engine.worker.ticks.InputOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.IntUnaryOperator;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The job's stages as one term runs them. */
public final class Stages {
    private static final int MAX_IDLE_CALLS = 1024;
    private static final int MAX_HELD_RECORDS = 4096;

    /** A stage's calls that are not in use, and how to make another. */
    private record Pool(Deque<JobCall<?, ?>> idle, Supplier<JobCall<?, ?>> factory) {}

    private final List<Pool> pools = new ArrayList<>();
    private final List<UndeclaredStates> undeclared = new ArrayList<>();
    private final List<UnreadKeyFields> keyFields = new ArrayList<>();
    private final Job job;
    private final JobTopology layout;
    private final VersionLoads versionLoads;
    private final JobClock clock;
    private final Joins joins;
    private final InputOrder order;
    private final BroadcastCopies broadcasts;
    private final RangeLookups.Shared forLookups;
    private final List<JobCall<?, ?>> calls = new ArrayList<>();
    private final List<MendCall<?>> mendCalls = new ArrayList<>();

    /** All that this term has heard of. A new leader knows of none at first, and each has cost an operator a command. */
    private final SequencedSet<HeldRecord> heldRecords = new LinkedHashSet<>();

    public Stages(
            Job job,
            Code code,
            Trust trust,
            JobTopology layout,
            Loop loop,
            StateMemory memory,
            JobClock clock,
            BroadcastCopies broadcasts,
            InputOrder order,
            IntUnaryOperator maxRecordBytes) {
        this.job = job;
        this.layout = layout;
        this.versionLoads = new VersionLoads(layout);
        this.clock = clock;
        this.broadcasts = broadcasts;
        this.order = order;
        List<String> names = job.stages().stream().map(Stage::name).toList();
        if (!names.equals(layout.inputs().stream().map(JobTopology.Input::stage).toList())) {
            throw new IllegalStateException("this worker's job has the stages " + names
                    + ", which are not those of the running job. Run the same job on every node");
        }
        this.joins = new Joins(job, layout, order.clock(), clock);
        this.forLookups = new RangeLookups.Shared(broadcasts, joins, order, clock, new TurnLimit(), loop::nanos);
        for (Stage<?, ?> stage : job.stages()) {
            undeclared.add(new UndeclaredStates(stage, code, trust));
            UnreadKeyFields unread = new UnreadKeyFields(stage, trust);
            keyFields.add(unread);
            CallState.Factory states = memory.newCalls();
            calls.add(
                    new JobCall<>(job, stage, layout, clock, joins, maxRecordBytes, unread, states, Coroutine::plain));
            mendCalls.add(new MendCall<>(job, stage, layout.keySpelling(), maxRecordBytes, states));
            pools.add(new Pool(
                    new ArrayDeque<>(),
                    () -> new JobCall<>(
                            job, stage, layout, clock, joins, maxRecordBytes, unread, states, loop::coroutine)));
        }
    }

    public TurnLimit turnLimit() {
        return forLookups.limit();
    }

    /** One for the caller alone, which can be parked. */
    public JobCall<?, ?> borrow(int partition, UndeclaredStates.OfRange ofRange, SourcePlace.Finder places) {
        Pool pool = pools.get(layout.stageOf(partition));
        JobCall<?, ?> call =
                pool.idle().isEmpty() ? pool.factory().get() : pool.idle().removeLast();
        call.serve(ofRange);
        call.placeBy(places);
        call.loadUntil(versionLoads);
        return call;
    }

    public List<Problem> problems() {
        return keyFields.stream().flatMap(fields -> fields.problem().stream()).toList();
    }

    public InputOrder order() {
        return order;
    }

    public VersionLoads versionLoads() {
        return versionLoads;
    }

    public UndeclaredStates undeclaredIn(int partition) {
        return undeclared.get(layout.stageOf(partition));
    }

    public void giveBack(int partition, JobCall<?, ?> call) {
        call.clear();
        Deque<JobCall<?, ?>> idle = pools.get(layout.stageOf(partition)).idle();
        if (idle.size() < MAX_IDLE_CALLS) {
            idle.add(call);
        }
    }

    /** @param partition as the job numbers them */
    public CallSite siteOf(int partition, long offset) {
        return CallSite.ofRecord(of(partition).stage().name(), layout.locate(partition), offset);
    }

    public CallSite siteOf(int partition, KeyedTimer timer) {
        return CallSite.ofTimer(of(partition).stage().name(), layout.homeOf(partition), timer.name());
    }

    public CallSite siteOfView(int partition, byte[] key) {
        return CallSite.ofView(of(partition).stage().name(), layout.homeOf(partition), key);
    }

    public JobClock clock() {
        return clock;
    }

    public BroadcastCopies broadcasts() {
        return broadcasts;
    }

    /** Null unless the range's stage reads a broadcast table, or sends to one that does. */
    public @Nullable RangeLookups newLookups(
            Checkpoint start, JobTopology present, List<InputQueue> sources, @Nullable InputProgress progress) {
        int number = layout.stageOf(start.range().partition());
        boolean isNew = !layout.hasChangedGraph() && start.source().readEnds().isEmpty();
        return joins.leadsToLookups(number)
                ? new RangeLookups(
                        forLookups,
                        job.stages().get(number),
                        number,
                        sources,
                        progress,
                        start,
                        present,
                        isNew ? layout.createdMillis() : 0)
                : null;
    }

    public Joins joins() {
        return joins;
    }

    public JobTopology layout() {
        return layout;
    }

    /** The stage's shared one, for reads by key. It is never parked. */
    public JobCall<?, ?> of(int partition) {
        return calls.get(layout.stageOf(partition));
    }

    public MendCall<?> mendCallOf(int partition) {
        return mendCalls.get(layout.stageOf(partition));
    }

    /** The stage that a read goes to, unless there is no such stage with keys. */
    public Optional<JobCall<?, ?>> named(String name) {
        return JobTopology.stageNamed(job, name).stream()
                .<JobCall<?, ?>>mapToObj(calls::get)
                .filter(JobCall::isKeyed)
                .findFirst();
    }

    /** Tells of records from the future that ranges have stopped before, here or on other workers. */
    public void onHeldRecords(List<HeldRecord> records) {
        records.forEach(heldRecords::addLast);
        while (heldRecords.size() > MAX_HELD_RECORDS) {
            heldRecords.removeFirst();
        }
    }

    /** Empty for a stage that reads a Kafka topic without event time. */
    public Optional<WatermarkRule> newWatermarkRule(
            int partition,
            PartitionHistory history,
            LongSupplier commits,
            UnaryOperator<BoundedLateness.Timestamps> guard,
            TimeLeaps.Surroundings surroundings,
            UsedTimes used,
            Frontier.Reader reader,
            Frontier.InputTimes inputTimes,
            @Nullable RangeLookups lookups) {
        Stage<?, ?> stage = of(partition).stage();
        if (!stage.isInternal()) {
            return Optional.ofNullable(stage.eventTime())
                    .map(time -> boundedLateness(
                            stage, time, partition, history, commits, guard, surroundings, used, lookups));
        }
        return Optional.of(new Frontier(
                sendersTo(stage).boxed().toList(),
                reader,
                inputTimes,
                lookups == null ? Frontier.Turns.NONE : lookups.turns().forFrontier()));
    }

    /** The partitions of the stages that write to a stage's internal topic. */
    public IntStream sendersTo(Stage<?, ?> stage) {
        return job.sendersTo(stage).stream()
                .flatMapToInt(sender -> layout.partitionsOf(job.stages().indexOf(sender)));
    }

    private WatermarkRule boundedLateness(
            Stage<?, ?> stage,
            EventTime<?> time,
            int partition,
            PartitionHistory history,
            LongSupplier commits,
            UnaryOperator<BoundedLateness.Timestamps> guard,
            TimeLeaps.Surroundings surroundings,
            UsedTimes used,
            @Nullable RangeLookups lookups) {
        int index = layout.locate(partition).index();
        String skip = "tidewater skip-record --force --stage %s --topic %s --partition %d --offset"
                .formatted(stage.name(), stage.input(), index);
        RecordTimes<?, ?> times = new RecordTimes<>(stage, index, history);
        BoundedLateness.Timestamps accepted = (records, at) ->
                times.ofAccepted(records, at, lookups == null ? null : lookups.forDryCall(partition, records, at));
        return new BoundedLateness(
                        time,
                        guard.apply(times),
                        guard.apply(accepted),
                        stage.deadLetterTopic() != null,
                        new FutureRecords(
                                time,
                                clock,
                                commits,
                                skip,
                                (offset, millis) -> !heldRecords.isEmpty()
                                        && heldRecords.contains(
                                                new HeldRecord(partition, new FutureRecord(offset, millis)))),
                        TimeLeaps.areQuestionedIn(stage) ? new TimeLeaps(stage, times, accepted, surroundings) : null,
                        used)
                .endingAt(layout.until()
                        .map(until -> new InputEnd(
                                until.endsOf(stage.input()).get(index),
                                until.lastWatermark(),
                                !Until.needsEveryRow(job, stage),
                                until.lastWatermarkOf(job, stage, layout.createdMillis()))));
    }
}
