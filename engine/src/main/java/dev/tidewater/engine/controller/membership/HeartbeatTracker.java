package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.Member;
import dev.tidewater.engine.controller.log.Memo;
import dev.tidewater.engine.controller.log.StandbyHeartbeats;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Network;
import dev.tidewater.engine.port.Reachability;
import dev.tidewater.engine.protocol.Checkup;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Readiness;
import dev.tidewater.engine.protocol.Report;
import dev.tidewater.engine.protocol.problem.StoreProblem;
import dev.tidewater.engine.storage.checkpoint.RecoveryPoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** What a leader has heard from each open term. None of it is logged: a new leader hears it again. */
public final class HeartbeatTracker {
    /** One term. */
    static final class Presence {
        final Term term;
        long deadlineNanos;
        long heardNanos;
        int disconnects;
        boolean failed;

        /** Until when it counts as running, by the heartbeats that it has sent since it failed. */
        long ignoredUntilNanos = Long.MIN_VALUE;

        /** A refusal may come just after the fence. Later disconnects prove nothing, since no heartbeat resets their count. */
        long countsDisconnectsUntilNanos = Long.MAX_VALUE;

        /** The assignment that it should have, and since when it has been without it. */
        long neededVersion;

        long behindSinceNanos = Long.MAX_VALUE;

        /** The newest assignment that has left. A later one may be waiting for the control log. */
        long sentVersion;

        long builtVersion;

        /** Whether its admission is not yet durable, so that it cannot have heard of its term. */
        boolean untold;

        /** Whether it has ever shown this leader the assignment that it should have. */
        boolean hasCaughtUp;

        /** Since when its journal partition has been well while its commit has been stuck. */
        long wellSinceNanos = Long.MAX_VALUE;

        boolean probing;
        long probeNanos;

        /** The leader's failure timeout, or the worker's if that is longer, since it then beats less often. */
        long timeoutNanos;

        /** Whether its last heartbeat said that no controller answers it. */
        boolean unanswered;

        /** When it last began, or ceased, to report a fault of its own. */
        long faultChangedNanos;

        /** What its last report showed to be wrong with it, and not with Kafka. */
        Optional<String> fault = Optional.empty();

        Optional<Checkup> checkup = Optional.empty();

        /** Goes up with each checkup that it fails, and down with each that it passes. */
        int strikes;

        /** What its events have suffered while it had strikes, in {@linkplain FailoverCost#harmOf failovers}. */
        double harm;

        /** When a checkup last found no broker slow. */
        long linksWellNanos = Long.MIN_VALUE;

        /** The most of their time in which its peers were denied the processor, since it was last well. */
        long peersStolenPercent;

        /** Whether this leader admitted it, and it has yet to report. */
        boolean starting;

        boolean onProbation;
        boolean hasRecord;

        /** Whether its last report shows a commit or a release that is stuck. */
        boolean stalled;

        /** Whether its worker has asked for another term since it was last heard. */
        boolean abandoned;

        /** Since when this leader has heard it, and so answered it, without a break as long as its timeout. */
        private long hearingSinceNanos;

        private long serial;
        private long reportSerial;
        /** When it would have been silent for too long, had it not said that it is busy. */
        private long reportDeadlineNanos = Long.MAX_VALUE;

        private long reportedVersion;
        private Optional<Report> report = Optional.empty();

        Presence(Term term) {
            this.term = term;
        }

        Optional<Report> report() {
            return report;
        }

        private void onHeard(long nowNanos) {
            if (report.isEmpty() || nowNanos - heardNanos >= timeoutNanos) {
                hearingSinceNanos = nowNanos;
            }
            heardNanos = nowNanos;
            disconnects = 0;
        }

        boolean isOverdue(long nowNanos) {
            return Math.min(deadlineNanos, reportDeadlineNanos) <= nowNanos;
        }

        /** For one that is alive. */
        boolean isResponsive(long nowNanos) {
            return report.isPresent() && !isOverdue(nowNanos);
        }

        /** Whether it has missed two heartbeats. */
        boolean isQuiet(long nowNanos) {
            return nowNanos - heardNanos >= timeoutNanos / 3;
        }
    }

    private final LeaderContext context;
    private final StandbyHeartbeats overheard;
    private final Reachability inputs;
    private final Map<Term, Presence> presences = new HashMap<>();

    /** Those of the members that it has not given up on, oldest first. */
    private final Map<Term, Presence> alive = new LinkedHashMap<>();

    private final Set<Term> beingReplaced = new HashSet<>();
    private final Set<Term> borrowed = new TreeSet<>();
    private final List<ReportWatch> watches = new ArrayList<>();
    private long givenUp;

    public HeartbeatTracker(LeaderContext context, StandbyHeartbeats overheard) {
        this.overheard = overheard;
        this.context = context;
        this.inputs = new Reachability(
                context.ports().loop(),
                context.settings().failureTimeout(),
                context.ports().log()::estimateExtent);
        context.state().members().forEach(member -> alive.put(member.term(), of(member.term())));
    }

    /** Must be called before the first heartbeat. */
    public ReportWatch watch(Predicate<Report> condition) {
        watches.add(new ReportWatch(condition));
        return watches.getLast();
    }

    public ReportWatch watchRanges(Predicate<RangeStatus> condition) {
        return watch(report -> {
            for (RangeStatus range : report.ranges()) {
                if (condition.test(range)) {
                    return true;
                }
            }
            return false;
        });
    }

    /** For a walk that looks only at the members' roles, the epochs, and who is alive. */
    public <T> Memo<T> whileRosterStands(Supplier<T> walk) {
        return new Memo<>(() -> context.state().rosterChanges() + givenUp, walk);
    }

    Collection<Presence> alive() {
        return alive.values();
    }

    Presence of(Term term) {
        return presences.computeIfAbsent(term, it -> {
            Presence presence = new Presence(term);
            presence.timeoutNanos = timeoutNanosFor(
                    context.state().findMember(term).map(Member::timeoutMillis).orElse(0L));
            presence.faultChangedNanos = context.nanos();
            presence.heardNanos = overheard
                    .lastHeard(term)
                    .map(StandbyHeartbeats.Heard::nanos)
                    .orElse(presence.faultChangedNanos);
            // It needs time to find this leader, or to start its term.
            presence.deadlineNanos = context.nanos() + 2 * presence.timeoutNanos;
            presence.neededVersion = context.state().version();
            return presence;
        });
    }

    /** Is called before the term is a member. */
    void onAdmitted(Term term, long timeoutMillis) {
        Presence presence = of(term);
        alive.put(term, presence);
        presence.untold = true;
        presence.starting = true;
        presence.timeoutNanos = timeoutNanosFor(timeoutMillis);
        presence.deadlineNanos = context.nanos() + 2 * presence.timeoutNanos;
    }

    private long timeoutNanosFor(long workersMillis) {
        return Math.max(
                context.failureTimeoutNanos(), Duration.ofMillis(workersMillis).toNanos());
    }

    /** Takes a heartbeat unless it is out of date. A report from before the logged recovery point would hide spans. */
    public boolean accept(Member member, Message.Heartbeat heartbeat) {
        Report report = heartbeat.report();
        Presence presence = of(member.term());
        if (!isHeeded(presence, heartbeat.serial())
                || report.recoveryPoint().commit() < member.recoveryPoint().commit()) {
            return false;
        }
        presence.reportSerial = heartbeat.serial();
        presence.reportedVersion = heartbeat.version();
        Optional<String> fault = faultIn(report);
        if (presence.fault.isPresent() != fault.isPresent()) {
            presence.faultChangedNanos = context.nanos();
        }
        presence.fault = fault;
        hear(presence, heartbeat.serial());
        presence.report = Optional.of(report);
        presence.stalled = isStalled(report);
        for (ReportWatch watch : watches) {
            watch.onReport(member.term(), report);
        }
        // What it says at first to a new leader, or to one that has stood still, is about the time before.
        presence.unanswered =
                heartbeat.unanswered() && context.nanos() - presence.hearingSinceNanos > presence.timeoutNanos;
        return true;
    }

    /** A pulse counts only if this leader has the report that it stands on. The worker, left unanswered, soon sends another. */
    public Optional<Report> acceptPulse(Member member, Message.Pulse pulse) {
        Presence presence = of(member.term());
        if (!isHeeded(presence, pulse.serial())
                || presence.report.isEmpty()
                || pulse.reportSerial() != presence.reportSerial) {
            return Optional.empty();
        }
        presence.unanswered = false;
        hear(presence, pulse.serial());
        return presence.report;
    }

    private boolean isHeeded(Presence presence, long serial) {
        if (presence.failed) {
            presence.ignoredUntilNanos = context.nanos() + presence.timeoutNanos;
        }
        return !presence.failed && serial > presence.serial;
    }

    private void hear(Presence presence, long serial) {
        presence.serial = serial;
        presence.deadlineNanos = context.nanos() + presence.timeoutNanos;
        presence.reportDeadlineNanos = Long.MAX_VALUE;
        presence.onHeard(context.nanos());
        presence.abandoned = false;
        presence.starting = false;
    }

    /** An input that this leader cannot reach either is no fault of the worker's. */
    private Optional<String> faultIn(Report report) {
        return report.fault()
                .or(() -> report.unreachedInputs().stream()
                        .filter(inputs::reaches)
                        .findFirst()
                        .map(input -> "it cannot reach the broker of " + input + ", which the controller can"));
    }

    /**
     * Puts off every reason to fence a term whose engine is busy: meanwhile it can neither report, nor take an assignment, nor hear
     * that a commit counts. Its last report gets no younger, so it may still become {@linkplain #isOverdue overdue}.
     */
    public void onBusy(Member member) {
        Presence presence = of(member.term());
        presence.reportDeadlineNanos = Math.min(presence.reportDeadlineNanos, presence.deadlineNanos);
        presence.deadlineNanos = Math.max(presence.deadlineNanos, context.nanos() + presence.timeoutNanos);
        presence.onHeard(context.nanos());
        presence.behindSinceNanos = Long.MAX_VALUE;
        presence.wellSinceNanos = Long.MAX_VALUE;
    }

    /** Stops listening to a term, and returns where to start closing it. */
    public RecoveryPoint giveUpOn(Member member) {
        Presence presence = of(member.term());
        presence.failed = true;
        alive.remove(member.term());
        givenUp++;
        presence.countsDisconnectsUntilNanos = Math.min(
                presence.countsDisconnectsUntilNanos,
                context.nanos() + context.settings().tickInterval().toNanos());
        return presence.report.map(Report::recoveryPoint).orElse(member.recoveryPoint());
    }

    /** Whether its address has refused a connection since it was last heard. Each lane may also have been closed once by chance. */
    public boolean isSeenGone(Term term) {
        return of(term).disconnects > Network.Lane.values().length;
    }

    /** What is at the address of a worker that has fallen quiet. */
    Network.Knock knockAt(Member member) {
        Presence presence = of(member.term());
        return overheard.knocks().at(member.address(), presence.heardNanos, presence.timeoutNanos);
    }

    public void forget(Term term) {
        presences.remove(term);
        alive.remove(term);
        beingReplaced.remove(term);
        borrowed.remove(term);
        watches.forEach(watch -> watch.forget(term));
    }

    public boolean isAlive(Term term) {
        return alive.containsKey(term);
    }

    /** Whether it is alive and may be given new epochs. A term of a former graph would begin them by a topology that is out of date. */
    public boolean canKeepRanges(Term term) {
        return isAlive(term) && !context.state().isOfFormerGraph(term);
    }

    /** Whether it has reported, and goes on doing so. */
    public boolean isResponsive(Term term) {
        Presence presence = alive.get(term);
        return presence != null && presence.isResponsive(context.nanos());
    }

    /**
     * Whether a member that is not responsive may run all the same. It may be busy, or have yet to find this leader. Or this leader has given
     * up on it, and it has not noticed.
     */
    public boolean mayStillRun(Term term) {
        return !isResponsive(term) && (!isSilent(term) || context.nanos() < of(term).ignoredUntilNanos);
    }

    /** Whether it has shown that it can commit, hears the leader, is not on probation, and has no trouble with its store, its disk or the way to an input. */
    public boolean isFit(Term term) {
        return isResponsive(term)
                && !of(term).unanswered
                && !of(term).onProbation
                && reportOf(term)
                        .filter(report -> report.counters().commits() > 0 && !isStalled(report))
                        .filter(report ->
                                of(term).fault.isEmpty() && !report.store().wrong())
                        .isPresent();
    }

    /** Whether its machine has been found slow, or has fallen silent alone, in the last two hours. */
    public boolean hasRecord(Term term) {
        return of(term).hasRecord;
    }

    /** Whether it is slow, and is to hand its ranges to a spare. It then becomes a spare itself, and does not exit. */
    public boolean isBeingReplaced(Term term) {
        return beingReplaced.contains(term);
    }

    public boolean isAnyBeingReplaced() {
        return !beingReplaced.isEmpty();
    }

    void setBeingReplaced(Term term, boolean replaced) {
        if (replaced) {
            beingReplaced.add(term);
        } else {
            beingReplaced.remove(term);
        }
    }

    /** The living workers that were spares until a failover needed their help. */
    public List<Term> borrowed() {
        return borrowed.stream().filter(this::isAlive).toList();
    }

    public void setBorrowed(Term term, boolean isBorrowed) {
        if (isBorrowed) {
            borrowed.add(term);
        } else {
            borrowed.remove(term);
        }
    }

    /** Whether it is to become a spare, and not to exit, once it has been released and holds nothing. */
    boolean staysAsASpare(Term term) {
        return beingReplaced.contains(term) || borrowed.contains(term);
    }

    /** Whether it is too soon to say if it can commit. */
    public boolean isUntried(Term term) {
        return reportOf(term)
                .filter(report -> report.counters().commits() > 0
                        || report.stalledMillis()
                                >= context.settings().failureTimeout().toMillis())
                .isEmpty();
    }

    /** Whether any worker that could be given ranges is fit. If none is, the trouble is not one worker's, and none is passed over. */
    public boolean isAnyFit() {
        return context.state().members().stream().anyMatch(this::canTakeRanges);
    }

    boolean canTakeRanges(Member member) {
        return isFit(member.term())
                && stanceOf(member.term()) != Readiness.STOPPING
                && !context.state().isDismissed(member)
                && !context.state().isOutdated(member);
    }

    boolean isStalled(Report report) {
        return report.stalledMillis() >= context.settings().failureTimeout().toMillis() && !report.throttled();
    }

    /** Whether its last report was made after it had heard of every decision that concerns it. */
    public boolean isUpToDate(Term term) {
        return of(term).reportedVersion >= of(term).neededVersion;
    }

    /** Whether it will have been silent for too long within this time, but has not yet. */
    public boolean isAboutToBeSilent(Term term, long withinNanos) {
        return !isSilent(term) && of(term).deadlineNanos <= context.nanos() + withinNanos;
    }

    /** Whether its next heartbeat should have come by now. */
    public boolean isOverdue(Term term) {
        return of(term).isOverdue(context.nanos());
    }

    /** Whether nothing has been heard from it for too long, not even that it is busy. */
    public boolean isSilent(Term term) {
        return of(term).deadlineNanos <= context.nanos();
    }

    public Optional<Report> reportOf(Term term) {
        return Optional.ofNullable(presences.get(term)).flatMap(Presence::report);
    }

    /** One that has not reported yet is taken to be staying. */
    public Readiness stanceOf(Term term) {
        return reportOf(term).map(Report::stance).orElse(Readiness.WARM);
    }

    /** Whether the store lacks so many of its changes that a new owner of its ranges would stand still until it had saved them. */
    public boolean hasStoreBacklog(Term term) {
        return reportOf(term).filter(HeartbeatTracker::showsStoreBacklog).isPresent();
    }

    public static boolean showsStoreBacklog(Report report) {
        return !report.problems().isEmpty()
                && report.problems().stream().anyMatch(problem -> problem.is(StoreProblem.STORE_BACKLOG));
    }

    public boolean hasWrongStore(Term term) {
        return reportOf(term).filter(report -> report.store().wrong()).isPresent();
    }

    public Optional<RangeStatus> statusOf(EpochState epochState) {
        for (RangeStatus status :
                reportOf(epochState.owner()).map(Report::ranges).orElse(List.of())) {
            if (status.epoch().equals(epochState.epoch())) {
                return Optional.of(status);
            }
        }
        return Optional.empty();
    }

    /** For estimates of load and size, which may also go by what this leader heard as a standby. */
    public Optional<RangeStatus> lastKnownStatusOf(EpochState epochState) {
        return reportOf(epochState.owner()).isPresent()
                ? statusOf(epochState)
                : overheard.lastHeard(epochState.owner()).stream()
                        .flatMap(heard -> heard.ranges().stream())
                        .filter(status -> status.epoch().equals(epochState.epoch()))
                        .findFirst();
    }

    public boolean hasLanded(EpochState epochState) {
        return epochState.adopted()
                && statusOf(epochState)
                        .filter(status -> status.phase() == RangeStatus.Phase.SETTLED)
                        .isPresent();
    }
}
