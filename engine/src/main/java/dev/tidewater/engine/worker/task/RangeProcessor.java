package dev.tidewater.engine.worker.task;

import dev.tidewater.api.Stage;
import dev.tidewater.api.Timer;
import dev.tidewater.api.UnknownSchemaException;
import dev.tidewater.api.spi.SkippedTimer;
import dev.tidewater.api.spi.StoredExpiry;
import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.keyspace.PreloadOffsets;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.Demand;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.TermCounters;
import dev.tidewater.engine.protocol.Wait;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.checkpoint.AddedSource;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.FutureRecord;
import dev.tidewater.engine.storage.checkpoint.LeaderEpochEnd;
import dev.tidewater.engine.storage.checkpoint.StateNote;
import dev.tidewater.engine.storage.schema.UndeclaredStates;
import dev.tidewater.engine.time.Envelope;
import dev.tidewater.engine.time.KeyedTimer;
import dev.tidewater.engine.time.ProposedWatermark;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.worker.broadcast.BroadcastGate;
import dev.tidewater.engine.worker.broadcast.RangeLookups;
import dev.tidewater.engine.worker.cache.CachedKey;
import dev.tidewater.engine.worker.cache.RangeCache;
import dev.tidewater.engine.worker.call.Emitted;
import dev.tidewater.engine.worker.call.JobCall;
import dev.tidewater.engine.worker.call.Outcome;
import dev.tidewater.engine.worker.commit.ChangedCells;
import dev.tidewater.engine.worker.commit.CombinedRecords;
import dev.tidewater.engine.worker.commit.CommitDraft;
import dev.tidewater.engine.worker.commit.DeadLetterWriter;
import dev.tidewater.engine.worker.input.InputBatch;
import dev.tidewater.engine.worker.input.InputQueue;
import dev.tidewater.engine.worker.input.MissedCounts;
import dev.tidewater.engine.worker.input.PlacementWatch;
import dev.tidewater.engine.worker.input.RangeInput;
import dev.tidewater.engine.worker.join.ConfirmedEnds;
import dev.tidewater.engine.worker.join.InputProgress;
import dev.tidewater.engine.worker.join.JoinInput;
import dev.tidewater.engine.worker.join.JoinOrderException;
import dev.tidewater.engine.worker.join.JoinState;
import dev.tidewater.engine.worker.lsm.RangeManifest;
import dev.tidewater.engine.worker.metrics.LatencyLog;
import dev.tidewater.engine.worker.metrics.Sampler;
import dev.tidewater.engine.worker.metrics.StageMeter;
import dev.tidewater.engine.worker.migration.RangeState;
import dev.tidewater.engine.worker.ticks.RecordWindows;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Applies one epoch's events strictly in order, with the timers that are due before each. The calls themselves may run out of
 * order, which is the {@link CallWindow}'s business. When the next one has to wait, the loop runs other ranges.
 */
public final class RangeProcessor {

    private static final int EVENTS_PER_TURN = 1024;
    private static final int EVENTS_PER_CLOCK_READING = 16;

    private final TaskContext taskContext;
    private final StoredPosition stored = new StoredPosition();
    private final Loop loop;
    private final TermCounters counters;
    private final Sampler sampler;
    private final StageMeter stageMeter;
    private final RangeInput input;

    /** The source that reads its own partition. That is all of its input, unless the topic has gained partitions. */
    private final InputQueue home;

    private final RangeState state;
    private final RangeCache cache;
    private final RangeKeys keys;
    private final PlacementWatch placement;
    private final CallWindow window;
    private final LoadMeter load;
    private final Blockage blockage;
    private final PartitionParts parts;
    private final OutputSchemas outputSchemas;
    private final ChangedCells changes;
    private final UndeclaredStates.OfRange undeclared;
    private final @Nullable RangeTimers timers;
    private final @Nullable InputProgress progress;
    private final @Nullable JoinInput join;
    private final @Nullable BroadcastGate broadcasts;
    private final @Nullable RecordWindows windows;
    private final BroadcastRecorder recorder;
    private final int[] nextHashes = new int[EVENTS_PER_CLOCK_READING];

    /** The nonces of the skips of timers since the last commit was sealed. */
    private final List<Long> skippedTimers = new ArrayList<>();

    private Checkpoint sealed;
    private Checkpoint counted;
    private boolean stopped;
    private boolean leftOut;
    private long stopOffset;
    private long stopWatermark;
    private long stopHomeWatermark;
    private List<AddedSource.Advance> stopAdvances = List.of();

    /** The highest that its calls have seen in a commit that counts. With several sources, a checkpoint's can be higher. */
    private long countedWatermark;
    /** No mark of this or an earlier epoch has been higher, except for keys that are ahead of the rest of a joined range. */
    private long markedThrough;

    RangeProcessor(
            TaskContext taskContext,
            Checkpoint start,
            InputQueue home,
            RangeInput input,
            RangeState state,
            @Nullable InputProgress progress,
            @Nullable RangeLookups lookups) {
        this.taskContext = taskContext;
        this.sealed = start;
        this.loop = taskContext.termContext().ports().loop();
        this.counters = taskContext.termContext().counters();
        this.sampler = taskContext.latencyLog().sampler();
        int partition = start.range().partition();
        JobTopology layout = taskContext.stages().layout();
        JobCall<?, ?> call = taskContext.stages().of(partition);
        this.stageMeter = sampler.meterOf(call.stage().name());
        this.home = home;
        this.countedWatermark = start.watermark();
        this.markedThrough = start.watermark();
        this.input = input;
        this.state = state;
        this.cache = state.cache();
        this.changes = new ChangedCells(cache, taskContext.draft());
        this.progress = progress;
        this.windows = progress instanceof ConfirmedEnds ends ? ends.windows() : null;
        this.join = progress instanceof JoinInput ofJoin ? ofJoin : null;
        this.timers = layout.hasTimers(partition) || join != null
                ? new RangeTimers(taskContext, start.range().slice(), cache, changes, join)
                : null;
        this.keys = new RangeKeys(call, cache, taskContext.inputs().layout(), start);
        this.placement = taskContext.inputs().placementOf(call.stage(), partition);
        this.undeclared = taskContext.stages().undeclaredIn(partition).ofRange(start.notes());
        this.broadcasts = taskContext.stages().broadcasts().newGate(call.stage(), loop.nanos());
        this.window = new CallWindow(
                taskContext, start.epoch(), input, cache, timers, keys, undeclared, broadcasts, windows, lookups);
        this.recorder = new BroadcastRecorder(lookups);
        this.load = new LoadMeter(start.range().slice(), loop::nanos);
        this.counted = start;
        this.parts = new PartitionParts(taskContext);
        this.outputSchemas = new OutputSchemas(call.stage(), taskContext.inputs()::layout);
        this.blockage = new Blockage(taskContext.termContext(), start);
        taskContext.skips().onInherited(start.skippedTimers());
    }

    public RangeState state() {
        return state;
    }

    public UndeclaredStates.OfRange undeclared() {
        return undeclared;
    }

    /** Null unless its stage has a join or leads to one, or reads an input that leads to a broadcast lookup. */
    public @Nullable InputProgress progress() {
        return progress;
    }

    public Holding holding() {
        return timers == null ? Holding.NONE : timers.holding();
    }

    OutputSchemas outputSchemas() {
        return outputSchemas;
    }

    /** Returns whether it could go on at once. */
    boolean process(long deadlineNanos) {
        if (outputSchemas.areAwaited() || home.isBlocked() || awaitsTables()) {
            return false;
        }
        if (taskContext.stages().joins().awaitLevel()) {
            return false;
        }
        input.beginTurn();
        if (!input.isEmpty()) {
            InputBatch batch = input.headBatch();
            long sentMillis = batch.records().timestamps()[input.headIndex()];
            long ageMillis = sentMillis < 0 ? 0 : loop.wallMillis() - sentMillis;
            taskContext.latencyLog().waited(LatencyLog.Stage.INPUT, TimeUnit.MILLISECONDS.toNanos(ageMillis));
            taskContext.latencyLog().waited(LatencyLog.Stage.QUEUE, loop.nanos() - batch.readNanos());
        }
        if (progress != null) {
            taskContext.stages().joins().beginTurn(progress);
        }
        long eventsBefore = counters.events;
        load.beginTurn();
        boolean more = applyEvents(deadlineNanos);
        if (input.isEmpty()) {
            window.forgetLastEvent();
        }
        if (timers != null) {
            timers.deleteFired();
        }
        if (home.position() != sealed.offset()
                || input.hasAdvancedSince(sealed)
                || !changes.isEmpty()
                || input.awaitsCommit()
                || unsealedFutureRecord().isPresent()) {
            taskContext.committer().commitSoon();
        }
        more |= window.runAhead(deadlineNanos);
        stageMeter.onTurn(counters.events - eventsBefore, load.endTurn());
        return more;
    }

    /** Whether the step's time was up before it could do anything, when it was last asked to process. */
    boolean wasLeftOut() {
        return leftOut;
    }

    public boolean hasUnsealedWrites() {
        return !changes.isEmpty();
    }

    void tick() {
        state.tick();
        if (recorder.tick(sealed, loop.nanos())) {
            taskContext.committer().commitSoon();
        }
        Checkpoint reached =
                sealed.advancedTo(position(), sealed.source().watermark()).advancedBy(advances());
        load.tick(
                loop.nanos(),
                reached.totalOffset(),
                PreloadOffsets.contains(position()) ? RangeStatus.UNKNOWN : input.reportedLag(reached));
        if (join != null && !stopped && join.tick(Objects.requireNonNull(timers).peek(), loop.nanos())) {
            taskContext.stages().joins().wantProgress();
        }
        if (!input.isEmpty() && !blockage.isBlocked()) {
            long ageNanos = loop.nanos() - input.headBatch().readNanos();
            taskContext.termContext().throttle().onEventWaiting(ageNanos);
            if (waitsFor().equals(Optional.of(Wait.STATE))) {
                state.onEventWaiting(ageNanos);
            }
        }
    }

    void stop() {
        stopOffset = position();
        stopWatermark = watermark();
        stopHomeWatermark = home.watermark();
        stopAdvances = input.advances();
        stopped = true;
        recorder.stop();
        window.close();
    }

    /** Drops the calls that are under way, and returns where its sources must be read again from. */
    Checkpoint rewind() {
        window.close();
        return sealed.advancedTo(position(), home.watermark())
                .withReadEnds(home.readEnds().stream())
                .advancedBy(advances());
    }

    Optional<JournalRecord.Section> seal(long commit, long seekOffset) {
        long offset = position();
        long watermark = stopped ? stopHomeWatermark : home.watermark();
        long seenWatermark = watermark();
        List<AddedSource.Advance> added = unsealedAdvances();
        List<LeaderEpochEnd> readEnds = home.readEnds();
        boolean firstSight = sealed.source().readEnds().isEmpty() && !readEnds.isEmpty();
        Optional<FutureRecord> future = unsealedFutureRecord();
        // Only restatements carry it. An earlier time is still true of a later offset.
        long unreadSinceMillis = home.unreadSinceMillis(offset);
        // Nor may a row be committed before the place of its tombstone is.
        boolean hasNewTombstones = home.pendingTombstones(offset).isPresent()
                && !home.pendingTombstones(offset).equals(sealed.source().pendingTombstones());
        if (hasNewTombstones || (sealed.source().unreadSinceMillis() == 0 && unreadSinceMillis != 0)) {
            taskContext.committer().restateSoon();
        }
        if (offset == sealed.offset()
                && watermark == sealed.source().watermark()
                && added.isEmpty()
                && changes.isEmpty()
                && !firstSight
                && !recorder.isDue()
                && future.isEmpty()) {
            sealed = input.withAppendTimes(sealed);
            return Optional.empty();
        }
        List<Long> skipped = List.copyOf(skippedTimers);
        skippedTimers.clear();
        Checkpoint before = sealed;
        List<StateNote> notes = undeclared.drain();
        if (!notes.isEmpty()) {
            // The controller learns of undeclared state from restatements, and must know of it before an upgrade.
            taskContext.committer().afterNextCommit(taskContext.committer()::restateSoon);
        }
        byte[] groups = changes.drain();
        JournalRecord.Section section = new JournalRecord.Section(
                sealed.epoch(),
                offset,
                watermark,
                groups,
                readEnds,
                skipped,
                future,
                notes,
                added,
                recorder.seal(loop.nanos()),
                stopped ? Optional.empty() : taskContext.stages().joins().confirmationOf(sealed.range(), progress));
        sealed = input.withAppendTimes(section.applyTo(sealed));
        if (groups.length > 0) {
            taskContext.termContext().localFiles().uploadPace().onChanges(groups.length);
            state.lineage()
                    .add(new RangeManifest.Change(commit, seekOffset, counters.journalBytes, loop.nanos(), groups));
            state.ancestry().onChanges(groups);
            stored.onChange(commit, before, state.lineage());
        }
        boolean beforeLanding = groups.length > 0 && !state.hasLanded();
        taskContext.committer().afterNextCommit(() -> {
            counted = counted.advancedTo(offset, watermark).advancedBy(added);
            countedWatermark = seenWatermark;
            counters.commitsBeforeLanding += beforeLanding ? 1 : 0;
        });
        return Optional.of(section);
    }

    private List<AddedSource.Advance> unsealedAdvances() {
        if (sealed.added().isEmpty()) {
            return List.of();
        }
        List<AddedSource.Advance> news = new ArrayList<>(advances());
        news.removeIf(advance -> !advance.isNewsTo(sealed.positionIn(advance.source())));
        return news;
    }

    private List<AddedSource.Advance> advances() {
        return stopped ? stopAdvances : input.advances();
    }

    private Optional<FutureRecord> unsealedFutureRecord() {
        return home.futureRecord()
                .filter(record -> !sealed.source().futureRecords().contains(record));
    }

    /** As of the last commit sealed. */
    Checkpoint checkpoint() {
        return state.lineage().describe(sealed);
    }

    /** The latest checkpoint that needs no journal. There is none until it has saved what it inherited. */
    public Optional<Checkpoint> storedCheckpoint() {
        return stored.find(sealed, state.lineage());
    }

    /** Nothing that it emits from now on will have a timestamp at or before this, unless the job asks for it. */
    public long firedThrough() {
        return ProposedWatermark.orNone(
                timers == null ? watermark() : timers.firedThrough(stopped ? stopWatermark : window.watermark()));
    }

    /** As {@link #firedThrough}, for a mark that may be sent. */
    public long nextMark() {
        long mark = firedThrough();
        markedThrough = Math.max(markedThrough, mark);
        return mark;
    }

    /** Marks of earlier stages that are lower than this would make no difference to its timers or its reads. */
    public long awaitedMark() {
        long awaited = timers == null || !homeStage().isInternal() ? Long.MAX_VALUE : timers.awaitedWatermark();
        // Whatever can expire has a timer, but that may be due long after a read must stop showing it.
        return awaited != Long.MAX_VALUE && StoredExpiry.isInEventTime(homeStage()) ? WatermarkRule.NONE : awaited;
    }

    /** Whether it may still emit rows of any time, whatever {@link #firedThrough} says. */
    public boolean isLoadingVersions() {
        return position()
                < taskContext.stages().versionLoads().endOf(sealed.range().partition());
    }

    /** No crash can take this back, so even a stale read may go by it. */
    public long committedWatermarkOf(int hash) {
        return counted.added().isEmpty()
                ? counted.watermarkOf(hash)
                : Math.max(countedWatermark, keys.leastWatermarkOf(hash));
    }

    /** Labels what a key's state gives now with the input that it reflects, or with the part of that which counts. */
    public ReadAnswer answer(Optional<byte[]> view, int hash, boolean countedOnly) {
        return new ReadAnswer(
                view,
                sealed.epoch(),
                countedOnly ? counted.offsetOf(hash) : Math.max(position(), sealed.offsetOf(hash)));
    }

    /** The age of the oldest event that no commit has answered yet, or 0 if there is none. {@link #waitsFor} says why it waits. */
    public long oldestEventNanos(long nowNanos) {
        return input.ageNanos(counted, nowNanos);
    }

    public Optional<Demand> demand() {
        return load.demand(sealed.epoch());
    }

    /** See {@link RangeInput#unreadNanos}. */
    public long unreadNanos(long nowNanos) {
        return input.unreadNanos(nowNanos);
    }

    RangeStatus status() {
        Optional<LoopingCall> looping = window.looping();
        return new RangeStatus(
                sealed.range(),
                sealed.epoch(),
                state.hasLanded() ? RangeStatus.Phase.SETTLED : RangeStatus.Phase.LANDING,
                counted.totalOffset(),
                input.reportedLag(counted),
                Optional.of(firedThrough()).filter(millis -> millis != WatermarkRule.NONE),
                load.rates(),
                state.lineage().bytes(),
                state.bytesLeft(),
                blockage.problem()
                        .or(outputSchemas::problem)
                        .or(input::problem)
                        .or(() -> state.problem(sealed.range()))
                        .or(() -> looping.map(LoopingCall::problem))
                        .or(this::joinProblem),
                blockage.site().or(input::questioned).or(() -> looping.map(LoopingCall::site)),
                waitsFor(),
                0,
                input.reading(),
                input.sourcesAt(counted),
                home.partitionCheck().sightings());
    }

    private Optional<Problem> joinProblem() {
        return join == null
                ? Optional.empty()
                : join.problem(taskContext.stages().layout(), loop.nanos());
    }

    public Optional<Wait> waitsFor() {
        if (blockage.isBlocked() || outputSchemas.problem().isPresent()) {
            return Optional.of(Wait.CALL);
        }
        if (awaitsTables() && (!input.isEmpty() || hasTimerDue())) {
            return Optional.of(Wait.TABLE);
        }
        if (taskContext.stages().joins().awaitLevel() && !input.isEmpty()) {
            return Optional.of(Wait.TABLE);
        }
        if (window.awaited() != null) {
            return Optional.of(window.awaited() instanceof Outcome.Asks ? Wait.SERVICE : Wait.STATE);
        }
        if (input.isEmpty() ? join != null && join.holdsEvents() : headAwaitsTable()) {
            return Optional.of(Wait.TABLE);
        }
        if (broadcasts != null && (!input.isEmpty() || hasTimerDue()) && awaitsBroadcasts(input.isEmpty())) {
            return Optional.of(Wait.TABLE);
        }
        if (!input.isEmpty()) {
            boolean timersFirst = timers != null && timers.mayBeDue(input.watermark(), nowMillis());
            return Optional.of(timersFirst ? Wait.TIMERS : Wait.TURN);
        }
        boolean isCounted = position() == counted.offset()
                && advances().stream()
                        .allMatch(advance ->
                                advance.offset() == counted.in(advance.source()).offset());
        return isCounted ? input.waitsFor() : Optional.of(Wait.COMMIT);
    }

    /** It may begin a load of timers, and say so only when it is asked again. */
    private boolean hasTimerDue() {
        return timers != null && timers.firstDue(input.watermark(), nowMillis()).isPresent();
    }

    private boolean awaitsTables() {
        return taskContext.inputs().layout().awaitsTables(sealed.range().partition());
    }

    private long nowMillis() {
        return timers == null ? 0 : timers.nowMillis();
    }

    private boolean headAwaitsTable() {
        return (join != null && join.keepsHeadWaiting(loop.nanos(), taskContext.inputs()))
                || (windows != null && !windows.admits(input.headBatch(), input.headIndex()));
    }

    private boolean awaitsBroadcasts(boolean forTimer) {
        return broadcasts != null
                && !(forTimer
                        ? broadcasts.admitsTimer(loop.nanos())
                        : broadcasts.admitsEvent(input.headBatch().readNanos()));
    }

    private long position() {
        return stopped ? stopOffset : home.position();
    }

    private long watermark() {
        return stopped ? stopWatermark : input.watermark();
    }

    private boolean applyEvents(long deadlineNanos) {

        leftOut = false;
        if (blockage.isResting()) {
            return false;
        }
        if (timers != null
                && taskContext.committer().hasRoom()
                && timers.dropLeftovers(input.lazyWatermark().atMost(), EVENTS_PER_TURN)) {
            return true;
        }
        long wallMillis = nowMillis();
        for (int events = 0; window.awaited() == null; events++) {
            long nowMillis = timers == null ? 0 : window.nowMillis(join == null ? wallMillis : nowMillis());
            boolean timersFirst = timers != null
                    && timers.mayBeDue(input.lazyWatermark().atMost(), nowMillis)
                    && timers.mayBeDue(window.watermark(), nowMillis);
            if ((!timersFirst && (input.isEmpty() || headAwaitsTable())) || awaitsBroadcasts(timersFirst)) {
                break;
            }
            // Also after the first, so that a run of slow calls gives the loop back after each.
            boolean readsClock = events == 1 || events % EVENTS_PER_CLOCK_READING == 0;
            boolean turnIsOver = events == EVENTS_PER_TURN
                    || taskContext.committer().isTurnOver()
                    || (readsClock && loop.nanos() > deadlineNanos);
            if (turnIsOver || !taskContext.committer().hasRoom()) {
                leftOut = turnIsOver && events == 0;
                return turnIsOver;
            }
            if (events % EVENTS_PER_CLOCK_READING == 0 && !input.isEmpty()) {
                cache.warm(nextHashes, input.peekHashes(nextHashes));
            }
            if (!(timersFirst ? fireNext(nowMillis) : applyNext(nowMillis))) {
                return false;
            }
            blockage.clear();
        }
        return false;
    }

    private boolean applyNext(long nowMillis) {
        if (!apply(input.headBatch(), input.headIndex(), nowMillis)) {
            return false;
        }
        load.count(input.headBatch().hashes()[input.headIndex()]);
        if (sampler.wantsThisEvent()) {
            sampler.sample(stageMeter, sealed.range(), input.headBatch(), input.headIndex());
        }
        input.removeHead();
        counters.events++;
        return true;
    }

    /** Returns whether the event is done with. */
    private boolean apply(InputBatch batch, int index, long nowMillis) {
        Records records = batch.records();
        if (!taskContext.skips().isEmpty() && taskContext.skips().forbids(siteOfHead())) {
            return skipOrBlock(records, index);
        }
        if (records.isOversized(index)) {
            return reject(records, index, DeadLetterWriter.OVERSIZED);
        }
        CachedKey key = keys.keyIfCallable(batch, index);
        if (key == null) {
            return keys.hasKey(records, index) ? onMisplaced(batch, index) : reject(records, index, "no key");
        }
        if (parts.verdictsOn(batch.partition()).rejectsUnread(records, index)) {
            window.skipEvent();
            return reject(records, index, Verdicts.REASON);
        }
        boolean done =
                switch (window.runEvent(key, nowMillis, taskContext.draft().mayPutOffEncoding(key))) {
                    case Outcome.Done _ -> {
                        input.onHeadAccepted();
                        window.headCall().lookups().onEventAccepted();
                        yield accept(key, null);
                    }
                    case Outcome.Waits _ -> false;
                    case Outcome.Late _ ->
                        rejectsOfHead().addLate(records, index, input.watermarkMetByHead()) && accept(key, null);
                    case Outcome.Rejected _ when isLateAndGivenUp(records, index) -> true;
                    case Outcome.Rejected(String reason) ->
                        reject(
                                records,
                                index,
                                input.headRaisesWatermark() ? reason + DeadLetterWriter.RAISED_WATERMARK : reason);
                    case Outcome.Failed(UnknownSchemaException unknown) -> onUnknownSchema(unknown, records, index);
                    case Outcome.Failed(JoinOrderException question) -> ask(question, siteOfHead());
                    case Outcome.Failed(Throwable error) -> block(siteOfHead(), "the function threw " + error, error);
                };
        if (done) {
            placement.onPlaced();
            window.endTurn(key, false);
        }
        return done;
    }

    /** An operator's remedy can make an earlier stage repeat thousands of records, too many to skip one by one if no topic takes them. */
    private boolean isLateAndGivenUp(Records records, int index) {
        JobTopology layout = taskContext.inputs().layout();
        int partition = sealed.range().partition();
        return taskContext.stages().of(partition).stage().deadLetterTopic() == null
                && layout.inputs()
                        .get(layout.stageOf(partition))
                        .state()
                        .dropsLateAt(layout.locate(partition).index(), records.offsets()[index])
                && Envelope.holdsEvent(records, index)
                && Envelope.timestampOf(records, index) <= input.watermark();
    }

    private boolean skipOrBlock(Records records, int index) {
        Optional<Remedy.SkipRecord> skip = taskContext.skips().find(siteOfHead());
        if (skip.isEmpty()) {
            return blockOnHang(siteOfHead());
        }
        window.skipEvent();
        return !skip.get().deadLetter() || reject(records, index, Skips.REASON);
    }

    private boolean onUnknownSchema(UnknownSchemaException unknown, Records records, int index) {
        Verdicts verdicts = parts.verdictsOn(input.headBatch().partition());
        if (!unknown.isPending() && verdicts.rejectsUnknown(records, index)) {
            return reject(records, index, Verdicts.REASON);
        }
        window.onBlocked();
        // With no problem, it is tried again at the next tick.
        verdicts.problemOf(unknown, records, index).ifPresent(problem -> blockage.block(siteOfHead(), problem, null));
        return false;
    }

    private boolean awaitSchema(UnknownSchemaException pending, CallSite site) {
        window.onBlocked();
        Verdicts.pendingAt(site, pending).ifPresent(problem -> blockage.block(site, problem, null));
        return false;
    }

    private boolean ask(JoinOrderException question, CallSite site) {
        window.onBlocked();
        blockage.block(site, question.problemAt(site), null);
        return false;
    }

    private boolean onMisplaced(InputBatch batch, int index) {
        Optional<Problem> objection = MissedCounts.objectionToRejecting(
                taskContext.inputs().layout(),
                taskContext.stages().of(batch.partition()).stage().partitioner(),
                batch,
                index);
        if (objection.isPresent()) {
            blockage.block(siteOfHead(), objection.get(), null);
            return false;
        }
        boolean rejected = home.partitionCheck().isUnchangedAfter(batch)
                && reject(batch.records(), index, rejectsOfHead().misplaced());
        if (rejected) {
            placement.onMisplaced(
                    batch.records(), index, siteOfHead().partition().index());
        }
        return rejected;
    }

    /** Returns whether to go on. */
    private boolean fireNext(long nowMillis) {
        RangeTimers own = Objects.requireNonNull(timers);
        Optional<KeyedTimer> due = own.firstDue(window.watermark(), nowMillis);
        if (due.isEmpty()) {
            return !own.mayBeDue(window.watermark(), nowMillis);
        }
        Timer timer = due.get().timer();
        CachedKey key = cache.key(due.get().key());
        boolean isForbidden =
                !taskContext.skips().isEmpty() && taskContext.skips().forbids(siteOf(due.get()));
        Optional<String> skipWaits = isForbidden ? whySkipWaits(timer) : Optional.empty();
        if (isForbidden && !(skipWaits.isPresent() && taskContext.skips().allowsAnotherTry(siteOf(due.get())))) {
            return skipOrBlock(key, due.get());
        }
        Outcome outcome = window.fire(key, due.get(), nowMillis);
        switch (outcome) {
            case Outcome.Done _, Outcome.Late _ -> {
                if (!keepsWhatWasGivenUp(due.get())) {
                    return block(siteOf(due.get()), "no dead-letter topic can take " + timer, null);
                }
                // First, since the call may have set the same timer again.
                own.onFired(key, due.get());
                accept(key, due.get());
            }
            case Outcome.Waits _ -> {
                return false;
            }
            case Outcome.Rejected(String reason) -> {
                Optional<JoinState.HeldEvent> held = window.headCall().releasedEvent();
                boolean isSetAside = held.isPresent()
                        ? rejectsAtHome().add(key.bytes(), held.get(), reason)
                        : rejectsAtHome().add(due.get(), null, home.position(), reason);
                if (!isSetAside) {
                    return block(
                            siteOf(due.get()),
                            timer + " failed (" + reason + ") and no dead-letter topic can take it",
                            null);
                }
                own.onFired(key, due.get());
                held.ifPresent(_ -> accept(key, due.get()));
            }
            case Outcome.Failed(UnknownSchemaException unknown)
            when unknown.isPending() -> {
                return awaitSchema(unknown, siteOf(due.get()));
            }
            case Outcome.Failed(JoinOrderException question) -> {
                return ask(question, siteOf(due.get()));
            }
            case Outcome.Failed(Throwable error) -> {
                Optional<Timer> found = TimerSuccessor.afterSearch(timer, homeStage());
                if (found.isPresent()) {
                    replace(key, due.get(), found);
                    return true;
                }
                return block(
                        siteOf(due.get()),
                        "for " + timer + " the function threw " + error
                                + skipWaits.map("; "::concat).orElse(""),
                        error);
            }
        }
        if (isForbidden) {
            spendSkipsOf(siteOf(due.get()));
        }
        window.endTurn(key, true);
        load.count(key.hash());
        return true;
    }

    private boolean skipOrBlock(CachedKey key, KeyedTimer due) {
        CallSite site = siteOf(due);
        Optional<Remedy.SkipRecord> skip = taskContext.skips().find(site);
        if (skip.isEmpty()) {
            return blockOnHang(site);
        }
        TimerSuccessor successor =
                TimerSuccessor.of(due.timer(), homeStage(), skip.get().deadLetter());
        Optional<String> lack = whySkipWaits(due.timer());
        if (lack.isPresent()) {
            return block(site, lack.get(), null);
        }
        if (skip.get().deadLetter()
                && !successor.writesDeadLetter()
                && !rejectsAtHome().add(due, null, home.position(), Skips.REASON)) {
            return block(site, "no dead-letter topic can take " + due.timer(), null);
        }
        replace(key, due, successor.timer());
        spendSkipsOf(site);
        return true;
    }

    private Optional<String> whySkipWaits(Timer timer) {
        return TimerSuccessor.of(timer, homeStage(), false)
                .lackOfLevel(taskContext.termContext().features());
    }

    private void spendSkipsOf(CallSite site) {
        skippedTimers.addAll(taskContext.skips().onTimerSkipped(site, taskContext.committer()));
    }

    private Stage<?, ?> homeStage() {
        return taskContext.stages().of(sealed.range().partition()).stage();
    }

    private void replace(CachedKey key, KeyedTimer due, Optional<Timer> successor) {
        window.skip(due);
        RangeTimers own = Objects.requireNonNull(timers);
        own.onFired(key, due);
        successor.ifPresent(next -> own.write(key, next, true, Optional.empty()));
    }

    /** Writes the dead letter that a skip has asked the head's call for, if any. Returns false if no topic takes it. */
    private boolean keepsWhatWasGivenUp(KeyedTimer due) {
        JobCall<?, ?> call = window.headCall();
        return !call.hasGivenUp()
                || SkippedTimer.of(due.timer())
                        .filter(SkippedTimer::deadLetter)
                        .map(skip -> new KeyedTimer(due.key(), skip.original()))
                        .map(skipped ->
                                rejectsAtHome().add(skipped, call.givenUpValue(), home.position(), Skips.REASON))
                        .orElse(true);
    }

    /** The head's records, less those that the draft holds back to combine them. */
    private List<Emitted> uncombined(CachedKey key, @Nullable KeyedTimer timer) {
        List<Emitted> emitted = window.headCall().emitted();
        CombinedRecords combined = taskContext.draft().combined();
        if (!combined.isActive()
                || emitted.isEmpty()
                || window.headCall().lookups().hasPassedOnAnEarlierTime()) {
            return emitted;
        }
        int partition =
                timer == null ? input.headBatch().partition() : sealed.range().partition();
        long offset = timer == null ? input.headBatch().records().offsets()[input.headIndex()] : 0;
        long marked = Math.max(markedThrough, keys.leastWatermarkOf(key));
        return combined.holdBack(emitted, new EmittingCall(taskContext.running(), partition, offset, timer, marked));
    }

    private boolean accept(CachedKey key, @Nullable KeyedTimer timer) {
        CommitDraft draft = taskContext.draft();
        long commit = draft.number();
        JobCall<?, ?> done = window.headCall();
        int group = changes.add(key, done.writes());
        counters.draftMetrics.add(done.metrics());
        long upsert = draft.addOutputs(key.bytes(), uncombined(key, timer), key.upsertPosition(commit));
        // Only a write of this commit keeps the key in the cache, and nothing else knows of an upsert that is held for
        // it.
        key.mark(commit, group, group >= 0 || key.isHolding() ? upsert : draft.settle(upsert));
        if (timers != null) {
            timers.write(key, done.timers(), window.nowMillis(Long.MIN_VALUE));
        }
        if (!done.prefetches().isEmpty()) {
            state.prefetch(key, done.prefetches());
        }
        return true;
    }

    private boolean reject(Records records, int index, String reason) {
        if (!rejectsOfHead().add(records, index, reason)) {
            return block(siteOfHead(), "a bad record (" + reason + ") has no dead-letter topic that can take it", null);
        }
        sampler.onRejected(sealed.range(), records, index, reason);
        return true;
    }

    private DeadLetterWriter rejectsOfHead() {
        return parts.rejectsFrom(input.headBatch().partition());
    }

    private DeadLetterWriter rejectsAtHome() {
        return parts.rejectsFrom(sealed.range().partition());
    }

    private CallSite siteOfHead() {
        return taskContext
                .stages()
                .siteOf(
                        input.headBatch().partition(),
                        input.headBatch().records().offsets()[input.headIndex()]);
    }

    private CallSite siteOf(KeyedTimer timer) {
        return taskContext.stages().siteOf(sealed.range().partition(), timer);
    }

    private boolean blockOnHang(CallSite site) {
        return block(site, taskContext.skips().hangAt(site).orElseThrow().explain(), null);
    }

    private boolean block(CallSite site, String why, @Nullable Throwable error) {
        window.onBlocked();
        blockage.block(
                site,
                site.isTimer() ? home.position() : input.headBatch().records().offsets()[input.headIndex()],
                why,
                error);
        return false;
    }
}
