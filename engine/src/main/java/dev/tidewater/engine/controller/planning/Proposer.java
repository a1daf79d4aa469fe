package dev.tidewater.engine.controller.planning;

import dev.tidewater.api.Job;
import dev.tidewater.engine.controller.autoscale.Room;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.Member;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.controller.placement.DiskRoom;
import dev.tidewater.engine.controller.placement.EqualShares;
import dev.tidewater.engine.controller.placement.Families;
import dev.tidewater.engine.controller.placement.Holding;
import dev.tidewater.engine.controller.placement.HotKeyRanges;
import dev.tidewater.engine.controller.placement.Interleaving;
import dev.tidewater.engine.controller.placement.KeyGroupAlignment;
import dev.tidewater.engine.controller.placement.NeededMoves;
import dev.tidewater.engine.controller.placement.Placement;
import dev.tidewater.engine.controller.placement.Planner;
import dev.tidewater.engine.controller.placement.Relief;
import dev.tidewater.engine.controller.placement.StageBalancer;
import dev.tidewater.engine.controller.placement.WholePartitions;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.KeyGroups;
import dev.tidewater.engine.keyspace.PartitionHistory;
import dev.tidewater.engine.keyspace.PartitionIds;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus.Role;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.problem.Problem;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Works out what each command would do, and changes nothing. */
final class Proposer {
    static final String FAILOVER = "failover";
    static final String MERGE = "merge";
    private static final double MIN_SHARE_AT_HOME = 0.5;

    /** Keys pass through each planned epoch in turn, and every grant lists all the earlier ones, so a long queue is very dear to work off. */
    private static final int MAX_WAITING_EPOCHS = 32;

    /** Other orders must not use up the queue, since a machine that is to be switched off cannot wait. */
    private static final int ROOM_FOR_DRAINS = 8;

    private final ControlState state;
    private final HeartbeatTracker heartbeats;
    private final Candidates candidates;
    private final Holdings holdings;
    private final MoveBudget budget;
    private final boolean useAllWorkers;
    private final Job job;
    private @Nullable Forecast forecast;

    /** A layout that new owners have prepared for. Planned again a moment later, it could come out quite differently. */
    private record Forecast(long afterPlan, List<Term> workers, List<Placement> layout) {}

    Proposer(
            ControlState state,
            HeartbeatTracker heartbeats,
            Candidates candidates,
            Holdings holdings,
            MoveBudget budget,
            boolean useAllWorkers,
            Job job) {
        this.job = job;
        this.useAllWorkers = useAllWorkers;
        this.state = state;
        this.heartbeats = heartbeats;
        this.candidates = candidates;
        this.holdings = holdings;
        this.budget = budget;
    }

    Proposal of(Command command) {
        return switch (command) {
            case Command _
            when mostWaitingEpochs() >= MAX_WAITING_EPOCHS + (command instanceof Command.Drain ? ROOM_FOR_DRAINS : 0) ->
                new Proposal.Impossible(mostWaitingEpochs() + " earlier moves of the same keys are waiting for one"
                        + " worker to hand them over; see the status, and try again when they have begun");
            case Command.Rescale(int workers) -> rescale(workers);
            case Command.Drain(String worker) when findAlive(worker).isEmpty() -> nothingToDrain(worker);
            case Command _
            when candidates.active().isEmpty() || candidates.hasOrphans() ->
                new Proposal.Impossible("some ranges have no owner just now; try again when the job is running");
            case Command.Drain(String worker) -> drain(worker);
            case Command.Split _, Command.Rebalance _
            when candidates.goingOnWithout(Set.of()).isEmpty() ->
                new Proposal.Impossible("every worker is stopping; start another first");
            case Command.Split(Optional<String> range) -> split(range);
            case Command.Merge(Optional<Long> partition) -> merge(partition);
            case Command.Rebalance _ -> rebalance();
        };
    }

    /** The most epochs that any key has queued behind its oldest open one. */
    private int mostWaitingEpochs() {
        Map<Epoch, Integer> places = new HashMap<>();
        int most = 0;
        for (EpochState epochState : state.epochStates()) {
            if (!epochState.isClosed()) {
                int place = epochState.predecessors().stream()
                        .mapToInt(earlier -> places.getOrDefault(earlier, -1) + 1)
                        .max()
                        .orElse(0);
                places.put(epochState.epoch(), place);
                most = Math.max(most, place);
            }
        }
        return most;
    }

    /** The layout that these workers will have, unless they or the plan change first. */
    List<Placement> foresee(List<Term> workers) {
        List<Placement> layout = layoutOfRescale(workers);
        forecast = layout.isEmpty() ? null : new Forecast(state.plan().number(), workers, layout);
        return layout;
    }

    /** Has the same workers get the same layout again, unless the plan changes first. */
    void remember(Proposal.Change change) {
        forecast = new Forecast(state.plan().number(), change.workers(), change.layout());
    }

    /** Of the available workers that are not staying anyway, only those that get ranges become active. */
    Proposal.Change failover(List<Term> staying, List<Term> available) {
        return failover(staying, available, current -> Planner.rehome(current, available));
    }

    /** The heirs may be spares, workers that stay, or both. */
    Proposal.Change failoverInEqualShares(List<Term> staying, List<Term> heirs) {
        List<Term> available =
                Stream.concat(staying.stream(), heirs.stream()).distinct().toList();
        return failover(staying, available, current -> EqualShares.plan(current, staying, heirs));
    }

    private Proposal.Change failover(
            List<Term> staying, List<Term> available, Function<List<Holding>, List<Placement>> planner) {
        List<Placement> layout = grained(new Interleaving(state.layout().ids()).plan(holdings.current(), planner));
        Set<Term> used = new HashSet<>(staying);
        layout.forEach(placement -> used.add(placement.owner()));
        List<Term> workers = available.stream().filter(used::contains).toList();
        return new Proposal.Change(FAILOVER, candidates.wanted(), workers, List.of(), layout);
    }

    /** For workers that join or leave. What it moves follows what those get or hold, however uneven the others are. */
    Proposal.Change balance(String reason, int wanted, List<Term> workers) {
        return new Proposal.Change(reason, wanted, workers, List.of(), layoutFor(workers, this::replacing));
    }

    /** For a new size, which changes every worker's share. So it also evens out the load that has lasted. */
    Proposal.Change resize(String reason, int wanted, List<Term> workers) {
        return new Proposal.Change(reason, wanted, workers, List.of(), layoutFor(workers, this::resizing));
    }

    /** The workers to go on with, now that these are back. If that makes too many, those who only stood in for them are left out. */
    List<Term> workersWith(List<Term> returned, int room) {
        List<Term> all =
                Stream.concat(returned.stream(), candidates.staying().stream()).toList();
        if (all.size() <= room) {
            return all;
        }
        Map<Term, Long> hashes = hashesByOwner(sentHome(all, Set.copyOf(returned)));
        return candidates.makingRoomFor(returned, room, worker -> hashes.getOrDefault(worker, 0L));
    }

    /** Gives the spares among these workers the keys on their disks and nothing else, unless that would leave one with too little. */
    Proposal.Change bringIn(String reason, int wanted, List<Term> workers) {
        Set<Term> spares = new HashSet<>(workers);
        candidates.active().forEach(spares::remove);
        if (spares.stream().allMatch(holdings::hasLeftovers)) {
            List<Placement> layout = sentHome(workers, spares);
            Map<Term, Long> hashes = hashesByOwner(layout);
            long all = hashes.values().stream().mapToLong(Long::longValue).sum();
            double enough = MIN_SHARE_AT_HOME * all / Math.max(wanted, workers.size());
            if (spares.stream().allMatch(spare -> hashes.getOrDefault(spare, 0L) >= enough)) {
                return new Proposal.Change(reason, wanted, workers, List.of(), layout);
            }
        }
        return balance(reason, wanted, workers);
    }

    private List<Placement> sentHome(List<Term> workers, Set<Term> returned) {
        return grained(new Interleaving(state.layout().ids())
                .plan(holdings.forReturnOf(returned), current -> Planner.sendHome(current, workers, returned)));
    }

    private static Map<Term, Long> hashesByOwner(List<Placement> layout) {
        return layout.stream()
                .collect(Collectors.groupingBy(
                        Placement::owner,
                        Collectors.summingLong(
                                placement -> placement.range().slice().width())));
    }

    /** Takes load from workers in trouble, and from no others. */
    Proposal.Change relieve(Room.Match match) {
        List<Term> workers = candidates.active();
        List<Placement> layout = foreseenFor(workers).orElseGet(() -> {
            List<Holding> arriving = holdings.withArrivingLoad();
            Set<Term> busy = new HashSet<>(workers);
            busy.removeAll(match.takers());
            List<Placement> relieved = Relief.plan(arriving, workers, budget.ofEach(match.givers()), busy);
            return withinDisks(
                    arriving,
                    workers,
                    relieved.stream().allMatch(holdings::has)
                            ? relieved
                            : HotKeyRanges.putBack(holdings.cooledKeys(), relieved));
        });
        return new Proposal.Change("spread hot ranges", candidates.wanted(), workers, List.of(), layout);
    }

    /** Evens out the load that the active workers have just now, whatever that moves, since an operator has asked for it. */
    private Proposal.Change rebalance() {
        List<Term> workers = candidates.goingOnWithout(Set.of());
        PartitionIds ids = state.layout().ids();
        List<Holding> recent = holdings.withRecentLoad();
        List<Placement> layout = holdings.evidenceOfOverload().isEmpty()
                ? withinDisks(recent, workers, balanced(recent, workers, true))
                : grained(gathered(recent, workers, StageBalancer.level(recent, workers, ids), true));
        return new Proposal.Change("rebalance", wantedWith(workers), workers, List.of(), layout);
    }

    /** A worker that has been stopped is still wanted, unless the job uses whoever is there. */
    private int wantedWith(List<Term> workers) {
        return useAllWorkers && !workers.containsAll(candidates.active()) ? workers.size() : candidates.wanted();
    }

    /** Moves the cuts that an earlier build made within the key groups of a join's stage, or in a partition that must stay whole, once every range has an owner. */
    Optional<Proposal.Change> alignKeyGroups() {
        if (candidates.hasOrphans() || !cutsKeyGroups()) {
            return Optional.empty();
        }
        List<Placement> current = holdings.current().stream()
                .map(holding -> new Placement(holding.range(), holding.owner().orElseThrow()))
                .toList();
        return Optional.of(new Proposal.Change(
                "align key groups", candidates.wanted(), candidates.active(), List.of(), grained(current)));
    }

    boolean cutsKeyGroups() {
        return state.epochStates().stream()
                .filter(EpochState::isCurrent)
                .map(EpochState::range)
                .anyMatch(range -> staysWhole(range.partition())
                        ? !range.slice().equals(Slice.ALL)
                        : KeyGroups.isCutBy(range.slice())
                                && state.layout().keepsKeyGroupsWhole(job, range.partition()));
    }

    private Proposal rescale(int wanted) {
        if (wanted < 1) {
            return new Proposal.Impossible("a job needs at least one worker");
        }
        if (useAllWorkers
                && candidates
                                .fill(candidates.staying(), Integer.MAX_VALUE, List.of(Role.SPARE))
                                .size()
                        > wanted) {
            return new Proposal.Impossible(
                    "this job uses every worker that joins; to shrink it, stop some with SIGTERM");
        }
        List<Term> workers = candidates.forRescale(wanted);
        return new Proposal.Change("rescale to " + wanted, wanted, workers, List.of(), layoutOfRescale(workers));
    }

    /** An order for the present size moves nothing, so it is safe to repeat. */
    private List<Placement> layoutOfRescale(List<Term> workers) {
        return candidates.owners().equals(Set.copyOf(workers)) ? List.of() : layoutFor(workers, this::resizing);
    }

    private Optional<Member> findAlive(String id) {
        return state.members().stream()
                .filter(it -> it.id().equals(id) && heartbeats.isAlive(it.term()))
                .findFirst();
    }

    private Proposal nothingToDrain(String id) {
        return new Proposal.Impossible(
                state.members().stream().anyMatch(it -> it.id().equals(id))
                        ? id
                                + " has failed and is being fenced, so it needs no drain; its ranges fail over by themselves"
                        : "no worker is called " + id
                                + " now; if one was, it has left or been fenced. The status lists the workers");
    }

    private Proposal drain(String id) {
        Term drained = findAlive(id).orElseThrow().term();
        List<Term> active = candidates.active();
        if (!active.contains(drained)) {
            return new Proposal.Change("drain " + id, candidates.wanted(), active, List.of(drained), List.of());
        }
        List<Term> workers = candidates.goingOnWithout(Set.of(drained));
        long leaving = active.stream().filter(term -> !workers.contains(term)).count();
        boolean isReplaced = !active.containsAll(workers);
        Optional<String> heldBack = candidates.heldBack().map(Problem::text).filter(_ -> !isReplaced);
        if (heldBack.isPresent()) {
            return new Proposal.Impossible(heldBack.get());
        }
        if (workers.isEmpty()) {
            return new Proposal.Impossible(
                    (leaving == 1 ? id + " is the only worker" : "every other worker is stopping")
                            + "; start another first");
        }
        // A worker that has been stopped is still wanted, so that it gets its share back if it restarts.
        boolean keepsItsSize = isReplaced || (!heartbeats.borrowed().isEmpty() && active.size() > candidates.wanted());
        int wanted = keepsItsSize ? candidates.wanted() : Math.max(active.size(), candidates.wanted()) - 1;
        if (useAllWorkers && leaving > 1) {
            wanted = workers.size();
        }
        return balance("drain " + id, wanted, workers).draining(drained);
    }

    private Proposal split(Optional<String> name) {
        List<Holding> current = holdings.withRecentLoad();
        Optional<Holding> chosen = current.stream()
                .filter(holding -> name.map(holding.range().toString()::equals)
                        .orElseGet(() -> !staysWhole(holding.range().partition())))
                .max(Comparator.comparingLong(Holding::totalLoad));
        if (chosen.isEmpty()) {
            return new Proposal.Impossible("no range is called " + name.orElse("") + "; the status lists them");
        }
        Range range = chosen.get().range();
        if (staysWhole(range.partition())) {
            return new Proposal.Impossible(
                    "range " + range + " cannot be split, since two spellings of a key could then change places."
                            + " Split a range of the next stage, which has the state");
        }
        List<Term> workers = candidates.goingOnWithout(Set.of());
        List<Placement> layout;
        try {
            layout = grained(Planner.split(current, workers, range));
        } catch (IllegalArgumentException e) {
            return new Proposal.Impossible(String.valueOf(e.getMessage()));
        }
        return new Proposal.Change("split " + range, wantedWith(workers), workers, List.of(), layout);
    }

    private Proposal merge(Optional<Long> partition) {
        PartitionIds ids = state.layout().ids();
        int partitions = ids.count();
        if (partition.filter(index -> index < 0 || index >= partitions).isPresent()) {
            return new Proposal.Impossible("the partitions are 0 to " + (partitions - 1));
        }
        if (partition.filter(index -> !ids.has(index.intValue())).isPresent()) {
            return new Proposal.Impossible(
                    "that partition went with a stage that was dropped; the status lists the ranges");
        }
        List<Placement> layout = Planner.merge(
                holdings.current(), partition.stream().mapToInt(Long::intValue).findFirst());
        return new Proposal.Change(
                partition.map(index -> MERGE + " p" + index).orElse(MERGE),
                candidates.wanted(),
                candidates.active(),
                List.of(),
                layout);
    }

    private List<Placement> layoutFor(List<Term> workers, Function<List<Term>, List<Placement>> planner) {
        return foreseenFor(workers).orElseGet(() -> workers.isEmpty() ? List.of() : planner.apply(workers));
    }

    private Optional<List<Placement>> foreseenFor(List<Term> workers) {
        return Optional.ofNullable(forecast)
                .filter(it ->
                        it.afterPlan() == state.plan().number() && it.workers().equals(workers))
                .map(Forecast::layout);
    }

    private List<Placement> replacing(List<Term> workers) {
        List<Holding> current = holdings.current();
        NeededMoves moves = new NeededMoves(current, workers);
        List<Placement> needed = moves.oneForOne()
                .orElseGet(() -> moves.within(budget.withoutEvidence(), balanced(current, workers, false)));
        // Starting workers is the only way to scale such a job out.
        boolean mayBeARescue = useAllWorkers
                && workers.size() > candidates.wanted()
                && !state.plan().reason().equals(FAILOVER);
        return mayBeARescue ? levelledIfBehind(current, workers, needed) : withinDisks(current, workers, needed);
    }

    private List<Placement> resizing(List<Term> workers) {
        List<Holding> current = holdings.current();
        return levelledIfBehind(current, workers, balanced(current, workers, false));
    }

    private List<Placement> balanced(List<Holding> current, List<Term> workers, boolean mayMoveMore) {
        return gathered(
                current,
                workers,
                StageBalancer.balance(current, workers, state.layout().ids()),
                mayMoveMore);
    }

    private List<Placement> gathered(
            List<Holding> current, List<Term> workers, List<Placement> plan, boolean mayMoveMore) {
        JobTopology topology = state.layout();
        List<PartitionHistory> histories =
                topology.inputs().stream().map(JobTopology.Input::history).toList();
        return Families.gather(current, workers.size(), plan, topology.ids(), histories, mayMoveMore);
    }

    /** A job that is behind is levelled by its recent load instead, if it has been behind for long enough to pay for that. */
    private List<Placement> levelledIfBehind(List<Holding> current, List<Term> workers, List<Placement> plan) {
        Map<Term, Duration> evidence = holdings.evidenceOfOverload();
        if (!evidence.isEmpty()) {
            List<Placement> level = StageBalancer.level(
                    holdings.withRecentLoad(), workers, state.layout().ids());
            if (new NeededMoves(current, workers).isAffordable(level, plan, budget.ofAll(evidence))) {
                return grained(level);
            }
        }
        return withinDisks(current, workers, plan);
    }

    private List<Placement> withinDisks(List<Holding> current, List<Term> workers, List<Placement> plan) {
        return grained(DiskRoom.fit(current, workers, plan, worker -> {
            long bytes = holdings.diskCapacityOf(worker);
            return bytes == 0 ? Long.MAX_VALUE : bytes;
        }));
    }

    private List<Placement> grained(List<Placement> layout) {
        return KeyGroupAlignment.of(
                WholePartitions.of(layout, this::staysWhole),
                partition -> state.layout().keepsKeyGroupsWhole(job, partition));
    }

    private boolean staysWhole(int partition) {
        return state.layout().staysWhole(job, partition);
    }
}
