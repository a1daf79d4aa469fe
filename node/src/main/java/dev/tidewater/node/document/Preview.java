package dev.tidewater.node.document;

import dev.tidewater.engine.protocol.Verdict;
import java.util.List;
import java.util.Optional;

/** The answer to a dry run; {@link Verdict.Foreseen} explains the figures. */
public record Preview(
        int workers, int missingWorkers, int movedRanges, long movedBytes, List<Move> moves, List<String> warnings) {
    public static Preview of(Verdict.Foreseen plan) {
        List<Move> moves = plan.moves().stream()
                .map(move -> new Move(move.range().toString(), move.from(), move.to(), move.bytes()))
                .toList();
        long bytes = moves.stream().mapToLong(Move::bytes).sum();
        return new Preview(plan.workers(), plan.missingWorkers(), plan.movedRanges(), bytes, moves, plan.warnings());
    }

    /** It comes from nobody if the range has no owner now. */
    public record Move(String range, Optional<String> from, String to, long bytes) {}
}
