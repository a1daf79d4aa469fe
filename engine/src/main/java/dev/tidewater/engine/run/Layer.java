package dev.tidewater.engine.run;

import dev.tidewater.engine.keyspace.Slice;

/** The part of a run that counts for a range. After a split, the run also holds keys that do not. */
public record Layer(Run run, Slice slice) {}
