package dev.tidewater.engine.controller.planning;

import dev.tidewater.engine.controller.placement.Placement;
import dev.tidewater.engine.keyspace.Term;
import java.util.List;

/** What a command would do. Nothing has happened until {@link Plans} enacts it. */
sealed interface Proposal {
    /**
     * @param workers those who are to be active; any other that is active now is released
     * @param drained those whom an operator releases by name, whatever their role
     */
    record Change(String reason, int wanted, List<Term> workers, List<Term> drained, List<Placement> layout)
            implements Proposal {
        Change wanting(int count) {
            return new Change(reason, count, workers, drained, layout);
        }

        Change draining(Term worker) {
            return new Change(reason, wanted, workers, List.of(worker), layout);
        }
    }

    record Impossible(String reason) implements Proposal {}
}
