package dev.tidewater.engine.checkpoint;

/** A commit that restates its term, and before which all outputs are published. Closing the term can start there. */
public record RecoveryPoint(long commit, long seekOffset) {}
