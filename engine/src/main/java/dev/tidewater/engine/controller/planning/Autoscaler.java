package dev.tidewater.engine.controller.planning;

import dev.tidewater.engine.controller.autoscale.HotSpots;
import dev.tidewater.engine.controller.autoscale.LoadPolicy;
import dev.tidewater.engine.controller.autoscale.Overloads;
import dev.tidewater.engine.controller.autoscale.Scaling;
import dev.tidewater.engine.controller.autoscale.Schedule;
import dev.tidewater.engine.controller.autoscale.Workload;
import dev.tidewater.engine.controller.autoscale.WorkloadMeter;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.controller.placement.Placement;
import dev.tidewater.engine.controller.planning.SizeHistory.Cause;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.JobStatus.Role;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Readiness;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Feeds the scaling policies with what workers report, and turns their advice into plans. */
final class Autoscaler {
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    /** If more of the workers than this cannot commit, the trouble is not one partition's. */
    private static final double SHARE_OF_A_BROKER = 0.1;

    private final LeaderContext context;
    private final ControlState state;
    private final HeartbeatTracker heartbeats;
    private final Plans plans;
    private final Loads loads;
    private final Candidates candidates;
    private final Scaling scaling;
    private final WorkloadMeter workload;
    private final Optional<LoadPolicy> load;
    private final HotSpots hotSpots;

    Autoscaler(LeaderContext context, HeartbeatTracker heartbeats, Plans plans, Loads loads, Scaling scaling) {
        this.loads = loads;
        this.context = context;
        this.state = context.state();
        this.heartbeats = heartbeats;
        this.plans = plans;
        this.candidates = plans.candidates();
        this.scaling = scaling;
        this.workload = new WorkloadMeter(scaling.window());
        this.load = scaling.load()
                .map(limits -> new LoadPolicy(
                        limits, scaling.window(), context.ports().log().reconnectTime()));
        this.hotSpots = new HotSpots(scaling.window());
    }

    void start() {
        if (scaling.schedule().isPresent() || load.isPresent() || scaling.spreadHotRanges()) {
            tick();
        }
    }

    JobStatus.Capacity capacity() {
        long now = plans.sizes().nowMillis();
        // A machine that is switched off before its state has landed costs the job a failover.
        long busy = state.members().stream()
                .filter(member -> member.role() != Role.SPARE && !state.isDismissed(member))
                .filter(member ->
                        heartbeats.isAlive(member.term()) && heartbeats.stanceOf(member.term()) != Readiness.STOPPING)
                .count();
        // An entry that is due may have to wait for its plan, and its machines must not go meanwhile.
        int soon = scaling.schedule()
                .map(schedule -> Math.max(
                        schedule.soonNeeded(now), plans.sizes().dueBy(schedule).orElse(0)))
                .orElse(0);
        return new JobStatus.Capacity(
                scaling.describe(),
                Math.max((int) busy, Math.max(candidates.wanted(), soon)),
                scaling.schedule()
                        .map(schedule -> schedule.next(now))
                        .map(next -> new JobStatus.Scheduled(next.atMillis(), next.workers())));
    }

    private void tick() {
        context.ports().loop().schedule(INTERVAL, this::tick);
        plans.sizes().compareClocks();
        load.ifPresent(this::observe);
        if (state.stop().filter(stop -> stop.stages() > 0).isPresent()) {
            // Its input goes on arriving, but it will process none of it.
            return;
        }
        // A new leader would take those that it has not heard yet for missing.
        if (!candidates.hasHeardFromAll() || wouldMovesStall() || followSchedule()) {
            return;
        }
        // More workers would not help a sick broker.
        if (areMost(this::waitsForKafka) || followLoad()) {
            return;
        }
        // A plan would take a worker that cannot commit for an idle one, and give it more.
        if (candidates.active().stream().anyMatch(this::cannotCommit)) {
            return;
        }
        if (scaling.spreadHotRanges()) {
            spreadIfDue();
        }
    }

    private void spreadIfDue() {
        Map<Term, Long> rates = loads.of(candidates.active());
        rates.keySet().removeIf(this::waitsForKafka);
        Overloads overloads = loads.overloads();
        rates.keySet().removeIf(overloads::showsAMove);
        boolean areMostSettled = loads.areMostSettled(candidates.active());
        if (cutOutHotKeys()) {
            return;
        }
        Map<Term, Duration> due = overloads.takeDueRescues(context.nanos(), areMostSettled, rates);
        if (!due.isEmpty()) {
            if (!relieve(due, plans::movesAnything)) {
                overloads.postponeRescue(context.nanos(), due.keySet());
            }
        } else if (areMostSettled && overloads.isThereRoom(rates) && hotSpots.isDue(context.nanos(), rates)) {
            if (!relieve(hotSpots.evidence(), plans::movesAnything)) {
                hotSpots.postpone(context.nanos());
            }
        }
    }

    /** This needs no evidence and no pause, since a cut moves no bytes, and a key that has its own range is not cut out again. */
    private boolean cutOutHotKeys() {
        Map<Range, Term> keys = loads.keysInTheWay();
        Map<Term, Duration> evidence = new TreeMap<>();
        keys.values().forEach(worker -> evidence.put(worker, Duration.ZERO));
        return !keys.isEmpty()
                && relieve(
                        evidence,
                        change -> change.layout().stream().map(Placement::range).anyMatch(keys::containsKey));
    }

    /** Returns whether a plan is on its way. */
    private boolean relieve(Map<Term, Duration> evidence, Predicate<Proposal.Change> helps) {
        return plans.enactWhenIntroduced(() -> Optional.of(candidates.staying())
                .filter(workers ->
                        !workers.isEmpty() && workers.equals(candidates.active()) && !candidates.hasOrphans())
                .map(workers -> plans.proposer()
                        .relieve(loads.overloads().room().match(context.nanos(), evidence, ableToTake(workers))))
                .filter(helps));
    }

    private Set<Term> ableToTake(List<Term> workers) {
        return workers.stream()
                .filter(worker -> !loads.overloads().showsAMove(worker))
                .filter(worker -> !loads.overloads().withBacklog().contains(worker) && !waitsForKafka(worker))
                .collect(Collectors.toSet());
    }

    private void observe(LoadPolicy policy) {
        List<EpochState> current =
                state.epochStates().stream().filter(EpochState::isCurrent).toList();
        List<WorkloadMeter.Reading> readings = current.stream()
                .flatMap(epochState -> loads.readingOf(epochState).stream())
                .toList();
        Workload.Condition known = Workload.Condition.KEEPING_UP;
        if (candidates.active().stream().anyMatch(this::waitsForKafka)) {
            known = Workload.Condition.BLIND;
        } else if (readings.size() < current.size() || !loads.isSettled() || candidates.hasOrphans()) {
            known = Workload.Condition.MOVING;
        }
        policy.observe(
                context.nanos(),
                workload.measure(context.nanos(), readings, JobTopology.sendersByStage(context.job()), known));
    }

    private boolean followSchedule() {
        Optional<Integer> due = scaling.schedule()
                .flatMap(plans.sizes()::dueBy)
                .filter(workers -> load.isPresent() ? workers > candidates.wanted() : workers != candidates.wanted());
        due.ifPresent(workers -> resize("schedule", Cause.SCHEDULE, workers));
        return due.isPresent();
    }

    private boolean followLoad() {
        int floor = scheduled().map(Schedule.Change::workers).orElse(0);
        int advice = load.map(policy -> policy.advise(
                        context.nanos(),
                        candidates.wanted(),
                        candidates.active().size(),
                        floor))
                .orElse(candidates.wanted());
        if (advice == candidates.wanted() || (advice < candidates.wanted() && !loads.isSettled())) {
            return false;
        }
        resize("load", Cause.OTHER, advice);
        return true;
    }

    /** Spares that are still cold are left for later. A shrink releases first those that cannot commit, rather than give them more. */
    private void resize(String policy, Cause cause, int wanted) {
        if (wanted > candidates.wanted() && isABrokerSick()) {
            return;
        }
        long sizedMillis = state.plan().sizedMillis();
        plans.enactWhenIntroduced(cause, () -> {
            List<Term> workers = Stream.of(
                            candidates.staying(),
                            candidates.undrained(candidates.idle(Role.LEAVING, Readiness.WARM)),
                            candidates.idle(Role.SPARE, Readiness.WARM))
                    .flatMap(terms -> candidates.byId(terms).stream().sorted(Comparator.comparing(this::cannotCommit)))
                    .limit(wanted)
                    .toList();
            boolean overruled = state.plan().sizedMillis() != sizedMillis;
            return overruled || (workers.isEmpty() && !candidates.active().isEmpty())
                    ? Optional.empty()
                    : Optional.of(plans.proposer().resize(policy + ": rescale to " + wanted, wanted, workers));
        });
    }

    private Optional<Schedule.Change> scheduled() {
        return scaling.schedule().map(schedule -> schedule.latest(plans.sizes().nowMillis()));
    }

    private boolean wouldMovesStall() {
        return areMost(this::cannotCommit) || candidates.hasStoreBacklog();
    }

    /** As large a share of the spares then have their journals on it. They commit nothing, so they do not know, and their ranges would stop. */
    private boolean isABrokerSick() {
        List<Term> active = candidates.active();
        return active.stream().filter(this::cannotCommit).count() > SHARE_OF_A_BROKER * active.size();
    }

    private boolean areMost(Predicate<Term> stuck) {
        List<Term> active = candidates.active();
        return 2 * active.stream().filter(stuck).count() > active.size();
    }

    private boolean cannotCommit(Term term) {
        long limitMillis = context.settings().failureTimeout().toMillis() / 2;
        return heartbeats
                .reportOf(term)
                .filter(report -> report.stalledMillis() > limitMillis
                        && report.stuckOutputs().isEmpty())
                .isPresent();
    }

    private boolean waitsForKafka(Term term) {
        return cannotCommit(term)
                || heartbeats
                        .reportOf(term)
                        .filter(report -> !report.stuckOutputs().isEmpty())
                        .isPresent();
    }
}
