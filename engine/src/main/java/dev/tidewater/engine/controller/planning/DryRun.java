package dev.tidewater.engine.controller.planning;

import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.Member;
import dev.tidewater.engine.controller.placement.Placement;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.Amounts;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Verdict;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Dry runs. A rescale is shown as it will be once all its workers have joined. */
final class DryRun {
    /** Planning takes the leader's only thread, and a dry run may name any number. */
    private static final int MAX_IMAGINED = 2000;

    private final ControlState state;
    private final Holdings holdings;
    private final Proposer proposer;

    DryRun(ControlState state, Holdings holdings, Proposer proposer) {
        this.state = state;
        this.holdings = holdings;
        this.proposer = proposer;
    }

    Verdict of(Command command) {
        Proposal proposal = proposer.of(command);
        return switch (proposal instanceof Proposal.Change wish ? UpgradeRule.enforce(state, wish) : proposal) {
            case Proposal.Impossible(String reason) -> new Verdict.Refused(reason);
            case Proposal.Change change when command instanceof Command.Rescale -> withEveryWorker(change);
            case Proposal.Change change -> describe(change, 0);
        };
    }

    private Verdict withEveryWorker(Proposal.Change change) {
        int missing = change.wanted() - change.workers().size();
        if (missing > MAX_IMAGINED) {
            return new Verdict.Refused(
                    missing + " of those workers have not joined; a dry run can imagine " + MAX_IMAGINED);
        }
        List<Term> workers = new ArrayList<>(change.workers());
        for (int i = 0; i < missing; i++) {
            workers.add(new Term(state.nextTerm().number() + i));
        }
        return describe(missing == 0 ? change : proposer.balance(change.reason(), change.wanted(), workers), missing);
    }

    private Verdict describe(Proposal.Change change, int missing) {
        List<Placement> changed = change.layout().stream()
                .filter(placement -> !holdings.has(placement))
                .toList();
        return new Verdict.Foreseen(
                change.workers().size(),
                missing,
                changed.size(),
                changed.stream().flatMap(this::movesInto).toList(),
                disksTooSmall(change));
    }

    private List<String> disksTooSmall(Proposal.Change change) {
        Map<Term, Long> bytes = new TreeMap<>();
        holdings.current()
                .forEach(held -> held.owner().ifPresent(owner -> bytes.merge(owner, held.bytes(), Long::sum)));
        for (Placement placement : change.layout()) {
            for (EpochState earlier : state.currentIn(placement.range()).toList()) {
                long moved = holdings.bytesOf(earlier, placement.range().slice());
                bytes.merge(earlier.owner(), -moved, Long::sum);
                bytes.merge(placement.owner(), moved, Long::sum);
            }
        }
        List<String> warnings = new ArrayList<>();
        bytes.forEach((worker, needed) -> {
            long capacity = holdings.diskCapacityOf(worker);
            if (capacity > 0 && needed > capacity) {
                warnings.add(
                        "%s would have %s of state, but its disk holds %s. It would read the rest from the store, which is slower."
                                .formatted(nameOf(worker), Amounts.bytes(needed), Amounts.bytes(capacity)));
            }
        });
        return warnings;
    }

    private Stream<Verdict.Move> movesInto(Placement placement) {
        Range range = placement.range();
        return state.currentIn(range)
                .sorted(Comparator.comparing(EpochState::range))
                .map(earlier -> new Verdict.Move(
                        new Range(
                                range.partition(),
                                range.slice().intersect(earlier.range().slice())),
                        state.findMember(earlier.owner()).map(Member::id),
                        nameOf(placement.owner()),
                        earlier.owner().equals(placement.owner()) ? 0 : holdings.bytesOf(earlier, range.slice())));
    }

    private String nameOf(Term term) {
        return state.findMember(term)
                .map(Member::id)
                .orElseGet(() -> "(new " + (term.number() - state.nextTerm().number() + 1) + ")");
    }
}
