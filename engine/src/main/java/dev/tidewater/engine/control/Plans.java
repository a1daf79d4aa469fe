package dev.tidewater.engine.control;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.placement.Graining;
import dev.tidewater.engine.placement.Placement;
import dev.tidewater.engine.placement.Planner;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus.Role;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Verdict;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns commands, joins and failures into plans. The planner says where ranges go; {@link Staff} says who is there to take them. */
final class Plans {
    private static final Logger LOG = LoggerFactory.getLogger(Plans.class);

    private static final int REMEMBERED_ORDERS = 256;

    private final Council council;
    private final ControlState state;
    private final Staff staff;
    private final Drafts drafts;
    private final Admissions admissions;
    private final Holdings holdings;
    private final LinkedHashMap<Long, Verdict> verdicts = new LinkedHashMap<>();
    private long lastOrder;

    Plans(Council council, Roster roster, Admissions admissions) {
        this.council = council;
        this.state = council.state();
        this.staff = new Staff(state, roster);
        this.admissions = admissions;
        this.holdings = new Holdings(state, roster);
        this.drafts = new Drafts(state, roster, staff, holdings);
        this.lastOrder = state.plan().order();
        verdicts.put(lastOrder, new Verdict.Planned(state.plan().number(), 0, 0));
    }

    boolean hasCarriedOut(Request.Order order) {
        return verdicts.containsKey(order.nonce());
    }

    /** The layout that a rescale will have, unless the workers or the plan change first. */
    List<Placement> foreseeRescale(int wanted) {
        return drafts.foresee(staff.forRescale(Math.max(0, wanted)));
    }

    Verdict preview(Command command) {
        return new Previews(state, holdings, drafts).of(command);
    }

    Verdict carryOut(Request.Order order) {
        if (verdicts.size() > REMEMBERED_ORDERS) {
            verdicts.pollFirstEntry();
        }
        return verdicts.computeIfAbsent(order.nonce(), nonce -> {
            lastOrder = nonce;
            return switch (drafts.of(order.command())) {
                case Draft.Change change -> enact(change);
                case Draft.Impossible(String reason) -> new Verdict.Refused(reason);
            };
        });
    }

    /** Finds owners for ranges that have lost theirs, and fills empty places with workers that have joined. */
    void keepStaffed() {
        List<Term> active = staff.active();
        boolean orphans = staff.hasOrphans();
        List<Term> workers = staff.fill(
                active, staff.wanted(), active.isEmpty() ? List.of(Role.SPARE, Role.LEAVING) : List.of(Role.SPARE));
        boolean worthWaiting =
                workers.size() < staff.wanted() && !admissions.isQuiet() && !(orphans && !active.isEmpty());
        if (workers.isEmpty() || worthWaiting || (!orphans && workers.size() == active.size())) {
            return;
        }
        if (orphans && !active.isEmpty()) {
            List<Placement> layout =
                    Graining.of(Planner.rehome(holdings.current(), workers), state.layout()::hasTimers);
            Set<Term> used = layout.stream().map(Placement::owner).collect(Collectors.toSet());
            enact(new Draft.Change(
                    "failover",
                    staff.wanted(),
                    workers.stream()
                            .filter(term -> active.contains(term) || used.contains(term))
                            .toList(),
                    List.of(),
                    layout));
        } else {
            enact(drafts.balance(
                    workers.size() + " of " + staff.wanted() + " workers are here", staff.wanted(), workers));
        }
    }

    private Verdict enact(Draft.Change change) {
        return switch (OneWay.enforce(state, change)) {
            case Draft.Change safe -> log(safe);
            case Draft.Impossible(String reason) -> new Verdict.Refused(reason);
        };
    }

    private Verdict log(Draft.Change change) {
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
        Set<Term> before = new TreeSet<>(staff.active());
        Set<Term> after = new TreeSet<>(change.workers());
        ControlEvent.Plan plan = new ControlEvent.Plan(
                state.plan().number() + 1,
                change.reason(),
                council.ports().loop().wallMillis(),
                change.wanted(),
                lastOrder);
        LOG.info(
                "Plan {} ({}): {} ranges, {}% of the keys and {} bytes move; {} workers",
                plan.number(),
                change.reason(),
                moves.size(),
                Math.round(1e4 * holdings.shareMovedBy(moves)) / 100.0,
                movedBytes,
                after.size());
        council.decisions()
                .decide(new ControlEvent.Planned(
                        plan,
                        after.stream().filter(term -> !before.contains(term)).toList(),
                        Stream.concat(
                                        before.stream().filter(term -> !after.contains(term)),
                                        change.alsoReleased().stream())
                                .toList(),
                        moves));
        return new Verdict.Planned(plan.number(), moves.size(), movedBytes);
    }
}
