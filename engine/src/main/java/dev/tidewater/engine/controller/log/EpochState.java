package dev.tidewater.engine.controller.log;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.wire.Field;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An epoch, from the plan that makes it until nobody needs it.
 *
 * @param journals once it is adopted, its own and those that it has inherited spans in. If there are none, it may name any
 */
public record EpochState(
        @Field(1) Epoch epoch,
        @Field(2) Range range,
        @Field(3) Term owner,
        @Field(4) List<Epoch> predecessors,
        @Field(5) List<Epoch> successors,
        @Field(6) boolean adopted,
        @Field(7) Optional<Checkpoint> closing,
        @Field(1040) List<Long> journals) {

    /** Those of the first so many journals in which it may have spans. */
    public IntStream journalsAmong(int count) {
        return journals.isEmpty()
                ? IntStream.range(0, count)
                : journals.stream().mapToInt(Long::intValue).filter(journal -> journal < count);
    }

    public boolean isCurrent() {
        return successors.isEmpty();
    }

    public boolean isClosed() {
        return closing.isPresent();
    }

    /** Whether its state can be found without its predecessors' checkpoints. */
    public boolean standsAlone() {
        return adopted || isClosed();
    }

    /** The size of the runs that it closed with; nothing while it is open. */
    public long closingBytes() {
        return closing.stream()
                .flatMap(it -> it.layers().stream())
                .mapToLong(SstView::bytes)
                .sum();
    }

    EpochState succeededBy(Epoch successor) {
        List<Epoch> all =
                Stream.concat(successors.stream(), Stream.of(successor)).toList();
        return new EpochState(epoch, range, owner, predecessors, all, adopted, closing, journals);
    }

    EpochState asAdopted(List<Long> withJournals) {
        return new EpochState(epoch, range, owner, predecessors, successors, true, closing, withJournals);
    }

    EpochState closedAt(Checkpoint checkpoint) {
        return new EpochState(
                epoch, range, owner, predecessors, successors, adopted, Optional.of(checkpoint), List.of());
    }
}
