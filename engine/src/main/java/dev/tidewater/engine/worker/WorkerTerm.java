package dev.tidewater.engine.worker;

import dev.tidewater.api.Job;
import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.BoundedLog;
import dev.tidewater.engine.port.Lifetime;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.protocol.Grant;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Mend;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.MetricChanges;
import dev.tidewater.engine.protocol.Parts;
import dev.tidewater.engine.protocol.Readiness;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.RpcEndpoint;
import dev.tidewater.engine.protocol.ScrubStatus;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.StoreChallenge;
import dev.tidewater.engine.protocol.StoreMarker;
import dev.tidewater.engine.protocol.TermFigures;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.protocol.store.StoreGuard;
import dev.tidewater.engine.storage.schema.Code;
import dev.tidewater.engine.storage.schema.Trust;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.time.ClockPoll;
import dev.tidewater.engine.time.JobClock;
import dev.tidewater.engine.worker.broadcast.BroadcastCopies;
import dev.tidewater.engine.worker.call.CallTrace;
import dev.tidewater.engine.worker.call.RequestLease;
import dev.tidewater.engine.worker.call.RunningCall;
import dev.tidewater.engine.worker.call.ServiceRequests;
import dev.tidewater.engine.worker.call.Stages;
import dev.tidewater.engine.worker.commit.CommitDraft;
import dev.tidewater.engine.worker.commit.CommitScheduler;
import dev.tidewater.engine.worker.commit.Committer;
import dev.tidewater.engine.worker.input.InputFetcher;
import dev.tidewater.engine.worker.input.PartitionCheck;
import dev.tidewater.engine.worker.metrics.LatencyLog;
import dev.tidewater.engine.worker.migration.MigrationContext;
import dev.tidewater.engine.worker.migration.MigrationSource;
import dev.tidewater.engine.worker.migration.RangeState;
import dev.tidewater.engine.worker.order.EndQuestions;
import dev.tidewater.engine.worker.order.InputClocks;
import dev.tidewater.engine.worker.task.RangeTask;
import dev.tidewater.engine.worker.task.Skips;
import dev.tidewater.engine.worker.task.TaskContext;
import dev.tidewater.engine.worker.term.TermContext;
import dev.tidewater.engine.worker.ticks.InputOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** One term: the epochs that it holds, and the turns that they take on the loop. */
final class WorkerTerm implements RpcEndpoint.Handler {
    enum Ending {
        FENCED,
        DISMISSED
    }

    private static final long STEP_NANOS = Duration.ofMillis(1).toNanos();
    private static final long LONGEST_STEP_NANOS = Duration.ofMillis(20).toNanos();
    private static final int WORK_PER_SORT = 4;
    private static final int MAX_EARLY_HANDOVERS = 4096;

    private final Lifetime lifetime;
    private final Ports ports;
    private final TermContext termContext;
    private final Code code;
    private final MigrationContext migration;

    private final Runnable onGranted;
    private final Consumer<Ending> onEnded;
    private final TreeMap<Epoch, RangeTask> ranges = new TreeMap<>();
    private final TaskContext taskContext;
    private final FlushScheduler snapshots;
    private final MigrationSource departures;
    private final QueryHandler reads;
    private final ScanHandler scans;
    private final ConnectionWarmupHandler greetings;
    private final JobIdleness idleness;
    private final WatermarkEmitter marks;
    private final ProgressRounds progressRounds;
    private final SavepointHandler cuts;
    private final CommonTurnHandler commonTurn;
    private final TermHolds holds;
    private final PartCopies partCopies;
    private final StoreGuard guard;
    private final CallTrace trace;
    private final StoreRepairer repairs;
    private final Supplier<Readiness> readiness;
    private final WaysBack waysBack;
    private final Scrubber scrubber;
    private final JournalWaiver waiver;
    private final ControllerLink link;
    private final HeartbeatBuilder reports;
    private final LongWaitLog longWaits;
    private final Parts parts = new Parts();

    /** A handover can outrun the assignment that asks for it, but never begins an epoch by itself. */
    private final LinkedHashMap<Epoch, RangeTask.Handed> handovers = new LinkedHashMap<>();

    private volatile Optional<Epoch> newestEpoch = Optional.empty();
    private boolean stepScheduled;
    private boolean isDismissed;
    private boolean hasEnded;
    private int firstToRun;

    /** As of the last tick. */
    private long bytesToMove;

    private boolean isAnyLanding;

    private WorkerTerm(
            WorkerContext worker,
            StoreGuard guard,
            List<String> leftovers,
            Message.Assignment first,
            Consumer<Ending> onEnded) {
        Settings settings = worker.settings();
        Topics topics = worker.topics();
        Job job = worker.job();
        this.code = worker.code();
        RpcEndpoint exchange = worker.exchange();
        this.guard = guard;
        this.trace = worker.trace();
        trace.beginTerm(
                first.layout().instance(), code.build(), first.admission().nonce());
        this.lifetime = new Lifetime(bounded(guard.ports(), first.layout()));
        this.ports = lifetime.ports();

        this.onGranted = worker.onGranted();
        this.onEnded = onEnded;
        JobTopology layout = first.layout();
        this.termContext = TermContext.open(ports, settings, layout, first.admission(), exchange);
        this.migration = MigrationContext.open(termContext, topics);
        exchange.compressFilesWhile(migration.throttle()::compressesFiles);
        this.link = new ControllerLink(termContext, worker.controllers(), this::reports);
        CommitDraft draft = new CommitDraft(job, layout, first.admission().producerId(), termContext.features());
        LatencyLog latencyLog = new LatencyLog(termContext, migration.throttle()::recentBytesPerSecond);
        Committer committer = new Committer(
                termContext,
                latencyLog,
                topics,
                draft,
                ranges,
                migration.throttle()::onCommit,
                this::wake,
                link::reportSoon,
                () -> end(Ending.FENCED));
        JobClock clock = new JobClock(
                ports.loop(),
                ports.log()::nowMillis,
                () -> committer.counted() > 0,
                ports.log()::roughnessMillis,
                ports.log()::leadMillis,
                JobClock.isUsedBy(job));
        byte[] probe = JournalRecord.FORMAT.encode(new JournalRecord.Probe());
        ClockPoll clockPoll = new ClockPoll(
                ports.loop(), clock, then -> ports.log().compareClocks(topics.journal(), probe, then), this::wake);
        IntPredicate hidesLaterRows = stage -> layout.until()
                .filter(until -> until.hidesLaterRowsOf(job, job.stages().get(stage)))
                .isPresent();
        InputFetcher inputs = new InputFetcher(
                ports,
                settings,
                topics,
                layout,
                stage -> PartitionCheck.Stake.of(job.stages().get(stage)),
                stage -> job.stages().get(stage).acceptsCompaction(),
                committer::roundNanos,
                () -> committer.earliestMillis(clock.lowestMillis()),
                this::wake);
        inputs.readHopsEvery(committer::hopNanos);
        inputs.guardTombstonesOf(stage -> job.stages().get(stage).takesTombstones());
        inputs.hideDeletedRowsFrom(stage -> job.stages().get(stage).needsOnlyLatestRows());
        inputs.guardBacklogsOf(stage -> job.stages().get(stage).needsWholeBacklog());
        inputs.guardRowsBeforeTheEndOf(hidesLaterRows);
        inputs.followGrowthOf(stage -> inputs.layout().canFollowGrowth(job, stage), link::reportSoon);
        Trust trust = first.trust().orElse(Trust.USUAL);
        BroadcastCopies broadcasts = new BroadcastCopies(job, trust, ports, clock, this::wake);
        InputOrder order = InputOrder.of(ports, topics, job, layout.instance(), this::wake);
        Stages stages = new Stages(
                job,
                code,
                trust,
                layout,
                ports.loop(),
                termContext.memory(),
                clock,
                broadcasts,
                order,
                draft::maxRecordBytes);
        this.taskContext = new TaskContext(
                termContext,
                migration,
                stages,
                new ServiceRequests(
                        ports.tasks(),
                        ports.loop(),
                        settings.callTimeout(),
                        new RequestLease(
                                ports.loop(),
                                settings.failureTimeout(),
                                committer::unfencedNanos,
                                committer::checkFence,
                                committer::restateSoon)),
                latencyLog,
                inputs,
                new InputClocks(
                        job,
                        layout,
                        termContext.features(),
                        new EndQuestions(ports.loop(), ports.log(), clock, committer::roundNanos),
                        clock),
                draft,
                committer,
                new Skips(),
                new RunningCall(stages, trace),
                this::wake,
                link::reportSoon);
        StoreBacklog backlog = new StoreBacklog(termContext, guard::isTroubled);
        this.snapshots = new FlushScheduler(termContext, migration.replay(), ranges.values(), backlog);
        WorkingSetSaver workingSets = new WorkingSetSaver(
                ports.loop(), settings, committer, migration.throttle(), termContext.counters(), ranges);
        this.departures = new MigrationSource(migration, this::frozenCopy);
        this.greetings = new ConnectionWarmupHandler(termContext, layout);
        this.cuts = new SavepointHandler(taskContext, ranges);
        this.commonTurn = new CommonTurnHandler(taskContext, ranges);
        this.holds = new TermHolds(clock, committer, snapshots, cuts);
        this.partCopies = new PartCopies(termContext, migration.replay());
        this.waiver = new JournalWaiver(committer, ranges.values());
        this.readiness = worker.readiness();
        this.repairs = new StoreRepairer(termContext, leftovers, ranges.values(), committer::restatement);
        this.waysBack = new WaysBack(ports, migration.replay(), committer, ranges, () -> end(Ending.FENCED));
        this.scrubber = new Scrubber(
                termContext,
                committer::restatement,
                () -> ranges.values().stream().anyMatch(range -> range.bytesToMove() > 0));
        this.idleness = new JobIdleness(
                termContext, ranges.values(), link, layout.until().isPresent());
        this.marks = new WatermarkEmitter(taskContext, job, layout, ranges.values(), cuts, idleness);
        this.progressRounds = new ProgressRounds(taskContext, ranges.values(), link, idleness, order.follower());
        this.scans = new ScanHandler(taskContext, ranges.values());
        this.reads = new QueryHandler(taskContext, ranges.values());
        this.reports = new HeartbeatBuilder(
                taskContext, ranges.values(), idleness, guard, backlog, scrubber, worker, parts::problems);
        this.longWaits = new LongWaitLog(taskContext, ranges.values());

        parts.onStart(link::start);
        parts.onStart(reports::start);
        parts.onStart(broadcasts::start).reporting(broadcasts::problems);
        parts.onStart(this::proveItCanCommit).reporting(committer::problems);
        parts.reporting(() -> taskContext
                .services()
                .problem(termContext.admission().info().id())
                .stream()
                .toList());
        parts.reporting(stages::problems);
        parts.onTick(this::tickRanges).reporting(backlog::problems);
        parts.onTick(committer.outputs()::tick);
        parts.onTick(inputs::watchEnds);
        parts.onTick(inputs.placements()::tick).reporting(inputs.placements()::problems);
        parts.onTick(clock::tick);
        parts.onTick(clockPoll::tick);
        parts.onTick(latencyLog::tick);
        parts.onTick(partCopies::tick);
        parts.onTick(waiver::tick);
        parts.onTick(() -> termContext.localFiles().cache().tick(this::openLayers));
        parts.onTick(() -> workingSets.tick(bytesToMove > 0));
        parts.onTick(this::leaveIfFree);
    }

    private static Ports bounded(Ports ports, JobTopology layout) {
        return layout.until().isEmpty()
                ? ports
                : ports.withLog(new BoundedLog(ports.log(), ports.loop()).endingAt(layout.endsByTopic()));
    }

    /** @param leftovers the runs that earlier terms left on the disk */
    static WorkerTerm start(
            WorkerContext worker,
            StoreGuard guard,
            List<String> leftovers,
            Message.Assignment first,
            Consumer<Ending> onEnded) {
        WorkerTerm term = new WorkerTerm(worker, guard, leftovers, first, onEnded);
        worker.exchange().handleWith(term);
        term.parts.start();
        term.tick();
        term.scrubber.start();
        term.onNotice(first);
        return term;
    }

    @Override
    public String instance() {
        return termContext.instance();
    }

    @Override
    public void onNotice(Message.Notice notice) {
        switch (notice) {
            case Message.Assignment assignment -> {
                if (link.accept(assignment)) {
                    take(assignment);
                }
            }
            case Message.Handover handover
            when handover.instance().equals(instance()) -> {
                Optional<Long> fencedNanos = taskContext.services().fences().nanosOf(handover.sinceFenceMillis());
                handovers.put(
                        handover.closing().epoch(),
                        new RangeTask.Handed(
                                handover.closing(),
                                fencedNanos,
                                handover.pendingOutputs(),
                                handover.ancestors(),
                                handover.detailedPast()));
                taskContext.committer().outputs().inherited().onHandover(handover);
                if (handovers.size() > MAX_EARLY_HANDOVERS) {
                    handovers.pollFirstEntry();
                }
                ranges.values().forEach(range -> range.beginIfReady(handovers));
            }
            case Message.Unchanged unchanged -> {
                taskContext.stages().onHeldRecords(unchanged.heldRecords());
                idleness.onHeard(unchanged.idleUntilWatermark());
                link.onUnchanged(unchanged);
            }
            case Message.Evicted(long nonce)
            when nonce == termContext.admission().nonce() -> end(Ending.FENCED);
            case Message.ExpectMarker(long nonce, StoreMarker marker)
            when nonce == termContext.admission().nonce() -> guard.expect(marker);
            case Message.Challenge(long nonce, StoreChallenge challenge)
            when nonce == termContext.admission().nonce() -> guard.expect(challenge);
            case Message.LostRuns listing
            when listing.nonce() == termContext.admission().nonce() -> {
                repairs.onLost(listing.runs(), listing.scrub().orElse(ScrubStatus.CLEAN));
                waysBack.onListing(listing, !guard.check().wrong());
            }
            case Message.DetachSavepoint(long nonce)
            when nonce == termContext.admission().nonce() ->
                termContext.localFiles().detachSavepoint();
            case Message.Quit(long nonce) when nonce == termContext.admission().nonce() -> quit(() -> {});
            case Message.ProgressWanted wish
            when wish.instance().equals(instance()) -> {
                progressRounds.onWanted(wish);
                marks.onProgressWanted(wish.clockMillis());
            }
            case Message.Published word
            when word.instance().equals(instance()) ->
                word.pending().forEach(taskContext.committer().outputs().inherited()::onPublished);
            case Message.Handover _,
                    Message.Published _,
                    Message.ProgressWanted _,
                    Message.ExpectMarker _,
                    Message.Challenge _,
                    Message.LostRuns _,
                    Message.DetachSavepoint _,
                    Message.Quit _,
                    Message.Evicted _,
                    Message.Join _,
                    Message.Heartbeat _,
                    Message.Stuck _,
                    Message.Died _,
                    Message.Pulse _,
                    Message.Busy _,
                    Message.TimedOut _,
                    Message.Trial _,
                    Message.GraphOffer _,
                    Message.GrowthSeen _,
                    Message.Unfit _ -> {}
        }
    }

    @Override
    public void onRequest(Request request, Consumer<Response> reply) {
        switch (request) {
            case Request.OfSource ofSource -> departures.serve(ofSource, reply);
            case Request.BeforeMove beforeMove -> greetings.serve(beforeMove, reply);
            case Request.Read read -> reads.serve(read, reply);
            case Request.ScanStep step -> scans.serve(step, reply);
            case Request.MakeMend(Mend mend) -> new MendHandler(taskContext, ranges.values()).serve(mend, reply);
            case Request.CheckEnd check -> new EndHandler(taskContext, ranges).serve(check, reply);
            case Request.DescribeCode(Term asked) ->
                reply.accept(
                        asked.equals(termContext.admission().term())
                                ? new Response.OwnCode(code)
                                : new Response.Declined("its term has ended"));
            case Request.Cut cut -> cuts.serve(cut, reply);
            case Request.ReachTurn reach -> commonTurn.serve(reach, reply);
            case Request.RenewLimit renewal -> reply.accept(commonTurn.renew(renewal));
            case Request.Resume resume -> {
                commonTurn.end(resume.attempt());
                reply.accept(cuts.resume(resume));
            }
            case Request.CopyParts copy -> reply.accept(partCopies.serve(copy));
            case Request.OfController _, Request.Rewrite _ -> RpcEndpoint.Handler.super.onRequest(request, reply);
        }
    }

    MetricChanges jobMetrics() {
        return termContext.counters().committedMetrics.copy();
    }

    TermFigures figures() {
        return reports.figures();
    }

    boolean isLoadingTables() {
        return taskContext.stages().broadcasts().areLoading();
    }

    /** May be called on any thread. */
    CallWatch.Glimpse glimpse() {
        return new CallWatch.Glimpse(
                termContext.admission(),
                link.heartbeats(),
                taskContext.running().place(),
                newestEpoch);
    }

    boolean holdsRanges() {
        return !ranges.isEmpty() || taskContext.committer().outputs().owesSuccessors();
    }

    /** @see EarlyExit */
    EarlyExit earlyExit() {
        return new EarlyExit(termContext, ranges.values(), taskContext.committer(), departures, guard);
    }

    void leaveWithin(Duration patience) {
        migration.throttle().leaveWithin(patience);
    }

    /** @see Committer#quit */
    void quit(Runnable onPublished) {
        taskContext.committer().quit(onPublished);
    }

    long controllerHeardNanos() {
        return link.heardNanos();
    }

    void exercise() {
        if (ranges.isEmpty()) {
            taskContext.committer().commitSoon();
            taskContext.inputs().sample();
            wake();
        }
    }

    private void take(Message.Assignment assignment) {
        isDismissed = assignment.dismissed();
        leaveIfFree();
        if (hasEnded) {
            return;
        }
        if (assignment.layout().hasEnded()) {
            quit(() -> end(Ending.DISMISSED));
        }
        termContext.raiseLevelTo(assignment.layout().featureLevel());

        termContext.exchange().compressState(Optional.of(ports.tasks()));
        taskContext.skips().update(assignment.remedies(), assignment.hungCalls());
        taskContext.draft().combined().stopFor(assignment.abandonedWindows());
        taskContext.services().fences().onNews(assignment.sinceFenceMillis());
        taskContext.stages().onHeldRecords(assignment.heldRecords());
        idleness.onAssignment();
        waiver.update(assignment);
        cuts.update(assignment);
        taskContext.inputs().update(assignment.layout());
        taskContext.stages().versionLoads().update(assignment.layout());
        taskContext.stages().joins().update(assignment.layout());
        taskContext.committer().outputs().onAssignment(assignment);
        Set<Epoch> granted = assignment.grants().stream().map(Grant::epoch).collect(Collectors.toSet());
        for (Epoch epoch : List.copyOf(ranges.keySet())) {
            if (!granted.contains(epoch)) {
                Objects.requireNonNull(ranges.remove(epoch)).retire();
            }
        }
        for (Grant grant : assignment.grants()) {
            RangeTask range = ranges.computeIfAbsent(
                    grant.epoch(), epoch -> new RangeTask(taskContext, grant, this::frozenCopy, holds::waitOf));
            range.update(grant);
            range.beginIfReady(handovers);
        }
        if (!granted.isEmpty()) {
            newestEpoch = Optional.of(ranges.lastKey());
            trace.onGranted(ranges.lastKey());
            onGranted.run();
        }
        cuts.onLeader(assignment.controller());
        commonTurn.update(assignment);
        link.reportSoon();
        wake();
    }

    private Optional<RangeState> frozenCopy(Epoch epoch) {
        return Optional.ofNullable(ranges.get(epoch)).flatMap(RangeTask::frozenCopy);
    }

    private void wake() {
        if (!stepScheduled) {
            stepScheduled = true;
            ports.loop().schedule(0, this::step);
        }
    }

    /** About a millisecond of processing, after which answers and messages get their turn. */
    private void step() {
        stepScheduled = false;
        long startNanos = ports.loop().nanos();
        List<RangeTask> inTurn = new ArrayList<>(ranges.values());
        Collections.rotate(inTurn, -firstToRun++);
        inTurn.sort(Comparator.comparingLong(range -> range.placeInBacklog(startNanos, firstToRun, isAnyLanding)));
        snapshots.startIfPressed(taskContext.committer().counted());
        // A result waits for a turn in every stage, so there no range may have a slow commit to itself.
        boolean sharesCommits = taskContext.committer().isSlow()
                && taskContext.inputs().layout().inputs().size() > 1;
        // Sorting thousands of ranges takes longer than a step, which must not leave them with no time.
        long sortedNanos = ports.loop().nanos();
        long deadlineNanos =
                sortedNanos + Math.clamp(WORK_PER_SORT * (sortedNanos - startNanos), STEP_NANOS, LONGEST_STEP_NANOS);
        boolean more = false;
        for (RangeTask range : inTurn) {
            taskContext.committer().beginTurn(sharesCommits ? inTurn.size() : 1);
            more |= range.process(startNanos, deadlineNanos);
            taskContext.committer().endTurn(range.epoch());
        }
        if (snapshots.waitsForCommit()) {
            taskContext.committer().commitNow();
        }
        cuts.takeDue();
        commonTurn.answerIfDue();
        progressRounds.step();
        marks.sendIfDue();
        InputFetcher inputs = taskContext.inputs();
        CommitScheduler.Intake intake = new CommitScheduler.Intake(inputs.isRoundUnfinished(), more ? inputs.lag() : 0);
        taskContext.committer().sealIfDue(intake, marks::addToCommit);
        inputs.refill();
        termContext.memory().sweep();
        if (more) {
            wake();
        }
    }

    /** It is given no work until the leader knows that it can commit. */
    private void proveItCanCommit() {
        taskContext.committer().commitNow();
        taskContext.committer().afterNextCommit(link::reportSoon);
    }

    private List<SstView> openLayers() {
        return ranges.values().stream()
                .flatMap(range -> range.whileOpen().stream())
                .flatMap(open -> open.state().lineage().layers().stream())
                .toList();
    }

    private void tickRanges() {
        bytesToMove = 0;
        isAnyLanding = false;
        for (RangeTask range : ranges.values()) {
            range.tick();
            bytesToMove += range.bytesToMove();
            isAnyLanding |= range.isLanding();
        }
        migration.throttle().onStoreReads(termContext.localFiles().files().storeReads());
        migration.throttle().tick(bytesToMove, taskContext.committer().commitStalledNanos());
        snapshots.startDue(taskContext.committer().counted());
        wake();
    }

    private void tick() {
        parts.tick();
        Duration interval = termContext.settings().tickInterval();
        long nowNanos = ports.loop().nanos();
        longWaits.tick(nowNanos);
        long dueNanos = nowNanos + interval.toNanos();
        ports.loop().schedule(interval, () -> {
            taskContext.latencyLog().waited(LatencyLog.Stage.LOOP, ports.loop().nanos() - dueNanos);
            tick();
        });
    }

    private HeartbeatBuilder reports() {
        return reports;
    }

    /** One that has been told to stop goes at once, since its operator decides what becomes of its disk. */
    private void leaveIfFree() {
        if (isDismissed && (!repairs.mayHoldALastCopy() || readiness.get() == Readiness.STOPPING)) {
            end(Ending.DISMISSED);
        }
    }

    private void end(Ending ending) {
        if (hasEnded) {
            return;
        }
        hasEnded = true;
        termContext.localFiles().close();
        ranges.values().forEach(RangeTask::drop);
        partCopies.close();
        lifetime.end();
        onEnded.accept(ending);
    }
}
