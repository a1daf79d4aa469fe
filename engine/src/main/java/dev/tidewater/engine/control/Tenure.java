package dev.tidewater.engine.control;

import dev.tidewater.engine.checkpoint.Checkpoint;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** An epoch, from the plan that makes it until nobody needs it. */
public record Tenure(
        Epoch epoch,
        Range range,
        Term owner,
        List<Epoch> predecessors,
        List<Epoch> successors,
        boolean adopted,
        Optional<Checkpoint> closing) {

    boolean isCurrent() {
        return successors.isEmpty();
    }

    boolean isClosed() {
        return closing.isPresent();
    }

    /** Whether its state can be found without its predecessors' checkpoints. */
    boolean standsAlone() {
        return adopted || isClosed();
    }

    Tenure succeededBy(Epoch successor) {
        List<Epoch> all =
                Stream.concat(successors.stream(), Stream.of(successor)).toList();
        return new Tenure(epoch, range, owner, predecessors, all, adopted, closing);
    }

    Tenure asAdopted() {
        return new Tenure(epoch, range, owner, predecessors, successors, true, closing);
    }

    Tenure closedAt(Checkpoint checkpoint) {
        return new Tenure(epoch, range, owner, predecessors, successors, adopted, Optional.of(checkpoint));
    }
}
