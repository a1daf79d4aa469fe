package dev.tidewater.engine.control;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.placement.Placement;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Verdict;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Dry runs. A rescale is shown as it will be once all its workers have joined. */
final class Previews {
    /** Planning takes the leader's only thread, and a dry run may name any number. */
    private static final int MOST_IMAGINED = 2000;

    private final ControlState state;
    private final Holdings holdings;
    private final Drafts drafts;

    Previews(ControlState state, Holdings holdings, Drafts drafts) {
        this.state = state;
        this.holdings = holdings;
        this.drafts = drafts;
    }

    Verdict of(Command command) {
        Draft draft = drafts.of(command);
        return switch (draft instanceof Draft.Change wish ? OneWay.enforce(state, wish) : draft) {
            case Draft.Impossible(String reason) -> new Verdict.Refused(reason);
            case Draft.Change change when command instanceof Command.Rescale -> withEveryWorker(change);
            case Draft.Change change -> describe(change, 0);
        };
    }

    private Verdict withEveryWorker(Draft.Change change) {
        int missing = change.wanted() - change.workers().size();
        if (missing > MOST_IMAGINED) {
            return new Verdict.Refused(
                    missing + " of those workers have not joined; a dry run can imagine " + MOST_IMAGINED);
        }
        List<Term> workers = new ArrayList<>(change.workers());
        for (int i = 0; i < missing; i++) {
            workers.add(new Term(state.nextTerm().number() + i));
        }
        return describe(missing == 0 ? change : drafts.balance(change.reason(), change.wanted(), workers), missing);
    }

    private Verdict describe(Draft.Change change, int missing) {
        List<Placement> changed = change.layout().stream()
                .filter(placement -> !holdings.has(placement))
                .toList();
        return new Verdict.Foreseen(
                change.workers().size(),
                missing,
                changed.size(),
                changed.stream().flatMap(this::movesInto).toList());
    }

    private Stream<Verdict.Move> movesInto(Placement placement) {
        Range range = placement.range();
        return state.overlapping(range)
                .filter(Tenure::isCurrent)
                .sorted(Comparator.comparing(Tenure::range))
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
