package dev.tidewater.engine.controller.placement;

import dev.tidewater.engine.keyspace.LoadBuckets;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import java.util.List;
import java.util.Optional;

/**
 * A range as the planner sees it.
 *
 * @param owner empty if its owner is gone
 * @param load recent events a second in each of {@link LoadBuckets#COUNT} equal parts of the range's slice; empty if unknown
 * @param bytes the size of its state
 */
public record Holding(Range range, Optional<Term> owner, List<Long> load, long bytes) {}
