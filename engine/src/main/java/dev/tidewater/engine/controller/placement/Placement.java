package dev.tidewater.engine.controller.placement;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;

/** Who is to own a range. */
public record Placement(Range range, Term owner) {}
