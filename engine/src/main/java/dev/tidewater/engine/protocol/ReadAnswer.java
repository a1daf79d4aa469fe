package dev.tidewater.engine.protocol;

import dev.tidewater.engine.keyspace.Epoch;
import java.util.Optional;

/** A key's committed view, if it has one, as of an epoch and the next input offset that its range will process. */
public record ReadAnswer(Optional<byte[]> view, Epoch epoch, long offset) {}
