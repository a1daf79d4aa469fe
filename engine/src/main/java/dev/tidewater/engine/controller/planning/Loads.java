package dev.tidewater.engine.controller.planning;

import dev.tidewater.engine.controller.autoscale.Overloads;
import dev.tidewater.engine.controller.autoscale.WorkloadMeter;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.controller.placement.HotKeyRanges;
import dev.tidewater.engine.keyspace.KeyGroups;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.Demand;
import dev.tidewater.engine.protocol.Report;
import dev.tidewater.engine.protocol.Wait;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads the workers' reports once a second, for where the load is and who cannot keep up with it. A new leader starts afresh. */
final class Loads {
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    /** The planner takes a few thousand calls a second for an idle worker, so dearer calls than this count as several. */
    private static final double DEAREST_UNIT_NANOS = 100_000;

    private final LeaderContext context;
    private final HeartbeatTracker heartbeats;
    private final LoadHistory history;
    private final LoadHistory arrivals;
    private final Overloads overloads = new Overloads();
    private Map<Range, Term> keysInTheWay = Map.of();
    private long usualNanos;

    Loads(LeaderContext context, HeartbeatTracker heartbeats) {
        this.context = context;
        this.heartbeats = heartbeats;
        this.history = new LoadHistory(context.nanos());
        this.arrivals = new LoadHistory(context.nanos());
    }

    void start() {
        context.ports().loop().schedule(INTERVAL, this::start);
        List<EpochState> current = context.state().epochStates().stream()
                .filter(EpochState::isCurrent)
                .toList();
        // A range that is moving, blocked or held back would be no better off on another worker.
        overloads.observe(context.nanos(), demandsByOwner(current.stream().filter(this::lacksOnlyTime)));
        overloads.observeMoves(context.nanos(), moving().map(EpochState::owner).toList());
        Map<Term, List<Demand>> demands = demandsByOwner(current.stream());
        CallCosts costs = new CallCosts(demands.values());
        usualNanos = costs.usualNanos();
        Map<Term, Double> doubts = new HashMap<>();
        demands.forEach((owner, own) ->
                doubts.put(owner, CallCosts.doubtOf(own, overloads.workers().contains(owner))));
        Map<Range, Optional<RangeLoad>> measured = new LinkedHashMap<>();
        Map<Range, Optional<RangeLoad>> arriving = new LinkedHashMap<>();
        for (EpochState epochState : current) {
            // While its state arrives, its calls cost more than they will.
            double doubt = heartbeats.hasLanded(epochState)
                    ? doubts.getOrDefault(epochState.owner(), 0.0)
                    : Double.POSITIVE_INFINITY;
            Range range = epochState.range();
            Optional<Demand> demand = demandOf(epochState);
            measured.put(range, demand.map(it -> costs.loadOf(range.slice(), it, doubt)));
            arriving.put(range, demand.map(it -> costs.arrivingLoadOf(range.slice(), it, doubt)));
        }
        arrivals.record(context.nanos(), arriving, false);
        keysInTheWay = findKeysInTheWay(current, demands.size());
        history.record(context.nanos(), measured, isSettled() || !isOverloaded());
    }

    LoadHistory history() {
        return history;
    }

    /** See {@link CallCosts#arrivingLoadOf}. */
    Optional<RangeLoad> arriving(Range range) {
        return arrivals.recent(range);
    }

    Overloads overloads() {
        return overloads;
    }

    /** Whether no state is on its way. */
    boolean isSettled() {
        return moving().findAny().isEmpty();
    }

    /** Whether over half of these workers neither send nor receive state. A large fleet is nearly always replacing some machine. */
    boolean areMostSettled(List<Term> workers) {
        Set<Term> moving = moving().map(EpochState::owner).collect(Collectors.toSet());
        return 2 * workers.stream().filter(moving::contains).count() < workers.size();
    }

    private Stream<EpochState> moving() {
        return context.state().epochStates().stream()
                .filter(epochState -> !epochState.isCurrent() || !heartbeats.hasLanded(epochState));
    }

    boolean isOverloaded() {
        return !overloads.workers().isEmpty();
    }

    /** What to multiply loads by for the planner. */
    double scale() {
        return isOverloaded() || !keysInTheWay.isEmpty() ? Math.max(1, usualNanos / DEAREST_UNIT_NANOS) : 1;
    }

    /** The load that arrives for each worker. */
    Map<Term, Long> of(List<Term> workers) {
        Map<Term, Long> loads = new TreeMap<>();
        workers.forEach(worker -> loads.put(
                worker,
                Math.round(
                        scale() * rangesOf(worker).mapToDouble(RangeLoad::total).sum())));
        return loads;
    }

    /** The very hot keys that share a range which is behind, each as the range that it should have, and with its worker. */
    Map<Range, Term> keysInTheWay() {
        return keysInTheWay;
    }

    private Map<Range, Term> findKeysInTheWay(List<EpochState> current, int workers) {
        Map<Range, Term> keys = new TreeMap<>();
        List<EpochState> behind = current.stream()
                .filter(epochState ->
                        demandOf(epochState).filter(Loads::isAReadingBehind).isPresent() && lacksOnlyTime(epochState))
                .toList();
        if (behind.isEmpty()) {
            return keys;
        }
        double total = current.stream()
                .flatMap(it -> arriving(it.range()).stream())
                .mapToDouble(RangeLoad::total)
                .sum();
        for (EpochState epochState : behind) {
            int partition = epochState.range().partition();
            arriving(epochState.range())
                    .ifPresent(load -> load.hotKeys().forEach((hash, calls) -> {
                        if (HotKeyRanges.isVeryHot(calls, total, workers)) {
                            keys.put(new Range(partition, narrowestAround(partition, hash)), epochState.owner());
                        }
                    }));
        }
        return keys;
    }

    /** Whether more calls wait than it makes between two readings. */
    private static boolean isAReadingBehind(Demand demand) {
        return 60 * demand.backlog() > INTERVAL.toSeconds() * demand.allCallsPerMinute();
    }

    /** Whether it is the range of one key, which has caught up and is hot no more. */
    boolean hasCooled(EpochState epochState) {
        return epochState.range().slice().width() == 1
                && heartbeats.hasLanded(epochState)
                && demandOf(epochState)
                        .filter(demand -> demand.hotKeys().isEmpty() && demand.backlog() == 0)
                        .isPresent()
                && heartbeats
                        .statusOf(epochState)
                        .filter(status -> status.problem().isEmpty() && !status.isStalled())
                        .isPresent();
    }

    /** The narrowest range that a key can have. */
    Slice narrowestAround(int partition, int hash) {
        if (staysWhole(partition)) {
            return Slice.ALL;
        }
        return context.state().layout().keepsKeyGroupsWhole(context.job(), partition)
                ? KeyGroups.sliceOf(hash)
                : new Slice(hash, hash + 1);
    }

    boolean staysWhole(int partition) {
        return context.state().layout().staysWhole(context.job(), partition);
    }

    /** Empty until its owner has reported it. */
    Optional<WorkloadMeter.Reading> readingOf(EpochState epochState) {
        Range range = epochState.range();
        int stage = context.state().layout().stageOf(range.partition());
        return heartbeats
                .statusOf(epochState)
                .map(status -> new WorkloadMeter.Reading(
                        stage, epochState.owner(), status, demandOf(epochState), isNarrowest(range)));
    }

    private boolean isNarrowest(Range range) {
        return range.slice()
                .equals(narrowestAround(range.partition(), range.slice().from()));
    }

    private Stream<RangeLoad> rangesOf(Term worker) {
        return context.state()
                .epochStatesOf(worker)
                .filter(EpochState::isCurrent)
                .flatMap(epochState -> arriving(epochState.range()).stream());
    }

    private boolean lacksOnlyTime(EpochState epochState) {
        return heartbeats.hasLanded(epochState)
                && !isNarrowest(epochState.range())
                && heartbeats
                        .statusOf(epochState)
                        .filter(status ->
                                status.problem().isEmpty() && !status.waitsFor().equals(Optional.of(Wait.TABLE)))
                        .isPresent();
    }

    private Map<Term, List<Demand>> demandsByOwner(Stream<EpochState> epochStates) {
        Map<Term, List<Demand>> demands = new TreeMap<>();
        epochStates.forEach(epochState -> demandOf(epochState)
                .ifPresent(demand -> demands.computeIfAbsent(epochState.owner(), _ -> new ArrayList<>())
                        .add(demand)));
        return demands;
    }

    private Optional<Demand> demandOf(EpochState epochState) {
        for (Demand demand :
                heartbeats.reportOf(epochState.owner()).map(Report::demands).orElse(List.of())) {
            if (demand.epoch().equals(epochState.epoch())) {
                return Optional.of(demand);
            }
        }
        return Optional.empty();
    }
}
