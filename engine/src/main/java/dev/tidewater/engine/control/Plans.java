package dev.tidewater.engine.control;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.placement.Holding;
import dev.tidewater.engine.placement.Placement;
import dev.tidewater.engine.placement.Planner;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus.Role;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Verdict;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns commands, joins and failures into plans. The planner says where ranges go; this says who is there to take them. */
final class Plans {
    private static final Logger LOG = LoggerFactory.getLogger(Plans.class);

    private static final int REMEMBERED_ORDERS = 256;

    private final Council council;
    private final ControlState state;
    private final Roster roster;
    private final Admissions admissions;
    private final Holdings holdings;
    private final LinkedHashMap<Long, Verdict> verdicts = new LinkedHashMap<>();
    private long lastOrder;
    private @Nullable Forecast forecast;

    /** A layout that new owners have prepared for. Planned again a moment later, it could come out quite differently. */
    private record Forecast(long afterPlan, List<Term> workers, List<Placement> layout) {}

    Plans(Council council, Roster roster, Admissions admissions) {
        this.council = council;
        this.state = council.state();
        this.roster = roster;
        this.admissions = admissions;
        this.holdings = new Holdings(state, roster);
        this.lastOrder = state.plan().order();
        verdicts.put(lastOrder, new Verdict.Planned(state.plan().number(), 0, 0));
    }

    boolean hasCarriedOut(Request.Order order) {
        return verdicts.containsKey(order.nonce());
    }

    /** The layout that a rescale will have, unless the workers or the plan change first. */
    List<Placement> foreseeRescale(int wanted) {
        List<Term> workers = staffFor(Math.max(0, wanted));
        List<Placement> layout = layoutFor(workers);
        forecast = new Forecast(state.plan().number(), workers, layout);
        return layout;
    }

    Verdict carryOut(Request.Order order) {
        if (verdicts.size() > REMEMBERED_ORDERS) {
            verdicts.pollFirstEntry();
        }
        return verdicts.computeIfAbsent(order.nonce(), nonce -> {
            lastOrder = nonce;
            return carryOut(order.command());
        });
    }

    private Verdict carryOut(Command command) {
        return switch (command) {
            case Command.Rescale(int workers) -> rescale(workers);
            case Command _
            when active().isEmpty() || hasOrphans() ->
                new Verdict.Refused("some ranges have no owner just now; try again when the job is running");
            case Command.Drain(String worker) -> drain(worker);
            case Command.Split(Optional<String> range) -> split(range);
            case Command.Merge(Optional<Long> partition) -> merge(partition);
            case Command.Rebalance _ -> balance("rebalance", wanted(), active());
        };
    }

    /** Finds owners for ranges that have lost theirs, and fills empty places with workers that have joined. */
    void keepStaffed() {
        List<Term> active = active();
        boolean orphans = hasOrphans();
        List<Term> workers =
                fill(active, wanted(), active.isEmpty() ? List.of(Role.SPARE, Role.LEAVING) : List.of(Role.SPARE));
        boolean worthWaiting = workers.size() < wanted() && !admissions.isQuiet() && !(orphans && !active.isEmpty());
        if (workers.isEmpty() || worthWaiting || (!orphans && workers.size() == active.size())) {
            return;
        }
        if (orphans && !active.isEmpty()) {
            List<Placement> layout = Planner.rehome(holdings.current(), workers);
            Set<Term> used = layout.stream().map(Placement::owner).collect(Collectors.toSet());
            plan(
                    "failover",
                    wanted(),
                    workers.stream()
                            .filter(term -> active.contains(term) || used.contains(term))
                            .toList(),
                    List.of(),
                    layout);
        } else {
            balance(workers.size() + " of " + wanted() + " workers are here", wanted(), workers);
        }
    }

    private Verdict rescale(int wanted) {
        if (wanted < 1) {
            return new Verdict.Refused("a job needs at least one worker");
        }
        return balance("rescale to " + wanted, wanted, staffFor(wanted));
    }

    /** Workers that are still leaving come first, because they have the state. */
    private List<Term> staffFor(int wanted) {
        return fill(active(), wanted, List.of(Role.LEAVING, Role.SPARE));
    }

    private Verdict drain(String id) {
        Optional<Member> member = state.members().stream()
                .filter(it -> it.id().equals(id) && roster.isAlive(it.term()))
                .findFirst();
        if (member.isEmpty()) {
            return new Verdict.Refused("no worker is called " + id + "; the status lists them");
        }
        Term drained = member.get().term();
        List<Term> active = active();
        if (!active.contains(drained)) {
            return plan("drain " + id, wanted(), active, List.of(drained), List.of());
        }
        List<Term> workers = fill(active, active.size() + 1, List.of(Role.SPARE)).stream()
                .filter(term -> !term.equals(drained))
                .toList();
        if (workers.isEmpty()) {
            return new Verdict.Refused(id + " is the only worker; start another first");
        }
        int wanted = workers.size() < active.size() ? Math.max(workers.size(), wanted() - 1) : wanted();
        return balance("drain " + id, wanted, workers);
    }

    private Verdict split(Optional<String> name) {
        List<Holding> current = holdings.current();
        Optional<Holding> chosen = current.stream()
                .filter(holding -> name.map(holding.range().toString()::equals).orElse(true))
                .max(Comparator.comparingLong(holding ->
                        holding.load().stream().mapToLong(Long::longValue).sum()));
        if (chosen.isEmpty()) {
            return new Verdict.Refused("no range is called " + name.orElse("") + "; the status lists them");
        }
        Range range = chosen.get().range();
        List<Placement> layout;
        try {
            layout = Planner.split(current, active(), range);
        } catch (IllegalArgumentException e) {
            return new Verdict.Refused(String.valueOf(e.getMessage()));
        }
        return plan("split " + range, wanted(), active(), List.of(), layout);
    }

    private Verdict merge(Optional<Long> partition) {
        int partitions = state.layout().inputPartitions();
        if (partition.filter(index -> index < 0 || index >= partitions).isPresent()) {
            return new Verdict.Refused("the partitions are 0 to " + (partitions - 1));
        }
        List<Placement> layout = Planner.merge(
                holdings.current(), partition.stream().mapToInt(Long::intValue).findFirst());
        return plan(partition.map(index -> "merge p" + index).orElse("merge"), wanted(), active(), List.of(), layout);
    }

    private Verdict balance(String reason, int wanted, List<Term> workers) {
        return plan(reason, wanted, workers, List.of(), layoutFor(workers));
    }

    private List<Placement> layoutFor(List<Term> workers) {
        if (forecast != null
                && forecast.afterPlan() == state.plan().number()
                && forecast.workers().equals(workers)) {
            return forecast.layout();
        }
        return workers.isEmpty() ? List.of() : Planner.balance(holdings.current(), workers);
    }

    /** @param workers those who are to be active; any other that is active now is released */
    private Verdict plan(
            String reason, int wanted, List<Term> workers, List<Term> alsoReleased, List<Placement> layout) {
        List<ControlEvent.Move> moves = new ArrayList<>();
        long movedBytes = 0;
        for (Placement placement : layout) {
            boolean unchanged = state.overlapping(placement.range())
                    .anyMatch(tenure -> tenure.isCurrent()
                            && tenure.range().equals(placement.range())
                            && tenure.owner().equals(placement.owner()));
            if (!unchanged) {
                ControlEvent.Move move = new ControlEvent.Move(
                        new Epoch(state.nextEpoch() + moves.size()), placement.range(), placement.owner());
                moves.add(move);
                movedBytes += holdings.expect(move);
            }
        }
        Set<Term> before = new TreeSet<>(active());
        Set<Term> after = new TreeSet<>(workers);
        ControlEvent.Plan plan = new ControlEvent.Plan(
                state.plan().number() + 1, reason, council.ports().loop().wallMillis(), wanted, lastOrder);
        LOG.info(
                "Plan {} ({}): {} ranges and {} bytes move; {} workers",
                plan.number(),
                reason,
                moves.size(),
                movedBytes,
                workers.size());
        council.decisions()
                .decide(new ControlEvent.Planned(
                        plan,
                        after.stream().filter(term -> !before.contains(term)).toList(),
                        Stream.concat(before.stream().filter(term -> !after.contains(term)), alsoReleased.stream())
                                .toList(),
                        moves));
        return new Verdict.Planned(plan.number(), moves.size(), movedBytes);
    }

    /** The active workers, oldest first, cut down to a number or made up to it from other roles. */
    private List<Term> fill(List<Term> active, int wanted, List<Role> roles) {
        Stream<Term> others = roles.stream()
                .flatMap(role -> state.members().stream()
                        .filter(member -> member.role() == role && !state.isDismissed(member))
                        .map(Member::term)
                        .filter(roster::isResponsive));
        return Stream.concat(active.stream(), others).limit(wanted).toList();
    }

    private List<Term> active() {
        return state.members().stream()
                .filter(member -> member.role() == Role.ACTIVE)
                .map(Member::term)
                .filter(roster::isAlive)
                .toList();
    }

    private boolean hasOrphans() {
        return state.tenures().stream().anyMatch(tenure -> tenure.isCurrent() && !roster.isAlive(tenure.owner()));
    }

    private int wanted() {
        return state.plan().wantedWorkers();
    }
}
