package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.Member;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.protocol.Checkup;
import dev.tidewater.engine.protocol.Demand;
import dev.tidewater.engine.protocol.JobStatus.Role;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Readiness;
import dev.tidewater.engine.protocol.Report;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.protocol.problem.WorkerProblem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the ranges from a worker whose machine is slow, and keeps it on {@link Probation}. The worker is fenced, since a drain would go
 * through the slow machine. Late events alone never lead to that: its checkups must show a cause which its peers do not share,
 * and the harm must exceed the {@link FailoverCost}, at the price that the {@link ReplacementBudget} asks. One that only
 * {@link SlowProcessors} finds still works, and so is left by an ordinary move. See journal/decisions/slow-workers.md.
 */
final class SlowWorkers {
    private static final Logger LOG = LoggerFactory.getLogger(SlowWorkers.class);

    /** One pause, however long, fails two checkups at most. */
    private static final int STRIKES_TO_ACT = 3;

    /** For what is not urgent: naming a cause, and passing over a spare. */
    private static final int STRIKES_THAT_LAST = 8;

    /** A move makes a sound machine look slow, and a failover would throw away what has been copied. */
    private static final int PRICE_IN_A_MOVE = 32;

    private static final int TIMES_THE_PEERS_WORST = 2;

    private static final long BETWEEN_LOOKS_NANOS = Duration.ofSeconds(1).toNanos();

    private static final Ailment FALLS_SILENT =
            new Ailment(Ailment.Part.NETWORK, "it keeps losing touch with the controller, though its process lives");

    private final LeaderContext context;
    private final ControlState state;
    private final HeartbeatTracker heartbeats;
    private final BooleanSupplier storeIsSound;
    private final BiConsumer<Member, String> fence;
    private final SlowBrokers brokers;
    private final PeerComparison comparison;
    private final SlowProcessors processors = new SlowProcessors();
    private final Probation probation;
    private final LoneSilences silences;
    private final ReplacementBudget budget;

    /** Each is gathered at most once a tick. */
    private @Nullable Peers activePeers;

    private @Nullable Peers allPeers;

    private long nextLookNanos = Long.MIN_VALUE;

    /** @param storeIsSound whether the store could give a new owner all its state */
    SlowWorkers(
            LeaderContext context,
            HeartbeatTracker heartbeats,
            BooleanSupplier storeIsSound,
            BiConsumer<Member, String> fence) {
        this.context = context;
        this.state = context.state();
        this.heartbeats = heartbeats;
        this.storeIsSound = storeIsSound;
        this.fence = fence;
        this.brokers = new SlowBrokers(context, this::checkups);
        this.comparison = new PeerComparison(brokers);
        this.probation = new Probation(context.failureTimeoutNanos());
        this.silences = new LoneSilences(context.failureTimeoutNanos());
        this.budget = new ReplacementBudget(2 * context.failureTimeoutNanos());
    }

    void start() {
        brokers.start();
    }

    void tick(long nowNanos) {
        activePeers = null;
        allPeers = null;
        budget.tick(this::isWell, nowNanos);
        if (nowNanos >= nextLookNanos) {
            nextLookNanos = nowNanos + BETWEEN_LOOKS_NANOS;
            // With nobody late there is nobody to compare.
            boolean isAnyLate = checkups().stream().anyMatch(checkup -> checkup.waitMillis() >= lateMillis());
            processors.look(
                    state.members().stream()
                            .filter(_ -> isAnyLate)
                            .flatMap(member -> workOf(member).stream())
                            .toList(),
                    lateMillis());
        }
    }

    void onHeartbeat(Member member, Report report, Optional<Checkup> fresh) {
        fresh.ifPresent(checkup -> onCheckup(member, report, checkup));
        HeartbeatTracker.Presence presence = heartbeats.of(member.term());
        if (heartbeats.isBeingReplaced(member.term())) {
            followReplacement(member);
        } else if (member.role() == Role.ACTIVE && heartbeats.isAlive(member.term())) {
            processors.ailmentOf(member.term()).ifPresent(ailment -> replaceIfItWouldGain(member, ailment));
        }
        presence.onProbation = probation.of(member.id()).isPresent();
        presence.hasRecord = probation.hasRecord(member.id(), context.nanos());
    }

    /** @param outOfTouch how many workers, with this one, are silent or deaf and not yet fenced */
    void onFenceForSilence(Member member, long outOfTouch) {
        silences.onFence(member.id(), costOf(member), mostTakenOut() - Math.max(1, outOfTouch), context.nanos());
    }

    void onJoin(Message.Join join) {
        silences.onJoin(join)
                .ifPresent(cost ->
                        probation.beginIfRelapse(join.info().id(), FALLS_SILENT, cost, hasRoom(), context.nanos()));
    }

    List<Problem> problems() {
        List<Problem> problems = new ArrayList<>(brokers.problems(this::isWorthNaming));
        for (Member member : state.members()) {
            String id = member.id();
            Optional<Ailment> served = probation.of(id).filter(_ -> member.role() == Role.SPARE);
            if (served.isPresent()) {
                problems.add(WorkerProblem.WORKER_ON_PROBATION.of(
                        id,
                        id + " is given no ranges until it has been well for a while. It was found slow: "
                                + served.get().words()));
            } else if (member.role() == Role.ACTIVE) {
                checkupOf(member)
                        .filter(this::isWorthNaming)
                        .flatMap(checkup -> heartbeats.of(member.term()).strikes == STRIKES_THAT_LAST
                                ? ailmentOf(member, checkup, Peers.Usual.OF_NOBODY)
                                : processors.ailmentOf(member.term()))
                        .ifPresent(ailment -> problems.add(WorkerProblem.WORKER_SLOW.of(
                                id, id + " is slow, since " + ailment.words() + "; mend or replace its machine")));
            }
        }
        return problems;
    }

    private void onCheckup(Member member, Report report, Checkup checkup) {
        HeartbeatTracker.Presence presence = heartbeats.of(member.term());
        boolean fails =
                checkup.findsAnythingSlow() && !report.throttled() && PeerComparison.fails(checkup, isMoving(member));
        presence.checkup = Optional.of(checkup).filter(_ -> !report.throttled());
        presence.strikes = Math.clamp(presence.strikes + (fails ? 1L : -1L), 0, STRIKES_THAT_LAST);
        if (fails) {
            presence.harm += harmIn(member, checkup);
        } else if (presence.strikes == 0) {
            presence.harm = 0;
        }
        if (checkup.stolenPercent() >= Checkup.SLOW_STOLEN_PERCENT / TIMES_THE_PEERS_WORST) {
            presence.peersStolenPercent =
                    Math.max(presence.peersStolenPercent, peersOf(member).stolenPercent());
        } else if (checkup.waitMillis() < lateMillis() && presence.strikes == 0) {
            presence.peersStolenPercent = 0;
        }
        if (checkup.slowBrokers().isEmpty()) {
            presence.linksWellNanos = context.nanos();
        } else if (presence.strikes > 1 && !presence.onProbation) {
            brokers.onComplaint(member, checkup, presence.linksWellNanos);
        }
        // Asked from the first strike on, since the answer takes a request to the store.
        boolean canFailOver = fails
                && storeIsSound.getAsBoolean()
                && !report.outputRefused()
                && !heartbeats.hasStoreBacklog(member.term());
        Optional<Ailment> ailment = fails && presence.strikes >= STRIKES_TO_ACT && (presence.onProbation || hasRoom())
                ? ailmentOf(member, checkup, peersOf(member))
                : Optional.empty();
        probation.onCheckup(member.id(), ailment.isEmpty(), context.nanos());
        if (ailment.isEmpty()) {
            return;
        }
        if (presence.onProbation) {
            budget.onStillSlow(member.id(), context.nanos());
        } else if (member.role() == Role.SPARE
                && presence.strikes == STRIKES_THAT_LAST
                && report.stance() == Readiness.WARM) {
            LOG.warn(
                    "{} is given no ranges, since {}: {}",
                    member.id(),
                    ailment.get().words(),
                    checkup);
            probation.begin(member.id(), ailment.get(), costOf(member), context.nanos());
        } else if (member.role() == Role.ACTIVE && canFailOver && wouldGain(member, checkup, ailment.get())) {
            leave(member, checkup, ailment.get());
        }
    }

    private Optional<Ailment> ailmentOf(Member member, Checkup checkup, Peers.Usual peers) {
        return comparison.ailmentOf(checkup, isMoving(member), heartbeats.of(member.term()).linksWellNanos, peers);
    }

    private boolean hasRoom() {
        return Stream.concat(probation.serving(context.nanos()), budget.open())
                        .distinct()
                        .count()
                < mostTakenOut();
    }

    private long mostTakenOut() {
        long percent = context.settings().slowWorkersPercent();
        return percent == 0 ? 0 : Math.max(1, state.members().size() * percent / 100);
    }

    private boolean wouldGain(Member member, Checkup checkup, Ailment ailment) {
        return checkup.waitMillis() >= lateMillis()
                && heartbeats.of(member.term()).harm >= budget.price() * (isMoving(member) ? PRICE_IN_A_MOVE : 1)
                && hasRelief(
                        member,
                        checkup.waitMillis()
                                > context.settings().latencyObjective().toMillis())
                && isItsOwnTrouble(member, ailment)
                && !isLastToCatchUp(member, checkup, ailment);
    }

    /** Where all have crowded cores, any worker is denied the processor for as long as it has a backlog. */
    private boolean isLastToCatchUp(Member member, Checkup checkup, Ailment ailment) {
        return ailment.part() == Ailment.Part.PROCESSOR
                && checkup.stolenPercent() < TIMES_THE_PEERS_WORST * heartbeats.of(member.term()).peersStolenPercent;
    }

    private boolean isItsOwnTrouble(Member member, Ailment ailment) {
        return peersOf(member).waitMillis() < lateMillis()
                && !budget.cameWithItsRanges(member.id(), rangesOf(member), ailment.part());
    }

    private double harmIn(Member member, Checkup checkup) {
        return costOf(member)
                .harmOf(
                        TimeUnit.MILLISECONDS.toNanos(checkup.waitMillis() - lateMillis()),
                        context.settings().heartbeatInterval().toNanos());
    }

    private FailoverCost costOf(Member member) {
        return FailoverCost.of(heartbeats.reportOf(member.term()), context.settings());
    }

    private long lateMillis() {
        return context.settings().failureTimeout().toMillis() / 4
                + context.settings().commitInterval().toMillis();
    }

    private boolean isWell(Range range) {
        return state.overlapping(range)
                .filter(EpochState::isCurrent)
                .allMatch(epoch -> heartbeats.hasLanded(epoch)
                        && state.findMember(epoch.owner())
                                .flatMap(this::checkupOf)
                                .filter(checkup -> checkup.waitMillis() < lateMillis())
                                .isPresent());
    }

    /** Workers that have their own load take on more only once the objective is missed. */
    private boolean hasRelief(Member slow, boolean isDire) {
        return state.members().stream()
                .filter(other -> other.role() == Role.SPARE || (isDire && other.role() == Role.ACTIVE))
                .filter(other -> !other.term().equals(slow.term()))
                .anyMatch(other ->
                        heartbeats.canTakeRanges(other) && heartbeats.of(other.term()).strikes < STRIKES_TO_ACT);
    }

    private void leave(Member member, Checkup checkup, Ailment ailment) {
        LOG.warn("{} is slower than its peers: {}", member.id(), checkup);
        context.ports().witness().saw(CoverageMark.SLOW_WORKER_FENCED);
        takeOut(member, ailment);
        fence.accept(member, "its events are late, and " + ailment.words());
    }

    private void replaceIfItWouldGain(Member member, Ailment ailment) {
        if (hasRoom()
                && hasRelief(member, false)
                && isItsOwnTrouble(member, ailment)
                && storeIsSound.getAsBoolean()
                && !heartbeats.hasStoreBacklog(member.term())) {
            LOG.warn(
                    "{} is slower than its peers, and hands its ranges to a spare, since {}",
                    member.id(),
                    ailment.words());
            takeOut(member, ailment);
            heartbeats.setBeingReplaced(member.term(), true);
        }
    }

    private void followReplacement(Member member) {
        if (state.isDismissed(member)) {
            fence.accept(member, "it is slow, and its ranges have moved");
        } else if (member.role() == Role.ACTIVE && !hasRelief(member, false)) {
            heartbeats.setBeingReplaced(member.term(), false);
            probation.end(member.id());
        }
    }

    private void takeOut(Member member, Ailment ailment) {
        budget.add(member.id(), rangesOf(member), ailment.part(), context.nanos());
        probation.begin(member.id(), ailment, costOf(member), context.nanos());
    }

    /** A cause is named well before the objective is missed, but not while nobody would notice it. */
    private boolean isWorthNaming(Checkup checkup) {
        return checkup.waitMillis() > context.settings().latencyObjective().toMillis() / 5;
    }

    private boolean isMoving(Member member) {
        return state.epochStatesOf(member.term()).anyMatch(epoch -> !epoch.isCurrent() || !heartbeats.hasLanded(epoch));
    }

    /** While state arrives, calls cost more than they will. Behind an output that refuses results, any machine is late. */
    private Optional<SlowProcessors.Worker> workOf(Member member) {
        List<EpochState> epochs =
                state.epochStatesOf(member.term()).filter(EpochState::isCurrent).toList();
        if (epochs.isEmpty()
                || state.isOfFormerGraph(member.term())
                || !epochs.stream().allMatch(heartbeats::hasLanded)
                || heartbeats
                        .reportOf(member.term())
                        .filter(Report::outputRefused)
                        .isPresent()) {
            return Optional.empty();
        }
        List<SlowProcessors.Share> shares = new ArrayList<>();
        for (Demand demand :
                heartbeats.reportOf(member.term()).map(Report::demands).orElse(List.of())) {
            state.findEpochState(demand.epoch())
                    .map(epoch -> epoch.range().partition())
                    .ifPresent(id -> shares.add(
                            new SlowProcessors.Share(state.layout().ids().stageOf(id), id, demand)));
        }
        return checkupOf(member).map(checkup -> new SlowProcessors.Worker(member.term(), checkup, shares));
    }

    private List<Range> rangesOf(Member member) {
        return state.epochStatesOf(member.term())
                .filter(EpochState::isCurrent)
                .map(EpochState::range)
                .toList();
    }

    /** Spares ask little of their machines, so they are the measure only where nobody else works. */
    private Peers.Usual peersOf(Member member) {
        if (activePeers == null) {
            activePeers = new Peers(checkupsOf(other -> other.role() == Role.ACTIVE));
        }
        if (activePeers.hasAnyBesides(member.term())) {
            return activePeers.besides(member.term());
        }
        if (allPeers == null) {
            allPeers = new Peers(checkupsOf(_ -> true));
        }
        return allPeers.besides(member.term());
    }

    private Map<Term, Checkup> checkupsOf(Predicate<Member> condition) {
        Map<Term, Checkup> checkups = new LinkedHashMap<>();
        for (Member member : state.members()) {
            if (condition.test(member)) {
                checkupOf(member).ifPresent(checkup -> checkups.put(member.term(), checkup));
            }
        }
        return checkups;
    }

    private List<Checkup> checkups() {
        long now = context.nanos();
        List<Checkup> checkups = new ArrayList<>();
        for (HeartbeatTracker.Presence presence : heartbeats.alive()) {
            if (presence.isResponsive(now)) {
                presence.checkup.ifPresent(checkups::add);
            }
        }
        return checkups;
    }

    private Optional<Checkup> checkupOf(Member member) {
        return heartbeats.isResponsive(member.term()) ? heartbeats.of(member.term()).checkup : Optional.empty();
    }
}
