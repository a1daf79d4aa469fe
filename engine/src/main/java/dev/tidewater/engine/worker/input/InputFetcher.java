package dev.tidewater.engine.worker.input;

import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.keyspace.PartitionHistory;
import dev.tidewater.engine.keyspace.PreloadOffsets;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.SharedLogs;
import dev.tidewater.engine.keyspace.Source;
import dev.tidewater.engine.keyspace.SourceFilter;
import dev.tidewater.engine.port.AllOf;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.Gaps;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.TopicUse;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.LeaderEpochEnd;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills one term's input queues. Each answer is offered to every range of its partition, and a range that is just ahead
 * of a read in flight waits for that read, so ranges that are near each other fall into step. One that is far behind,
 * or full, reads on its own and holds nobody up. The {@link InputBudget} bounds what they all hold together.
 *
 * <p>Partitions that share a log also share its reads. They all go by the id of the first of them, but each is offered only its {@link SharedRead part}.
 */
public final class InputFetcher {
    private static final Logger LOG = LoggerFactory.getLogger(InputFetcher.class);
    private static final long NEAR_OFFSETS = 4096;
    private static final int PARTITIONS_THAT_COVER_A_READ = 4;
    private static final int SAMPLE_READS = 8;
    private static final int SAMPLE_BYTES = 16 << 10;
    private static final long WATCH_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long LOAN_PATIENCE_NANOS = Duration.ofSeconds(10).toNanos();

    /** Where a read begins, and the leader epoch that it names. */
    private record From(long offset, int epoch) {
        static From nextOf(InputQueue queue) {
            return new From(queue.readOffset(), queue.readEpoch());
        }

        /** Whether to wait for this read, in the hope of sharing its answer. */
        boolean isJustBefore(From next) {
            return offset == next.offset
                    ? epoch == next.epoch
                    : offset < next.offset && next.offset - offset < NEAR_OFFSETS;
        }
    }

    private final Ports ports;
    private final Topics topics;

    private final IntFunction<PartitionCheck.Stake> stakes;
    private final IntPredicate acceptsCompaction;
    private final Runnable onInput;
    private final int queueBytes;
    private final ReadRounds rounds;
    private final LongSupplier earliestMillis;
    private final long retryNanos;

    /** A longer time between two ticks is a pause. */
    private final long pauseNanos;

    private final Map<Integer, List<InputQueue>> queues = new TreeMap<>();
    private final Map<Integer, List<From>> readsInFlight = new HashMap<>();
    private final List<PartitionCheck> partitionChecks = new ArrayList<>();
    private final IdlePartitions idlePartitions;
    private final InputBudget budget;
    private final TombstoneGuard tombstones;
    private final DeletedRows deletedRows;
    private final PreloadReader preloads;
    private final SearchReads searchReads;
    private final PlacementWatches placements;
    private IntPredicate takesTombstones = _ -> false;
    private IntPredicate needsOnlyLatestRows = _ -> false;
    private IntPredicate hidesLaterRows = _ -> false;
    private IntPredicate needsWholeBacklog = _ -> false;
    private IntPredicate canFollowGrowth = _ -> false;
    private Runnable onSighting = () -> {};
    private ReadRounds hops;
    private JobTopology layout;
    private long loanTickets;
    private long serial;
    private long lastWatchNanos;
    private long lastTickNanos;
    private int watchesInFlight;
    private boolean sampling;
    private int sampled = -1;

    /**
     * @param stakes for each stage, what is at stake if its input grows
     * @param acceptsCompaction for each stage, whether it may pass what compaction has removed
     * @param roundNanos the time between reads at the end of the log
     * @param earliestMillis a time of day that has surely passed
     */
    public InputFetcher(
            Ports ports,
            Settings settings,
            Topics topics,
            JobTopology layout,
            IntFunction<PartitionCheck.Stake> stakes,
            IntPredicate acceptsCompaction,
            LongSupplier roundNanos,
            LongSupplier earliestMillis,
            Runnable onInput) {
        this.ports = ports;
        this.topics = topics;
        this.layout = layout;
        this.onInput = onInput;
        this.queueBytes = settings.commitBytes();
        this.budget = new InputBudget(settings);
        this.rounds = new ReadRounds(ports.loop(), roundNanos, ReadRounds.suitAlignment(layout, topics), this::refill);
        this.hops = rounds;
        this.earliestMillis = earliestMillis;
        this.retryNanos = settings.heartbeatInterval().toNanos();
        this.pauseNanos = settings.tickInterval().plusMillis(500).toNanos();
        this.stakes = stakes;
        this.acceptsCompaction = acceptsCompaction;
        this.tombstones = new TombstoneGuard(ports);
        this.deletedRows = new DeletedRows(
                ports.log(),
                settings,
                (partition, failed) ->
                        queues.getOrDefault(partition, List.of()).forEach(queue -> onFailure(queue, failed)),
                onInput);
        this.placements = new PlacementWatches(ports.loop());
        this.preloads = new PreloadReader(ports, settings.blockBytes());
        this.searchReads = new SearchReads(ports, this::layout, this::readBytes, onInput);
        layout.inputs().forEach(_ -> partitionChecks.add(newCheck(partitionChecks.size())));
        this.idlePartitions = new IdlePartitions(ports.loop(), ports.log(), onInput);
        this.lastWatchNanos = ports.loop().nanos();
        this.lastTickNanos = lastWatchNanos;
    }

    /** Gives the topics between stages rounds of their own, whenever this is less than the time between the others. */
    public void readHopsEvery(LongSupplier hopNanos) {
        hops = new ReadRounds(ports.loop(), hopNanos, /* isAligned= */ false, this::refill);
    }

    /** Says which stages take tombstones. Even if they accept compaction, they do not accept the loss of one. */
    public void guardTombstonesOf(IntPredicate stages) {
        takesTombstones = stages;
    }

    /** Says which of those may do without the rows that were deleted before the job began. */
    public void hideDeletedRowsFrom(IntPredicate stages) {
        needsOnlyLatestRows = stages;
    }

    /** Says which others have no allowance for gaps in a new job's backlog. */
    public void guardBacklogsOf(IntPredicate stages) {
        needsWholeBacklog = stages;
    }

    /** See {@link dev.tidewater.engine.protocol.Until#hidesLaterRowsOf}. */
    public void guardRowsBeforeTheEndOf(IntPredicate stages) {
        hidesLaterRows = stages;
    }

    /** Says which stages go on after their inputs have gained partitions, and whom to tell of that. */
    public void followGrowthOf(IntPredicate stages, Runnable report) {
        canFollowGrowth = stages;
        onSighting = report;
    }

    private boolean guardsTombstones(int stage) {
        return takesTombstones.test(stage) && acceptsCompaction.test(stage) && !hidesLaterRows.test(stage);
    }

    /** Takes in a later layout. The ranges that were reading a topic which it replaces have all been succeeded. */
    public void update(JobTopology next) {
        JobTopology before = layout;
        layout = next;
        for (int stage = 0; stage < partitionChecks.size(); stage++) {
            int first = layout.partitionOf(stage, 0);
            if (!layout.source(first).equals(before.source(first))) {
                partitionChecks.set(stage, newCheck(stage));
                int replaced = stage;
                readsInFlight.keySet().removeIf(partition -> layout.stageOf(partition) == replaced);
            }
            partitionChecks.get(stage).update(layout.inputs().get(stage));
        }
    }

    /** The latest that this term has been told. */
    public JobTopology layout() {
        return layout;
    }

    public PlacementWatches placements() {
        return placements;
    }

    public PlacementWatch placementOf(Stage<?, ?> stage, int partition) {
        return placements.of(
                stage, layout.inputs().get(layout.stageOf(partition)).topicPartitions());
    }

    public InputQueue open(Range range, long offsetHint) {
        PartitionCheck check = partitionCheck(range.partition());
        check.lookIfDue();
        InputQueue queue = new InputQueue(range, offsetHint, check, ports.loop()::nanos);
        queue.answeredNanos = ports.loop().nanos();
        queue.readersOfLog = logsOf(range.partition()).mostReaders();
        queues.computeIfAbsent(logOf(queue), partition -> new ArrayList<>()).add(queue);
        return queue;
    }

    /**
     * Opens the other sources of a range whose topic has gained partitions. The caller starts every queue.
     *
     * @param home the range's queue, which has not been started
     */
    public MergedInput merge(InputQueue home, Checkpoint start, Partitioner partitioner) {
        Range range = start.range();
        int index = layout.ids().indexOf(range.partition());
        PartitionHistory history = layout.historyOf(start.epoch(), range);
        home.partitionCheck().placeBy(partitioner);
        List<SourceQueue> sources = new ArrayList<>();
        for (Source source : start.sources(index).toList()) {
            InputQueue queue = source.generation() == 0
                    ? home
                    : open(new Range(layout.partitionOf(range, source), range.slice()), -1);
            queue.takeOnly(new SourceFilter(history, partitioner, index, source));
            sources.add(new SourceQueue(source, queue, new MovedKeySearch(queue, searchReads)));
        }
        return new MergedInput(this, ports.loop(), sources, start, history.growths());
    }

    /** Finds the confirmed ends of some sources' partitions, in their order. */
    void confirmEnds(List<SourceQueue> sources, Consumer<Result<List<Long>>> then) {
        AllOf<Long> all = new AllOf<>(sources.size(), then.andThen(_ -> onInput.run()));
        for (int i = 0; i < sources.size(); i++) {
            ports.log().confirmEnd(layout.source(sources.get(i).queue.partition()), all.part(i));
        }
    }

    public void close(InputQueue queue) {
        queues.computeIfPresent(logOf(queue), (partition, open) -> open.remove(queue) && open.isEmpty() ? null : open);
        queue.clear();
        budget.onClosed(queue);
        if (!queues.containsKey(logOf(queue))) {
            deletedRows.forget(logOf(queue));
        }
    }

    private int logOf(InputQueue queue) {
        return layout.firstInLogOf(queue.partition());
    }

    private SharedLogs logsOf(int partition) {
        return layout.inputs().get(layout.stageOf(partition)).logs();
    }

    private PartitionCheck newCheck(int stage) {
        return new PartitionCheck(
                ports,
                layout.inputs().get(stage),
                stakes.apply(stage),
                () -> serial,
                onInput,
                new CountWatch(
                        ports.loop(),
                        layout.inputs().get(stage).topicPartitions(),
                        () -> canFollowGrowth.test(stage),
                        () -> onSighting.run()));
    }

    private PartitionCheck partitionCheck(int partition) {
        return partitionChecks.get(layout.stageOf(partition));
    }

    /** Whether records of the latest round are still to come, or to be processed. */
    public boolean isRoundUnfinished() {
        // Otherwise one quiet input would hold up each hop's commit in turn.
        return (rounds.isUnfinished() && (!areHopsQuick() || rounds.isInFirstQuarter())) || lag() > 0;
    }

    private boolean areHopsQuick() {
        return hops.intervalNanos() < rounds.intervalNanos();
    }

    private ReadRounds roundsOf(int partition) {
        return areHopsQuick() && topics.useOf(layout.source(partition).topic()) != TopicUse.EXTERNAL ? hops : rounds;
    }

    /** How many offsets the ranges are behind, all together. */
    public long lag() {
        long lag = 0;
        for (List<InputQueue> open : queues.values()) {
            for (InputQueue queue : open) {
                lag += queue.lag();
            }
        }
        return lag;
    }

    /** Reads for the queues that have room. Those at the end of the log read in {@link ReadRounds}. */
    public void refill() {
        long now = ports.loop().nanos();
        rounds.checkTime(now);
        hops.checkTime(now);
        budget.collectLoans();
        budget.divide(queues.values());
        int readBytes = readBytes();
        List<InputQueue> borrowers = new ArrayList<>();
        for (List<InputQueue> open : queues.values()) {
            open.sort(Comparator.comparingLong(InputQueue::readOffset));
            for (InputQueue queue : open) {
                // Ranges of one partition share their reads, and a loan pays for only one of them.
                boolean borrowsForBacklog = open.size() == 1 && budget.canLendForBacklog(queue, readBytes);
                if (!wantsRead(queue, borrowsForBacklog, now)) {
                    continue;
                }
                if (borrowsForBacklog) {
                    InputBudget.Loan loan = budget.lendForBacklog(queue, now);
                    read(logOf(queue), From.nextOf(queue), loan.bytes(), loan);
                } else if (queue.nextRecordBytes() > readBytes) {
                    queue.largeRecordOffset = queue.readOffset();
                    if (queue.canUseLoan()) {
                        queue.loanTicket = queue.loanTicket == 0 ? ++loanTickets : queue.loanTicket;
                        borrowers.add(queue);
                    }
                } else if (roundsOf(queue.partition()).joinIfDue(now) || queue.isBehind()) {
                    read(logOf(queue), From.nextOf(queue), readBytes, null);
                } else {
                    roundsOf(queue.partition()).awaitNext(now);
                }
            }
        }
        readLargeRecords(borrowers, now);
    }

    private int readBytes() {
        return Math.clamp(budget.readBytes(), 1, Math.max(1, queueBytes / 2));
    }

    private void readLargeRecords(List<InputQueue> borrowers, long now) {
        borrowers.sort(Comparator.comparingLong(queue -> queue.loanTicket));
        for (InputQueue queue : borrowers) {
            int stage = layout.stageOf(queue.partition());
            if (budget.canLend(stage)) {
                queue.loanTicket = 0;
                InputBudget.Loan loan = budget.lend(queue, stage, now);
                read(logOf(queue), From.nextOf(queue), loan.bytes(), loan);
            } else if (queue.problem.isEmpty() && !budget.hasLentSince(stage, now - LOAN_PATIENCE_NANOS)) {
                queue.problem = Optional.of(InputProblems.noRoom(
                        layout.locate(queue.partition()), queue.readOffset(), queue.nextRecordBytes()));
            }
        }
    }

    /** A range that is held stops reading once its queue is full, and only this tells it how far behind it falls. */
    public void watchEnds() {
        long now = ports.loop().nanos();
        if (now - lastTickNanos > pauseNanos) {
            partitionChecks.forEach(PartitionCheck::onPause);
        }
        lastTickNanos = now;
        if (now - lastWatchNanos < WATCH_NANOS || watchesInFlight > 0) {
            return;
        }
        lastWatchNanos = now;
        for (List<InputQueue> open : queues.values()) {
            for (InputQueue queue : open) {
                queue.partitionCheck().lookIfDue();
                if (!queue.offered && queue.readOffset() >= 0) {
                    watchEnd(queue);
                }
                queue.offered = false;
            }
        }
    }

    private void watchEnd(InputQueue queue) {
        watchesInFlight++;
        ports.log().estimateExtent(layout.source(queue.partition()), result -> {
            watchesInFlight--;
            if (result instanceof Result.Ok<Log.Extent>(Log.Extent extent)) {
                queue.watchedEnd = extent.end();
            }
        });
    }

    /** Follows the end of some partition for a few reads, for no range, unless it is doing so already. */
    public void sample() {
        if (!sampling) {
            sampling = true;
            // Always the same one, or a spare would end up with connections to every broker.
            sampled = sampled >= 0
                    ? sampled
                    : layout.ids().all().toArray()[ports.random().nextInt(layout.inputPartitions())];
            Partition partition = layout.locate(sampled);
            ports.log()
                    .estimateExtent(partition, extent -> sample(partition, extent.map(Log.Extent::end), SAMPLE_READS));
        }
    }

    private void sample(Partition partition, Result<Long> offset, int readsLeft) {
        if (readsLeft > 0 && offset instanceof Result.Ok<Long>(Long from)) {
            ports.log()
                    .read(
                            partition,
                            from,
                            SAMPLE_BYTES,
                            read -> sample(partition, read.map(Records::nextOffset), readsLeft - 1));
        } else {
            sampling = false;
        }
    }

    /** Whether it reads more for a queue even if nothing is taken out. */
    public boolean readsOnFor(InputQueue queue) {
        return hasRoomIn(queue) && !queue.isListenerFull() && queue.nextRecordBytes() == 0;
    }

    private boolean hasRoomIn(InputQueue queue) {
        return queue.queuedBytes() < readAheadBytes() && budget.hasRoomIn(queue);
    }

    private boolean wantsRead(InputQueue queue, boolean borrowsRoom, long now) {
        if ((queue.partitionCheck().hasGrown() && !PreloadOffsets.contains(queue.readOffset())) || isTruncated(queue)) {
            return false;
        }
        if (!mayTakeRecords(queue)
                || deletedRows.isScanning(queue.partition())
                || !(borrowsRoom || hasRoomIn(queue))
                || queue.isListenerFull()
                || queue.recordAwaitingTurn() != null
                || now < queue.retryAtNanos) {
            return false;
        }
        for (From inFlight : readsInFlight.getOrDefault(logOf(queue), List.of())) {
            if (inFlight.isJustBefore(From.nextOf(queue))) {
                return false;
            }
        }
        return true;
    }

    /** Only its checkpoint tells a table which rows it may take. Any other range can begin at a guess. */
    private boolean mayTakeRecords(InputQueue queue) {
        return queue.hasStarted() || (queue.readOffset() >= 0 && !guardsTombstones(layout.stageOf(queue.partition())));
    }

    /** What one worker found is in the layout for all later owners, since the log soon grows over the loss. */
    private boolean isTruncated(InputQueue queue) {
        JobTopology.Input input = layout.inputs().get(layout.stageOf(queue.partition()));
        List<Integer> logged = input.state().truncated();
        if (!logged.isEmpty()
                && logged.contains(layout.locate(queue.partition()).index())) {
            queue.reading = RangeStatus.Reading.TRUNCATED;
            queue.problem = Optional.of(InputProblems.truncated(input.stage(), layout.locate(queue.partition())));
        }
        return queue.reading == RangeStatus.Reading.TRUNCATED;
    }

    /**
     * While one range waits for its next read the others keep the loop busy, so many ranges need less each. Records that
     * are read long before their turn only make work for the collector.
     */
    private long readAheadBytes() {
        return queues.size() < PARTITIONS_THAT_COVER_A_READ ? queueBytes : Math.max(1, queueBytes / 2);
    }

    private void read(int partition, From from, int maxBytes, InputBudget.@Nullable Loan loan) {
        List<From> inFlight = readsInFlight.computeIfAbsent(partition, it -> new ArrayList<>());
        if (!inFlight.isEmpty()) {
            ports.witness().saw(CoverageMark.INPUT_READ_AT_TWO_OFFSETS);
        }
        inFlight.add(from);
        ReadRounds own = roundsOf(partition);
        long round = own.onRead();
        long askedMillis = earliestMillis.getAsLong();
        Partition source = layout.source(partition);
        PartitionCheck check = partitionCheck(partition);
        readOn(partition, source, from, maxBytes, result -> {
            Runnable use = () -> {
                inFlight.remove(from);
                own.onAnswered(round);
                if (source.equals(layout.source(partition))) {
                    withoutDeletedRows(partition, from.offset(), withoutLosses(partition, from.offset(), result))
                            .ifPresent(usable -> onRead(partition, from, askedMillis, usable, loan));
                }
                if (loan != null) {
                    loan.onAnswered();
                }
                onInput.run();
            };
            if (result instanceof Result.Ok<Records>(Records records)) {
                Rechecks.after(
                        ports.log(),
                        source,
                        from.offset(),
                        records,
                        source.equals(layout.source(partition)) ? queues.getOrDefault(partition, List.of()) : List.of(),
                        this::onFailure,
                        PreloadOffsets.contains(from.offset()) ? use : () -> check.admit(records, source.index(), use));
            } else {
                use.run();
            }
        });
    }

    private void readOn(int partition, Partition source, From from, int maxBytes, Consumer<Result<Records>> then) {
        if (PreloadOffsets.contains(from.offset())) {
            preloads.read(inputOf(partition), source.index(), from.offset(), maxBytes, then);
            return;
        }
        ports.log().readOn(source, from.offset(), from.epoch(), maxBytes, result -> {
            if (guardsTombstones(layout.stageOf(partition))) {
                tombstones.prepareFor(source, result, () -> then.accept(result));
            } else {
                then.accept(result);
            }
        });
    }

    InputState inputOf(int partition) {
        return layout.inputs().get(layout.stageOf(partition)).state();
    }

    /** It is empty if the read is of no use yet. */
    private Optional<Result<Records>> withoutDeletedRows(int partition, long offset, Result<Records> read) {
        if (!guardsTombstones(layout.stageOf(partition)) || !(read instanceof Result.Ok<Records>(Records records))) {
            return Optional.of(read);
        }
        return deletedRows
                .dropFrom(
                        partition,
                        layout.source(partition),
                        offset,
                        records,
                        queues.getOrDefault(partition, List.of()),
                        hidingUntil(partition))
                .map(Result::ok);
    }

    private long hidingUntil(int partition) {
        if (!layout.has(Feature.TABLE_RECORDS)) {
            // The next owner may be of a build that would not guard the tombstone.
            return Long.MAX_VALUE;
        }
        // A change of the graph can bring a table to a stream that is behind, whose events need the rows of their own
        // times.
        return needsOnlyLatestRows.test(layout.stageOf(partition)) && !layout.hasChangedGraph()
                ? inputOf(partition).backlogEndOf(layout.locate(partition).index())
                : 0;
    }

    /** Others' topics have gaps of their own, where transactions end or compaction is wanted. */
    private Result<Records> withoutLosses(int partition, long offset, Result<Records> read) {
        Partition source = layout.source(partition);
        if (topics.useOf(source.topic()) != TopicUse.EXTERNAL) {
            return Gaps.stopAtFirst(source, offset, Gaps.stopAtForeign(source, offset, layout.producerTag(), read));
        }
        int stage = layout.stageOf(partition);
        List<InputQueue> open = queues.getOrDefault(partition, List.of());
        if (takesTombstones.test(stage) && read instanceof Result.Ok<Records>(Records records)) {
            tombstones.beginNewRanges(open, inputOf(partition), source.index(), records.endOffset());
        }
        if (hidesLaterRows.test(stage)) {
            return Gaps.stopAtRowsThatAnEndHides(source, offset, read);
        }
        if (guardsTombstones(stage)) {
            return tombstones.stopAtOldGap(layout, partition, offset, open, read);
        }
        // A table that needs every version would join later records with an older one that it has already read.
        long allowedUntil = takesTombstones.or(needsWholeBacklog).test(stage)
                ? 0
                : inputOf(partition).backlogEndOf(source.index());
        long countsFrom = acceptsCompaction.test(stage) ? Long.MAX_VALUE : allowedUntil;
        return Gaps.stopAtRemoved(source, offset, countsFrom, read);
    }

    private void onRead(
            int partition, From from, long askedMillis, Result<Records> result, InputBudget.@Nullable Loan loan) {
        List<InputQueue> open = queues.getOrDefault(partition, List.of());
        idlePartitions.onAnswer(result, open, rounds.intervalNanos());
        switch (result) {
            case Result.Ok<Records>(Records records) -> {
                IntFunction<InputBatch> batches = batchesOf(partition, from.offset(), askedMillis, records);
                for (InputQueue queue : open) {
                    InputBatch batch = batches.apply(queue.partition());
                    if (takesTombstones.test(layout.stageOf(partition))) {
                        queue.appendTimes().ifPresent(times -> times.onRead(records.endOffset(), askedMillis));
                    }
                    queue.contradictedBy(batch).ifPresent(end -> onContradiction(queue, end));
                    boolean paidFor = loan == null ? budget.hasRoomIn(queue) : loan.isFor(queue);
                    if (paidFor
                            && !queue.isListenerFull()
                            && (queue.hasStarted() || !guardsTombstones(layout.stageOf(partition)))
                            && queue.queuedBytes() < 2L * queueBytes) {
                        queue.offer(batch, from.epoch());
                    }
                    if (queue.hasStarted()
                            && queue.readEnds().isEmpty()
                            && queue.readOffset() == records.nextOffset()) {
                        lookBack(queue);
                    }
                    if (queue.hasStarted()
                            && queue.readOffset() == records.nextOffset()
                            && queue.furthestOffset() > records.endOffset()) {
                        checkEnd(queue);
                    }
                }
                idlePartitions.confirm(layout, partition, open, rounds.intervalNanos());
            }
            case Result.Failed<Records> failed ->
                open.stream()
                        .filter(queue -> From.nextOf(queue).equals(from))
                        .forEach(queue -> onFailure(queue, failed));
        }
    }

    /** By the id of the partition that is offered it. */
    private IntFunction<InputBatch> batchesOf(int partition, long fromOffset, long askedMillis, Records records) {
        long number = ++serial;
        SharedLogs logs = logsOf(partition);
        if (!logs.areShared()) {
            InputBatch whole = InputBatch.of(partition, number, askedMillis, ports.loop(), fromOffset, records);
            return _ -> whole;
        }
        SharedRead read = new SharedRead(records, logs, layout.locate(partition).index());
        Map<Integer, InputBatch> parts = new HashMap<>();
        return id -> parts.computeIfAbsent(
                id,
                _ -> InputBatch.ofPart(
                        id,
                        number,
                        askedMillis,
                        ports.loop(),
                        fromOffset,
                        records,
                        read.of(layout.ids().indexOf(id))));
    }

    private void onContradiction(InputQueue queue, LeaderEpochEnd end) {
        onFailure(
                queue,
                new Result.Failed<>(
                        Result.Fault.TRUNCATED,
                        "%s had been read up to %d, but was cut back to offset %d or a little after it"
                                .formatted(layout.source(queue.partition()), end.offset(), queue.readOffset())));
    }

    /** A range that was put at the end of a quiet partition, as by an import or a reset, has no read yet to tell a loss by. */
    private void lookBack(InputQueue queue) {
        if (queue.lookedBack || queue.readOffset() <= 0) {
            return;
        }
        queue.lookedBack = true;
        ports.log().read(layout.source(queue.partition()), queue.readOffset() - 1, 1, result -> {
            switch (result) {
                case Result.Ok<Records>(Records records) -> queue.onLookBack(records);
                case Result.Failed<Records> failed -> queue.lookedBack = failed.fault() != Result.Fault.UNAVAILABLE;
            }
        });
    }

    private void onFailure(InputQueue queue, Result.Failed<Records> failed) {
        if (queue.reading == RangeStatus.Reading.TRUNCATED) {
            return;
        }
        JobTopology.Input input = layout.inputs().get(layout.stageOf(queue.partition()));
        boolean betweenStages = topics.useOf(input.topic()) != TopicUse.EXTERNAL;
        queue.problem = Optional.of(
                InputProblems.of(failed, input, layout.locate(queue.partition()), queue.readOffset(), betweenStages));
        queue.reading = switch (failed.fault()) {
            case TRIMMED -> queue.isAtStart() ? RangeStatus.Reading.TRIMMED_AT_START : RangeStatus.Reading.TRIMMED;
            case COMPACTED, DAMAGED, FOREIGN -> RangeStatus.Reading.TRIMMED;
            case TRUNCATED -> RangeStatus.Reading.TRUNCATED;
            default -> RangeStatus.Reading.UNKNOWN;
        };
        if (failed.fault() == Result.Fault.TRUNCATED) {
            LOG.error("{}", failed.detail());
        } else if (failed.fault() == Result.Fault.REFUSED && queue.hasStarted()) {
            checkEnd(queue);
        }
        long restNanos = failed.fault() == Result.Fault.UNAVAILABLE ? retryNanos / 8 : retryNanos;
        queue.retryAtNanos = ports.loop().nanos() + restNanos;
        ports.loop().schedule(restNanos, this::refill);
    }

    /** An offset past the end must not come right merely because the log grows past it again. */
    private void checkEnd(InputQueue queue) {
        Partition source = layout.source(queue.partition());
        long offset = queue.furthestOffset();
        ports.log().extent(source, result -> {
            if (result instanceof Result.Ok<Log.Extent>(Log.Extent extent)
                    && extent.end() < offset
                    && queue.furthestOffset() == offset) {
                onFailure(
                        queue,
                        new Result.Failed<>(
                                Result.Fault.TRUNCATED,
                                source + " ends at offset " + extent.end() + ", but had been read up to " + offset));
            }
        });
    }
}
