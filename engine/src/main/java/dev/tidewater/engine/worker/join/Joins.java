package dev.tidewater.engine.worker.join;

import dev.tidewater.api.Context;
import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.api.spi.SourceMark;
import dev.tidewater.api.spi.TableLookup;
import dev.tidewater.engine.keyspace.KeyGroups;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.EndConfirmation;
import dev.tidewater.engine.storage.checkpoint.JoinOrder;
import dev.tidewater.engine.time.Envelope;
import dev.tidewater.engine.time.ProgressClock;
import dev.tidewater.engine.time.SourceTime;
import dev.tidewater.engine.time.Stamper;
import dev.tidewater.engine.time.TimeOfDay;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.worker.input.InputQueue;
import dev.tidewater.engine.worker.ticks.InputOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A job's joins with tables, as one term sees them: which stages lead to one, and what those send along with their records. */
public final class Joins {
    private final Job job;
    private final ProgressClock clock;
    private final TimeOfDay timeOfDay;

    /** The stages that have a join or order a table's changes, and those that send to one directly or through others. */
    private final StagesOnTheWay everInvolved;

    /** Those of them that count at the job's present feature level. */
    private StagesOnTheWay involved;

    /** The same for broadcast tables. Those stages pass on source times, but send no marks. */
    private final StagesOnTheWay toLookups;

    /** For each join's stage, the time up to which the changes that are read belong to the table's load. */
    private final long[] loadMillis;

    /** For each join's stage, the time of day at which that load began. */
    private final long[] loadStartMillis;

    /** See {@link #isStreamOfAJoin}. */
    private final BitSet streams = new BitSet();

    private final BitSet takesTurns = new BitSet();
    private JobTopology topology;
    private @Nullable InputProgress running;
    private boolean wantsProgress = true;

    public Joins(Job job, JobTopology topology, ProgressClock clock, TimeOfDay timeOfDay) {
        this.timeOfDay = timeOfDay;
        this.job = job;
        this.clock = clock;
        this.topology = topology;
        List<Stage<?, ?>> stages = job.stages();
        this.everInvolved = new StagesOnTheWay(job, JoinState::isKeptBy);
        this.involved = new StagesOnTheWay(job, stage -> stage.tableLookup() != null);
        this.toLookups =
                new StagesOnTheWay(job, stage -> !stage.broadcastTables().isEmpty());
        this.loadMillis = new long[stages.size()];
        this.loadStartMillis = new long[stages.size()];
        stages.stream()
                .<TableLookup<?, ?>>flatMap(stage -> Optional.ofNullable(stage.tableLookup()).stream())
                .map(TableLookup::sides)
                .filter(sides -> !sides.sharesKeyOrder())
                .forEach(sides -> IntStream.range(0, stages.size())
                        .filter(number -> leadsTo(sides.stream(), stages.get(number)))
                        .forEach(streams::set));
        Arrays.fill(loadMillis, WatermarkRule.NONE);
        update(topology);
    }

    public void update(JobTopology latest) {
        topology = latest;
        involved = topology.has(Feature.ORDERED_TABLES) ? everInvolved : involved;
        takesTurns.clear();
        new StagesOnTheWay(
                        job,
                        stage -> !stage.broadcastTables().isEmpty()
                                && orderOf(job.stages().indexOf(stage)).isEmpty())
                .stream()
                        .filter(stage -> topology.inputs().get(stage).state().takesTurns())
                        .forEach(takesTurns::set);
        involved.stream()
                .forEach(stage -> loadMillis[stage] =
                        isLoading(stage) ? Long.MAX_VALUE : Math.min(loadMillis[stage], clock.nowMillis()));
        involved.stream().forEach(stage -> loadStartMillis[stage] = loadStartOf(stage));
    }

    public ProgressClock clock() {
        return clock;
    }

    /** Whether the job has a join. */
    public boolean areAligned() {
        return !involved.isEmpty();
    }

    /** Whether the job has a broadcast table, and its calls see that as of their own times. */
    public boolean timesLookups() {
        return !toLookups.isEmpty() && topology.has(Feature.BROADCAST_VERSIONS);
    }

    /** Whether the job's present feature level has it. */
    public boolean has(Feature feature) {
        return topology.has(feature);
    }

    /** Whether a stage is to hold records until their turns. That is of no use if an operator has said what all its lookups go by. */
    public boolean takesTurns(int stage) {
        return takesTurns.get(stage);
    }

    /** The later stages on the way to a lookup that a stage sends to. */
    public List<Integer> receiversOfTurns(int stage) {
        return toLookups.stream()
                .filter(next -> job.sendersTo(job.stages().get(next))
                        .contains(job.stages().get(stage)))
                .boxed()
                .toList();
    }

    public boolean hasEventTime(int stage) {
        return job.hasEventTime(job.stages().get(stage));
    }

    public boolean leadsToLookups(int stage) {
        return toLookups.include(stage);
    }

    /** As {@link #needsSourceIn}, for broadcast tables. */
    public boolean lookupsNeedSourceIn(int output) {
        return toLookups.readerOf(output) >= 0 && timesLookups();
    }

    public Optional<JoinOrder> orderOf(int stage) {
        return topology.inputs().get(stage).state().past().joinOrder();
    }

    /** Tells whether an input's events must say which key has sent them, for the {@link SenderFloors} of some join. */
    public BooleanSupplier needOfOrigins(Stage<?, ?> input) {
        List<Integer> merging = IntStream.range(0, job.stages().size())
                .filter(number -> Optional.ofNullable(job.stages().get(number).tableLookup())
                        .filter(lookup -> !lookup.keepsArrivalOrder() && leadsTo(lookup.sides().stream(), input))
                        .isPresent())
                .boxed()
                .toList();
        return () -> !merging.isEmpty()
                && topology.has(Feature.JOIN_FLOORS)
                && merging.stream().anyMatch(join -> orderOf(join).orElse(null) == JoinOrder.ARRIVAL);
    }

    /** The same for a table's changes, and the {@link RowOrder} of some stage. */
    public BooleanSupplier needOfRowOrder(Stage<?, ?> input) {
        List<TableLookup<?, ?>> fed = job.stages().stream()
                .<TableLookup<?, ?>>flatMap(stage -> Optional.ofNullable(stage.tableLookup()).stream())
                .filter(lookup -> leadsTo(lookup.sides().table(), input))
                .toList();
        boolean feedsOthers = job.stages().stream()
                .map(Stage::ordersRowsFrom)
                .anyMatch(senders -> !senders.isEmpty() && leadsTo(senders, input));
        return () -> (feedsOthers && topology.has(Feature.ORDERED_TABLES))
                || (!fed.isEmpty() && fed.stream().anyMatch(this::ordersRowsOf));
    }

    /** For the calls that have this context. */
    public <K, V> AlignedJoin<K, V> newJoin(Stage<K, V> stage, Context context) {
        JoinRule rule = newRule(job.stages().indexOf(stage), 0);
        return new AlignedJoin<>(stage, job.hasEventTime(stage), this::ordersRowsOf, rule, context);
    }

    /** For the calls that have this context. */
    public ChangeNotes newNotes(int stage, Context context) {
        return new ChangeNotes(context, newRule(stage, 0), timeOfDay);
    }

    /** Whether a join keeps a {@link RowOrder}. One whose stream and table are one key's records has them in order already. */
    private boolean ordersRowsOf(TableLookup<?, ?> lookup) {
        return lookup.hasRowsWithSeveralSpellings()
                ? topology.has(Feature.SPELLED_ROWS)
                : lookup.hasRowsAsSent() && !lookup.sides().sharesKeyOrder() && topology.has(Feature.ORDERED_ROWS);
    }

    /** See {@link SourceMark#partition}. */
    public long nameInMarks(int partition) {
        if (!topology.has(Feature.ORDERED_ROWS)) {
            return SourceMark.UNKNOWN_PARTITION;
        }
        JobTopology.Input input = topology.inputs().get(topology.stageOf(partition));
        return RowOrder.nameOf(
                input.topic(), input.state(), topology.locate(partition).index());
    }

    /** The latest that this term has been told. */
    public JobTopology layout() {
        return topology;
    }

    /** A time of day after which all that a range has yet to process reached Kafka. Only one that reads an input can know of one. */
    public OptionalLong unreadSinceMillis(@Nullable InputProgress range) {
        long millis = range instanceof ConfirmedEnds ends ? ends.reachedMillis() : WatermarkRule.NONE;
        return millis == WatermarkRule.NONE
                ? OptionalLong.empty()
                : OptionalLong.of(clock.timeOfDayAt(millis, timeOfDay));
    }

    /** For a checkpoint at the range's present position. Only one that reads an input for a join has any. */
    public Optional<EndConfirmation> confirmationOf(Range range, @Nullable InputProgress progress) {
        return progress instanceof ConfirmedEnds ends
                        && involves(topology.stageOf(range.partition()))
                        && topology.has(Feature.JOIN_ORDERS)
                ? ends.confirmation()
                : Optional.empty();
    }

    public Stamper stamperOf(Records records, int index, @Nullable InputProgress range) {
        return range instanceof ConfirmedEnds ends ? ends.stamperOf(records, index) : Stamper.OTHER;
    }

    public SourceTime inTimesOfDay(SourceTime source) {
        return new SourceTime(
                source.stampMillis(),
                clock.timeOfDayAt(source.sentAfterMillis(), timeOfDay),
                clock.timeOfDayAt(source.readMillis(), timeOfDay),
                source.stamper());
    }

    public boolean involves(int stage) {
        return involved.include(stage);
    }

    /** Whether a join may ask about the timestamps of a stage's records. */
    public boolean isStreamOfAJoin(int stage) {
        return streams.get(stage);
    }

    /** Whether it is involved now, or will be once the job's feature level has been raised. */
    public boolean mayInvolve(int stage) {
        return everInvolved.include(stage);
    }

    /** Whether the records of an input's partition are of use only with their windows. */
    public boolean needsWindowsIn(int partition) {
        int stage = topology.stageOf(partition);
        return involves(stage) || leadsToLookups(stage);
    }

    /**
     * Null if the range has nothing to do with a join, and reads no input for lookups. A join's range that cuts a key group can have no timers, so it takes
     * records as they arrive. Only an earlier build makes such a range, and the leader replaces it.
     *
     * @param sources the range's, with its home partition first
     */
    public @Nullable InputProgress newProgress(List<InputQueue> sources, Checkpoint start, InputOrder order) {
        InputQueue input = sources.getFirst();
        int number = topology.stageOf(input.range().partition());
        Stage<?, ?> stage = job.stages().get(number);
        if (!mayInvolve(number) && (stage.isInternal() || !leadsToLookups(number))) {
            return null;
        }
        if (!stage.isInternal()) {
            return new ConfirmedEnds(sources, order, () -> topology, leadsToLookups(number), timeOfDay, start);
        }
        TableLookup<?, ?> lookup = stage.tableLookup();
        if (lookup == null || KeyGroups.isCutBy(input.range().slice())) {
            return newSenderProgress(input);
        }
        return new JoinInput(
                input,
                lookup,
                clock,
                order.coverage(),
                progressOf(lookup.sides().stream(), input),
                progressOf(lookup.sides().table(), input),
                newRule(number, start.sweptDeletionMillis()),
                () -> lookup.joinsSpellingsOfOneKey() && topology.has(Feature.MERGED_SPELLINGS));
    }

    private JoinRule newRule(int stage, long sweptDeletionMillis) {
        return new JoinRule(
                clock,
                timeOfDay,
                () -> loadStartMillis[stage],
                () -> orderOf(stage),
                () -> topology.has(Feature.JOIN_FLOORS),
                new SweptDeletions(sweptDeletionMillis, () -> topology.has(Feature.TICKS)));
    }

    /** Says whose turn it is. A range's calls begin only in its own turn. */
    public void beginTurn(InputProgress range) {
        running = range;
        if (range instanceof JoinInput join) {
            join.onTurn();
        }
    }

    /** Of the range that makes a call in this stage now. */
    public @Nullable InputProgress progressIn(int stage) {
        return involved.include(stage) ? running : null;
    }

    /** Whether records need their {@link SourceTime} in the output with this place among the job's. */
    public boolean needsSourceIn(int output) {
        return involved.readerOf(output) >= 0 && areAligned();
    }

    /** Of a record that has just been read from one of the job's inputs. */
    public SourceTime newSource(Records records, int index, ConfirmedEnds range) {
        wantProgress();
        return range.sourceOf(records, index)
                .orElseGet(() -> newSource(records.timestamps()[index], range.stamperOf(records, index), range));
    }

    /** Of a timer that fires, or of such a record if the job records no windows. */
    public SourceTime newSource(long stampMillis, Stamper stamper, @Nullable InputProgress range) {
        wantProgress();
        long sentAfterMillis = switch (range) {
            case null -> WatermarkRule.NONE;
            case ConfirmedEnds ends -> ends.sentAfterMillis();
            case SenderProgress _, JoinInput _ -> range.deliveredMillis();
        };
        Stamper recorded = topology.has(Feature.JOIN_ORDERS) ? stamper : Stamper.OTHER;
        return new SourceTime(stampMillis, sentAfterMillis, clock.nowMillis(), recorded);
    }

    /** The rows that a new job loads are marked, so that a backfill sees them all. */
    public byte[] envelope(int output, long timestampMillis, SourceTime source, byte[] value) {
        TableLookup<?, ?> lookup = job.stages().get(involved.readerOf(output)).tableLookup();
        boolean isLoaded = lookup != null
                && source.readMillis() <= loadMillis[involved.readerOf(output)]
                && lookup.isChange(value, 0, value.length);
        long startMillis = loadStartMillis[involved.readerOf(output)];
        // RowOrder needs the stamp that the change may lose here. Nothing else in a join reads a change's time.
        long millis = isLoaded && ordersRowsOf(Objects.requireNonNull(lookup)) ? source.stampMillis() : timestampMillis;
        return Envelope.ofEvent(millis, isLoaded ? source.inLoadSince(startMillis) : source, value);
    }

    /** Says that some join waits, or soon will, to hear that its sides have come past the present. */
    public void wantProgress() {
        wantsProgress = true;
    }

    /** Returns whether that has been said since the last call. */
    public boolean takeWish() {
        boolean wanted = wantsProgress;
        wantsProgress = false;
        return wanted;
    }

    private boolean isLoading(int stage) {
        TableLookup<?, ?> lookup = job.stages().get(stage).tableLookup();
        List<String> waiting = lookup == null ? List.of() : lookup.sides().waiting();
        return !waiting.isEmpty() && partitionsOf(waiting).allMatch(topology::awaitsTables);
    }

    /**
     * It is the end of time if nothing has recorded it, or if the table has lost input. What is written to mend that is newer than the
     * events that wait for it.
     */
    private long loadStartOf(int stage) {
        TableLookup<?, ?> lookup = job.stages().get(stage).tableLookup();
        List<String> waiting = lookup == null ? List.of() : lookup.sides().waiting();
        List<String> senders = lookup == null ? List.of() : lookup.sides().table();
        List<Stage<?, ?>> tables = job.stages().stream()
                .filter(stream -> waiting.contains(stream.name()))
                .flatMap(stream -> job.awaitedBy(stream).stream())
                .toList();
        boolean isWhole =
                tables.stream().allMatch(table -> stateOf(table).resets().isEmpty());
        // The stream's other tables may have been added long after this one was loaded.
        return tables.stream()
                .filter(table -> leadsTo(senders, table))
                .flatMap(table -> stateOf(table).loadStartMillis(topology.createdMillis()).stream())
                .max(Long::compare)
                .filter(_ -> isWhole)
                .orElse(Long.MAX_VALUE);
    }

    private boolean leadsTo(List<String> stages, Stage<?, ?> from) {
        return stages.contains(from.name())
                || job.stages().stream().anyMatch(next -> job.sendersTo(next).contains(from) && leadsTo(stages, next));
    }

    private InputState stateOf(Stage<?, ?> stage) {
        return topology.inputs().get(job.stages().indexOf(stage)).state();
    }

    /** Of all that send to a range's internal topic, whether or not it is on the way to a join. */
    public SenderProgress newSenderProgress(InputQueue input) {
        Stage<?, ?> stage = job.stages().get(topology.stageOf(input.range().partition()));
        List<Integer> senders = job.sendersTo(stage).stream()
                .flatMapToInt(sender -> topology.partitionsOf(job.stages().indexOf(sender)))
                .boxed()
                .toList();
        return new SenderProgress(input, clock, senders);
    }

    private SenderProgress progressOf(List<String> senders, InputQueue input) {
        return new SenderProgress(input, clock, partitionsOf(senders).boxed().toList());
    }

    private IntStream partitionsOf(List<String> stages) {
        return involved.stream()
                .filter(stage -> stages.contains(job.stages().get(stage).name()))
                .flatMap(topology::partitionsOf);
    }
}
