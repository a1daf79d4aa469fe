package dev.tidewater.engine.controller.planning;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.controller.placement.Placement;
import dev.tidewater.engine.controller.planning.SizeHistory.Cause;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.Amounts;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Verdict;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Puts proposals into the control log as plans, and carries out each order only once. */
final class Plans {
    private static final Logger LOG = LoggerFactory.getLogger(Plans.class);

    private static final int REMEMBERED_ORDERS = 256;

    private final LeaderContext context;
    private final ControlState state;
    private final Candidates candidates;
    private final Proposer proposer;
    private final ConnectionWarmup introductions;
    private final Holdings holdings;
    private final SizeHistory sizes;
    private final SharedFailover sharedFailover;
    private final LinkedHashMap<Long, Verdict> verdicts = new LinkedHashMap<>();
    private long lastOrder;
    private boolean hurried = true;
    private boolean introducing;

    Plans(
            LeaderContext context,
            HeartbeatTracker heartbeats,
            Loads loads,
            ConnectionWarmup introductions,
            boolean useAllWorkers) {
        this.context = context;
        this.state = context.state();
        this.candidates = new Candidates(state, heartbeats);
        this.introductions = introductions;
        this.sizes = new SizeHistory(context);
        this.holdings = new Holdings(state, heartbeats, loads);
        this.proposer = new Proposer(
                state,
                heartbeats,
                candidates,
                holdings,
                new MoveBudget(context.settings()),
                useAllWorkers,
                context.job());
        this.sharedFailover = new SharedFailover(context, heartbeats, holdings, candidates, proposer);
        this.lastOrder = state.plan().order();
        verdicts.put(lastOrder, new Verdict.Planned(state.plan().number(), 0, 0, 0));
    }

    boolean hasCarriedOut(Request.Order order) {
        return verdicts.containsKey(order.nonce());
    }

    /** The layout that a rescale will have, unless the workers or the plan change first. */
    List<Placement> foreseeRescale(int wanted) {
        return proposer.foresee(candidates.forRescale(Math.max(0, wanted)));
    }

    Verdict preview(Command command) {
        return new DryRun(state, holdings, proposer).of(command);
    }

    Verdict carryOut(Request.Order order) {
        if (verdicts.size() > REMEMBERED_ORDERS) {
            verdicts.pollFirstEntry();
        }
        return verdicts.computeIfAbsent(order.nonce(), nonce -> {
            lastOrder = nonce;
            return switch (proposer.of(order.command())) {
                case Proposal.Change change ->
                    enact(change, true, order.command() instanceof Command.Rescale ? Cause.RESCALE : Cause.OTHER);
                case Proposal.Impossible(String reason) -> new Verdict.Refused(reason);
            };
        });
    }

    /**
     * For a plan that can wait until its new owners have reached their sources. It is proposed again after that, since anything
     * may have happened. One waits at a time, so whoever wants another has to ask again.
     *
     * @return whether this one now waits, or has been enacted
     */
    boolean enactWhenIntroduced(Supplier<Optional<Proposal.Change>> proposal) {
        return enactWhenIntroduced(Cause.OTHER, proposal);
    }

    boolean enactWhenIntroduced(Cause cause, Supplier<Optional<Proposal.Change>> proposal) {
        Optional<Proposal.Change> first = introducing ? Optional.empty() : proposal.get();
        first.ifPresent(proposer::remember);
        if (first.isEmpty() || UpgradeRule.enforce(state, first.get()) instanceof Proposal.Impossible) {
            return false;
        }
        introducing = true;
        introductions.make(first.get().layout(), () -> {
            introducing = false;
            proposal.get().ifPresent(change -> enact(change, false, cause));
        });
        return true;
    }

    /** Whether vacancies come from a failure or from an operator's order, so that even a cold worker is better than none. */
    boolean isHurried() {
        return hurried;
    }

    SizeHistory sizes() {
        return sizes;
    }

    boolean movesAnything(Proposal.Change change) {
        return !change.layout().stream().allMatch(holdings::has);
    }

    Candidates candidates() {
        return candidates;
    }

    Holdings holdings() {
        return holdings;
    }

    Proposer proposer() {
        return proposer;
    }

    SharedFailover sharedFailover() {
        return sharedFailover;
    }

    Verdict enact(Proposal.Change change, boolean inAHurry) {
        return enact(change, inAHurry, Cause.OTHER);
    }

    private Verdict enact(Proposal.Change change, boolean inAHurry, Cause cause) {
        hurried = inAHurry;
        return switch (UpgradeRule.enforce(state, change)) {
            case Proposal.Change safe -> log(safe, cause);
            case Proposal.Impossible(String reason) -> new Verdict.Refused(reason);
        };
    }

    void renew(List<EpochState> epochStates, String reason) {
        List<ControlEvent.Move> moves = new ArrayList<>();
        for (EpochState epochState : epochStates) {
            moves.add(new ControlEvent.Move(
                    new Epoch(state.nextEpoch() + moves.size()), epochState.range(), epochState.owner()));
            holdings.expect(moves.getLast());
        }
        int wanted = state.plan().wantedWorkers();
        ControlEvent.Plan plan = sizes.nextPlan(reason, wanted, wanted, Cause.OTHER, lastOrder);
        LOG.info("Plan {} ({}): {} ranges begin new epochs on the same workers", plan.number(), reason, moves.size());
        context.decisions().decide(new ControlEvent.Planned(plan, List.of(), List.of(), moves, List.of()));
    }

    private Verdict log(Proposal.Change change, Cause cause) {
        List<ControlEvent.Move> moves = new ArrayList<>();
        long movedBytes = 0;
        for (Placement placement : change.layout()) {
            if (!holdings.has(placement)) {
                ControlEvent.Move move = new ControlEvent.Move(
                        new Epoch(state.nextEpoch() + moves.size()), placement.range(), placement.owner());
                moves.add(move);
                movedBytes += holdings.expect(move);
            }
        }
        Set<Term> before = new TreeSet<>(candidates.active());
        Set<Term> after = new TreeSet<>(change.workers());
        String reason = state.provenance()
                .origin()
                .filter(_ -> state.plan().number() == 0)
                .map(id -> "restore of savepoint " + id)
                .orElse(change.reason());
        ControlEvent.Plan plan = sizes.nextPlan(reason, candidates.wanted(), change.wanted(), cause, lastOrder);
        LOG.info(
                "Plan {} ({}): {} ranges, {}% of the keys and {} move; {} workers",
                plan.number(),
                plan.reason(),
                moves.size(),
                Math.round(1e4 * holdings.shareMovedBy(moves)) / 100.0,
                Amounts.bytes(movedBytes),
                after.size());
        context.decisions()
                .decide(new ControlEvent.Planned(
                        plan,
                        after.stream().filter(term -> !before.contains(term)).toList(),
                        Stream.concat(before.stream().filter(term -> !after.contains(term)), change.drained().stream())
                                .distinct()
                                .toList(),
                        moves,
                        state.layout().has(Feature.RECORDED_DRAINS) ? change.drained() : List.of()));
        return new Verdict.Planned(
                plan.number(), moves.size(), movedBytes, Math.max(0, change.wanted() - after.size()));
    }
}
