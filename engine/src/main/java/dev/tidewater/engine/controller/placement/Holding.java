package dev.tidewater.engine.controller.placement;

import dev.tidewater.engine.keyspace.LoadBuckets;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Term;
import java.util.List;
import java.util.Optional;

/**
 * A range as the planner sees it.
 *
 * @param owner empty if its owner is gone
 * @param load recent events a second in each of {@link LoadBuckets#COUNT} equal parts of the range's slice; empty if unknown
 * @param bytes the size of its state
 * @param copies where else its state is, the most complete first
 */
public record Holding(Range range, Optional<Term> owner, List<Long> load, long bytes, List<Copy> copies) {
    /** A worker that has the state of a part of the range, without owning it. */
    public record Copy(Slice slice, Term holder) {}

    /** A range of which only its owner has the state. */
    public Holding(Range range, Optional<Term> owner, List<Long> load, long bytes) {
        this(range, owner, load, bytes, List.of());
    }

    Holding renumbered(Range same) {
        return new Holding(same, owner, load, bytes, copies);
    }
}
