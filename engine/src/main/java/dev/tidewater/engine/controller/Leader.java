package dev.tidewater.engine.controller;

import dev.tidewater.engine.controller.autoscale.Scaling;
import dev.tidewater.engine.controller.graph.GraphDrainer;
import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlLogWriter;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.LoggedSavepoint;
import dev.tidewater.engine.controller.log.Member;
import dev.tidewater.engine.controller.log.Memo;
import dev.tidewater.engine.controller.log.StandbyHeartbeats;
import dev.tidewater.engine.controller.membership.AbridgedCode;
import dev.tidewater.engine.controller.membership.Admissions;
import dev.tidewater.engine.controller.membership.Assignments;
import dev.tidewater.engine.controller.membership.Challenges;
import dev.tidewater.engine.controller.membership.ClosingTerms;
import dev.tidewater.engine.controller.membership.ControllerPoll;
import dev.tidewater.engine.controller.membership.FailureDetector;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.controller.membership.OutputInheritance;
import dev.tidewater.engine.controller.membership.ScatteredOutputs;
import dev.tidewater.engine.controller.membership.StuckWorkers;
import dev.tidewater.engine.controller.membership.TermCloser;
import dev.tidewater.engine.controller.planning.Planning;
import dev.tidewater.engine.controller.remedies.FeatureLevelRaiser;
import dev.tidewater.engine.controller.remedies.GrowthFollower;
import dev.tidewater.engine.controller.remedies.HungCalls;
import dev.tidewater.engine.controller.remedies.JournalReplacer;
import dev.tidewater.engine.controller.remedies.LateFiler;
import dev.tidewater.engine.controller.remedies.LostTails;
import dev.tidewater.engine.controller.remedies.Remedies;
import dev.tidewater.engine.controller.remedies.RepeatedResults;
import dev.tidewater.engine.controller.remedies.SchemaRejecter;
import dev.tidewater.engine.controller.remedies.StoreAcceptor;
import dev.tidewater.engine.controller.savepoints.KeySchemas;
import dev.tidewater.engine.controller.savepoints.SavepointSchedule;
import dev.tidewater.engine.controller.savepoints.SavepointScheduler;
import dev.tidewater.engine.controller.savepoints.SavepointTaker;
import dev.tidewater.engine.controller.status.StatusBuilder;
import dev.tidewater.engine.controller.storage.ControlCopies;
import dev.tidewater.engine.controller.storage.Fallbacks;
import dev.tidewater.engine.controller.storage.JournalWatch;
import dev.tidewater.engine.controller.storage.Markers;
import dev.tidewater.engine.controller.storage.ReportedFloors;
import dev.tidewater.engine.controller.storage.Roots;
import dev.tidewater.engine.controller.storage.Site;
import dev.tidewater.engine.controller.storage.StoreAudit;
import dev.tidewater.engine.controller.tables.TurnStages;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.JobId;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Observation;
import dev.tidewater.engine.protocol.Parts;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Report;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.RpcEndpoint;
import dev.tidewater.engine.protocol.SaveStatus;
import dev.tidewater.engine.protocol.store.StoreGuard;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.RecoveryPoint;
import dev.tidewater.engine.storage.checkpoint.Span;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The leading controller: it takes in what workers say, and keeps deciding until the job is as it should be. */
final class Leader implements RpcEndpoint.Handler {
    private static final Logger LOG = LoggerFactory.getLogger(Leader.class);

    private final LeaderContext context;

    /** Stays that of the log which it claimed, even if the name has become another job's. */
    private final JobId id;

    private final ControlState state;
    private final ControlLogWriter decisions;
    private final HeartbeatTracker heartbeats;
    private final Admissions admissions;
    private final Assignments assignments;
    private final FailureDetector detector;
    private final ClosingTerms closingTerms;
    private final StuckWorkers stuck;
    private final HungCalls hungCalls;
    private final Planning planning;
    private final StoreAudit audit;
    private final GarbageCollector collector;
    private final ReportedFloors floors = new ReportedFloors();
    private final ControlCopies copies;
    private final JournalWatch journal;
    private final JournalReplacer journalReplacer;
    private final LostTails lostTails;
    private final RepeatedResults repeats;
    private final StatusBuilder overview;
    private final DurableReplies replies;
    private final SavepointTaker savepoints;
    private final Remedies remedies;
    private final ProgressRelay progressRelay;
    private final GraphDrainer drainer;
    private final FeatureLevelRaiser levels;
    private final Memo<List<EpochState>> unsettled;
    private final Parts parts = new Parts();

    private Leader(
            LeaderContext unguarded,
            JobId id,
            Scaling scaling,
            Optional<SavepointSchedule> schedule,
            Site site,
            ControllerPoll controllers,
            StandbyHeartbeats overheard,
            long generation,
            Runnable onEnded) {
        this.id = id;
        StoreGuard guard = StoreGuard.start(unguarded.ports(), unguarded.settings(), () -> {});
        this.context = unguarded.withPorts(guard.ports());
        this.state = context.state();
        this.decisions = context.decisions();
        this.heartbeats = new HeartbeatTracker(context, overheard);
        Markers markers = new Markers(unguarded, guard, generation);
        Challenges challenges = new Challenges(context, heartbeats, guard, generation);
        this.savepoints = new SavepointTaker(context, heartbeats, guard);
        this.copies = new ControlCopies(context);
        this.audit = new StoreAudit(context, heartbeats, guard, markers, copies, savepoints::failIfItNeeds);
        LateFiler lateFiler = new LateFiler(context);
        this.collector = new GarbageCollector(context, heartbeats, audit, savepoints, copies, floors, lateFiler);
        this.admissions = new Admissions(
                context, challenges, () -> Roots.of(state, heartbeats).ifComplete());
        UnusedJournals unusedJournals = new UnusedJournals(context, admissions::isTaken);
        this.assignments = new Assignments(context, heartbeats);
        this.detector = new FailureDetector(
                context, heartbeats, admissions, audit::hasFoundLosses, guard::answersNow, this::fence);
        this.closingTerms = new ClosingTerms(context);
        this.stuck = new StuckWorkers(context);
        this.hungCalls = new HungCalls(context, heartbeats, stuck, copies);
        this.planning = new Planning(context, heartbeats, admissions, scaling, this::fence);
        this.journal = new JournalWatch(context, heartbeats);
        this.journalReplacer =
                new JournalReplacer(context, journal, heartbeats, closingTerms, savepoints, this::endWithoutFence);
        this.lostTails = new LostTails(context, closingTerms);
        this.repeats = new RepeatedResults(context);
        this.levels = new FeatureLevelRaiser(context, controllers, copies);
        this.remedies = new Remedies(
                context,
                heartbeats,
                planning,
                closingTerms,
                stuck,
                hungCalls,
                new StoreAcceptor(guard, markers),
                lostTails,
                repeats,
                journalReplacer,
                new SchemaRejecter(context, heartbeats, copies),
                new GrowthFollower(context, heartbeats, planning, scaling.followGrowth()),
                levels);
        TableWaits tableWaits = new TableWaits(context, heartbeats);
        this.progressRelay = new ProgressRelay(context);
        this.drainer = new GraphDrainer(context, heartbeats, admissions.lobby());
        this.overview = new StatusBuilder(
                context, heartbeats, admissions, closingTerms, stuck, planning, parts::problems, levels::status);
        this.unsettled = new Memo<>(
                state::rosterChanges,
                () -> state.epochStates().stream()
                        .filter(epochState -> epochState.isClosed() || state.hasEnded(epochState.owner()))
                        .toList());
        this.replies = new DurableReplies(context, overview);

        // A problem that explains others is listed before them.
        parts.reporting(levels::problems);
        parts.reporting(savepoints::problems);
        parts.onTick(drainer::tick).reporting(drainer::problems);
        parts.reporting(planning::problems);
        parts.onStart(() -> markers.start(site));
        parts.onStart(assignments::start).onTick(assignments::tick);
        parts.onStart(detector::start).onTick(detector::tick);
        parts.onStart(challenges::start).onTick(challenges::tick);
        parts.onStart(journal::start).reporting(journalReplacer::problems);
        parts.onTick(replies::tick);
        parts.onTick(closingTerms::tick);
        parts.onTick(remedies::tick);
        parts.onStart(lostTails::start).onTick(lostTails::tick).reporting(lostTails::problems);
        parts.onTick(lateFiler::tick);
        parts.reporting(audit::problems);
        parts.onStart(copies::start);
        parts.onStart(repeats::start).reporting(repeats::problems);
        parts.reporting(hungCalls::problems);
        parts.reporting(detector::problems);
        parts.onStart(collector::start);
        parts.onStart(savepoints::start);
        schedule.map(it -> new SavepointScheduler(context, savepoints, it))
                .ifPresent(scheduler -> parts.onStart(scheduler::start).reporting(scheduler::problems));
        parts.onStart(overview::start);
        parts.onTick(() -> ifJournalIsUsable(unusedJournals::tick));
        parts.onTick(tableWaits::tick);
        Ending ending = new Ending(
                context,
                heartbeats,
                () -> !lostTails.problems().isEmpty() || !repeats.problems().isEmpty(),
                onEnded);
        parts.onStart(ending::start).onTick(ending::tick);
        parts.onTick(new AbridgedCode(context)::tick);
        parts.onTick(new TurnStages(context)::tick);
        parts.onTick(() -> context.ticker().follow(state.layout(), state.tablesOfMembers()))
                .reporting(context.ticker()::problems);
        parts.onStart(levels::start).onTick(levels::tick);
    }

    static Leader start(
            LeaderContext context,
            JobId id,
            Scaling scaling,
            Optional<SavepointSchedule> schedule,
            Site site,
            ControllerPoll controllers,
            StandbyHeartbeats overheard,
            long generation,
            Runnable onEnded) {
        Leader leader = new Leader(context, id, scaling, schedule, site, controllers, overheard, generation, onEnded);
        context.decisions().beforeEach(event -> {
            leader.copies.onEvent(event);
            leader.overview.onEvent(event);
            leader.assignments.onEvent(event);
        });
        context.exchange().handleWith(leader);
        leader.parts.start();
        leader.tick();
        leader.planning.start();
        return leader;
    }

    Optional<Long> lastSavedMillis() {
        return context.state().savings().reversed().stream()
                .filter(saving -> saving.phase() == SaveStatus.Phase.DONE)
                .findFirst()
                .map(LoggedSavepoint::startedMillis);
    }

    Observation observe(long lastMillis) {
        return overview.observe(lastMillis);
    }

    @Override
    public Optional<String> objectionTo(JobId sender) {
        if (sender.equals(id)) {
            return Optional.empty();
        }
        return Optional.of(id.objectionTo(sender)
                + decisions
                        .obstacle()
                        .map(_ -> ". That controller " + decisions.delay())
                        .orElse(""));
    }

    @Override
    public void onNotice(Message.Notice notice) {
        switch (notice) {
            case Message.Join join
            when !join.job().equals(context.topics().job()) ->
                LOG.warn("Ignored {}, which runs job {}; check its list of controllers", join.info(), join.job());
            case Message.Join _ when !hasJournal() || decisions.isBacklogged() -> {}
            case Message.Join join -> {
                detector.onJoin(join);
                closingTerms.onJoin(join);
                admissions.consider(join).ifPresent(assignments::resend);
            }
            case Message.Heartbeat heartbeat -> onHeartbeat(heartbeat);
            case Message.Pulse pulse ->
                memberOf(pulse.term(), pulse.nonce()).ifPresent(member -> onPulse(member, pulse));
            case Message.GraphOffer offer -> drainer.onOffer(offer);
            case Message.Stuck report -> stuck.onReport(report);
            case Message.Busy(Term term, long nonce) -> memberOf(term, nonce).ifPresent(heartbeats::onBusy);
            case Message.Died report -> hungCalls.onDied(report);
            case Message.TimedOut report -> onTimedOut(report);
            case Message.GrowthSeen offer -> remedies.onGrowthSeen(offer);
            case Message.ProgressWanted wish -> progressRelay.onWanted(wish);
            case Message.Assignment _,
                    Message.Unchanged _,
                    Message.Evicted _,
                    Message.Handover _,
                    Message.Published _,
                    Message.Trial _,
                    Message.ExpectMarker _,
                    Message.Challenge _,
                    Message.LostRuns _,
                    Message.DetachSavepoint _,
                    Message.Quit _,
                    Message.Unfit _ -> {}
        }
    }

    @Override
    public void onRequest(Request request, Consumer<Response> reply) {
        switch (request) {
            case Request.Locate locate -> replies.locate(overview.locate(locate), reply);
            case Request.OfSavepoints _
            when decisions.isBacklogged() ->
                reply.accept(new Response.Declined("the leading controller " + decisions.delay()));
            case Request.OfSavepoints ofSavepoints -> {
                Response saves = savepoints.serve(ofSavepoints);
                decisions.whenConfirmed(() -> reply.accept(saves));
            }
            case Request.Describe _ -> replies.describe(reply);
            case Request.DescribeLevels _ -> reply.accept(new Response.Levels(levels.own()));
            case Request.ReadProgressClock _ -> reply.accept(new Response.ProgressTime(progressRelay.clockMillis()));
            case Request.Preview(Command command) ->
                replies.preview(new Response.Decided(planning.preview(command)), reply);
            case Request.Observe(long lastMillis) -> replies.observe(lastMillis, reply);
            case Request.Order order ->
                planning.take(order, verdict -> replies.whenDurable(new Response.Decided(verdict), reply));
            case Request.ApplyRemedy remedy ->
                remedies.serve(remedy, answer -> replies.whenDurable(new Response.Remedied(answer), reply));
            case Request.OfSource _,
                    Request.BeforeMove _,
                    Request.Read _,
                    Request.ScanStep _,
                    Request.MakeMend _,
                    Request.CheckEnd _,
                    Request.DescribeCode _,
                    Request.Cut _,
                    Request.ReachTurn _,
                    Request.RenewLimit _,
                    Request.Resume _,
                    Request.Rewrite _,
                    Request.CopyParts _ -> RpcEndpoint.Handler.super.onRequest(request, reply);
        }
    }

    @Override
    public void onDisconnect(Address peer) {
        detector.onDisconnect(peer);
        closingTerms.onDisconnect(peer);
    }

    private void onHeartbeat(Message.Heartbeat heartbeat) {
        Term term = heartbeat.term();
        Optional<Member> member = memberOf(term, heartbeat.nonce());
        if (member.isEmpty()) {
            // A term that this leader has never heard of is an earlier job's or a later leader's.
            evict(heartbeat.address(), heartbeat.nonce());
        } else {
            onReport(member.get(), heartbeat);
        }
    }

    private void onPulse(Member member, Message.Pulse pulse) {
        heartbeats.acceptPulse(member, pulse).ifPresent(latest -> {
            assignments.acknowledge(member, pulse.version());
            detector.onHeartbeat(member, latest, pulse.checkup());
        });
    }

    private void onReport(Member member, Message.Heartbeat heartbeat) {
        Report report = heartbeat.report();
        Term term = member.term();
        if (state.isOfFormerGraph(term) && namesDroppedRanges(report)) {
            assignments.resend(term);
        } else if (heartbeat.version() <= state.version()
                && !isOfALaterLeader(report)
                && heartbeats.accept(member, heartbeat)) {
            for (Checkpoint checkpoint : report.restatement().checkpoints()) {
                if (state.findEpochState(checkpoint.epoch())
                        .filter(epochState -> !epochState.standsAlone())
                        .isPresent()) {
                    Fallbacks.handOn(context, checkpoint);
                    decisions.decide(new ControlEvent.Adopted(checkpoint.epoch(), journalsOf(member, checkpoint)));
                }
            }
            Fallbacks.log(context, report);
            lostTails.onReport(report);
            report.pendingOutputs().forEach(pending -> OutputInheritance.log(context, pending));
            report.scatteredOutputs().forEach(topic -> ScatteredOutputs.log(context, topic));
            report.keySchemas().forEach(key -> KeySchemas.log(context, key));
            report.released().forEach(this::close);
            audit.onCheck(report.store());
            collector.onReport(report);
            repeats.onReport(report);
            remedies.onReport(report);
            floors.onReport(term, report.settledFloors());
            report.vitals().ifPresent(vitals -> overview.onVitals(term, vitals));
            assignments.acknowledge(member, heartbeat.version());
            detector.onHeartbeat(member, report, report.checkup());
        }
    }

    /** All in which an epoch that begins so can ever have spans. */
    private List<Long> journalsOf(Member owner, Checkpoint first) {
        return Stream.concat(
                        Stream.of(owner.admission().journal()),
                        first.goneBack().spans().stream().map(Span::journal))
                .filter(_ -> state.layout().has(Feature.INHERITED_JOURNALS))
                .distinct()
                .map(Integer::longValue)
                .toList();
    }

    /** Nothing here knows those any more. The worker forgets them too with its next assignment. */
    private boolean namesDroppedRanges(Report report) {
        return Stream.concat(
                        report.ranges().stream().map(RangeStatus::range),
                        report.restatement().checkpoints().stream().map(Checkpoint::range))
                .anyMatch(range -> !state.layout().ids().has(range.partition()));
    }

    /** A leader that has not heard of its successor gives the same epochs to other ranges, and may have reached the same version. */
    private boolean isOfALaterLeader(Report report) {
        return Stream.of(report.restatement().checkpoints(), report.fallbacks(), report.released())
                .flatMap(List::stream)
                .anyMatch(checkpoint -> state.findEpochState(checkpoint.epoch())
                        .filter(epochState -> !epochState.range().equals(checkpoint.range()))
                        .isPresent());
    }

    /** The worker exits when it is evicted, and by then what it has reported must be durable. */
    private void onTimedOut(Message.TimedOut report) {
        memberOf(report.term(), report.nonce())
                .filter(member -> heartbeats.isAlive(member.term()))
                .ifPresent(member -> {
                    hungCalls.onTimedOut(member, report);
                    fence(member, "its engine's thread has not come back within call-timeout");
                });
        // With no journal it is not fenced, since its memory may be the only copy of its state.
        if (hasJournal()) {
            evict(report.address(), report.nonce());
        }
    }

    private Optional<Member> memberOf(Term term, long nonce) {
        return state.findMember(term).filter(member -> member.admission().nonce() == nonce);
    }

    private void evict(Address worker, long nonce) {
        if (!decisions.isBacklogged()) {
            decisions.whenConfirmed(() -> context.exchange().send(worker, new Message.Evicted(nonce)));
        }
    }

    private boolean hasJournal() {
        return journal.isUsable() && !journalReplacer.isUnderWay();
    }

    private void ifJournalIsUsable(Runnable action) {
        if (hasJournal()) {
            action.run();
        }
    }

    private void endWithoutFence(Member member) {
        closingTerms.forget(member.term());
        decisions.decide(new ControlEvent.TermEnded(member.term(), 0));
        heartbeats.forget(member.term());
    }

    private void fence(Member member, String why) {
        if (!hasJournal()) {
            return;
        }
        LOG.info("Fencing {} ({}): {}", member.id(), member.term(), why);
        RecoveryPoint from = heartbeats.giveUpOn(member);
        long commits = heartbeats
                .reportOf(member.term())
                .map(report -> report.counters().commits())
                .orElse(0L);
        // If the admission never counts, a later leader gives the same number and journal to another producer id, and
        // this one would publish that term's outputs a second time.
        Runnable close = () -> state.findMember(member.term())
                .ifPresent(_ -> closingTerms.close(
                        member,
                        from,
                        new TermCloser.LastHeard(commits, () -> heartbeats.isSeenGone(member.term())),
                        (closings, fenceOffset) -> end(member, closings, fenceOffset)));
        decisions.whenDurable(close);
    }

    private void end(Member member, Collection<Checkpoint> closings, long fenceOffset) {
        for (Checkpoint closing : closings) {
            if (close(closing)) {
                LOG.info(
                        "{} {} is closed at offset {} by the fence of {}",
                        closing.range(),
                        closing.epoch(),
                        closing.offset(),
                        member.id());
            }
        }
        decisions.decide(new ControlEvent.TermEnded(member.term(), fenceOffset));
        heartbeats.forget(member.term());
        LOG.info("Term {} of {} has ended", member.term(), member.id());
        state.epochStatesOf(member.term()).toList().forEach(this::reconcile);
    }

    /** Returns whether it was open. */
    private boolean close(Checkpoint closing) {
        boolean open = state.isOpen(closing.epoch());
        if (open) {
            Fallbacks.handOn(context, closing);
            decisions.decide(new ControlEvent.Closed(closing));
        }
        return open;
    }

    private void tick() {
        parts.tick();
        unsettled.get().forEach(this::reconcile);
        planning.tick();
        context.ports().loop().schedule(context.settings().tickInterval(), this::tick);
    }

    private void reconcile(EpochState epochState) {
        if (!epochState.isClosed() && state.hasEnded(epochState.owner())) {
            closeNeverBegun(epochState);
        } else if (epochState.isClosed() && !state.isBuiltOn(epochState) && !isUsefulSource(epochState)) {
            decisions.decide(new ControlEvent.Retired(epochState.epoch()));
        }
    }

    /** Its term's journal never mentioned it, so it ends where it would have begun. */
    private void closeNeverBegun(EpochState epochState) {
        List<Checkpoint> closings = epochState.predecessors().stream()
                .flatMap(epoch -> state.epochState(epoch).closing().stream())
                .toList();
        if (closings.size() == epochState.predecessors().size()
                && !state.layout()
                        .historyOf(epochState.epoch(), epochState.range())
                        .awaitsStarts()) {
            context.ports().witness().saw(CoverageMark.EPOCH_NEVER_BEGUN);
            close(state.layout().startOf(epochState.epoch(), epochState.range(), closings));
        }
    }

    private boolean isUsefulSource(EpochState closed) {
        return !state.hasEnded(closed.owner())
                && (planning.mayCallBack(closed.owner())
                        || state.overlapping(closed.range())
                                .anyMatch(epochState -> epochState.isCurrent() && !heartbeats.hasLanded(epochState)));
    }
}
