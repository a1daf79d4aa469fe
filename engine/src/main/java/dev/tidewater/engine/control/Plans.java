package dev.tidewater.engine.control;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.placement.Placement;
import dev.tidewater.engine.protocol.Amounts;
import dev.tidewater.engine.protocol.Command;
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

/** Puts drafts into the control log as plans, and carries out each order only once. */
final class Plans {
    private static final Logger LOG = LoggerFactory.getLogger(Plans.class);

    private static final int REMEMBERED_ORDERS = 256;

    private final Council council;
    private final ControlState state;
    private final Staff staff;
    private final Drafts drafts;
    private final Introductions introductions;
    private final Holdings holdings;
    private final LinkedHashMap<Long, Verdict> verdicts = new LinkedHashMap<>();
    private long lastOrder;
    private boolean hurried = true;
    private boolean introducing;

    Plans(Council council, Roster roster, Introductions introductions, boolean useAllWorkers) {
        this.council = council;
        this.state = council.state();
        this.staff = new Staff(state, roster);
        this.introductions = introductions;
        this.holdings = new Holdings(state, roster);
        this.drafts = new Drafts(state, roster, staff, holdings, useAllWorkers);
        this.lastOrder = state.plan().order();
        verdicts.put(lastOrder, new Verdict.Planned(state.plan().number(), 0, 0, 0));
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
                case Draft.Change change -> enact(change, true);
                case Draft.Impossible(String reason) -> new Verdict.Refused(reason);
            };
        });
    }

    /**
     * For a plan that can wait until its new owners have reached their sources. It is drafted again after that, since anything
     * may have happened. One waits at a time, so whoever wants another has to ask again.
     */
    void enactWhenIntroduced(Supplier<Optional<Draft.Change>> draft) {
        if (introducing) {
            return;
        }
        draft.get().ifPresent(first -> {
            drafts.remember(first);
            if (OneWay.enforce(state, first) instanceof Draft.Impossible) {
                return;
            }
            introducing = true;
            introductions.make(first.layout(), () -> {
                introducing = false;
                draft.get().ifPresent(change -> enact(change, false));
            });
        });
    }

    /** Whether vacancies come from a failure or from an operator's order, so that even a cold worker is better than none. */
    boolean isHurried() {
        return hurried;
    }

    boolean movesAnything(Draft.Change change) {
        return !change.layout().stream().allMatch(holdings::has);
    }

    Staff staff() {
        return staff;
    }

    Drafts drafts() {
        return drafts;
    }

    Verdict enact(Draft.Change change, boolean inAHurry) {
        hurried = inAHurry;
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
        long nowMillis = council.ports().loop().wallMillis();
        long sizedMillis = state.plan().sizedMillis();
        ControlEvent.Plan plan = new ControlEvent.Plan(
                state.plan().number() + 1,
                change.reason(),
                nowMillis,
                change.wanted(),
                change.wanted() == staff.wanted() ? sizedMillis : Math.max(nowMillis, sizedMillis + 1),
                lastOrder);
        LOG.info(
                "Plan {} ({}): {} ranges, {}% of the keys and {} move; {} workers",
                plan.number(),
                change.reason(),
                moves.size(),
                Math.round(1e4 * holdings.shareMovedBy(moves)) / 100.0,
                Amounts.bytes(movedBytes),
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
        return new Verdict.Planned(
                plan.number(), moves.size(), movedBytes, Math.max(0, change.wanted() - after.size()));
    }
}
