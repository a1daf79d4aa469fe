package dev.tidewater.engine.storage.checkpoint;

import dev.tidewater.engine.wire.Field;

/** A commit that restates its term, and before which all outputs are published. Closing the term can start there. */
public record RecoveryPoint(@Field(1) long commit, @Field(2) long seekOffset) {}
