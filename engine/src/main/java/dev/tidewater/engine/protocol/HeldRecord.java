package dev.tidewater.engine.protocol;

import dev.tidewater.engine.storage.checkpoint.FutureRecord;
import dev.tidewater.engine.wire.Field;

/**
 * A record from the future that some range has stopped before. Another, which comes to it later, could no longer tell.
 *
 * @param partition as the job numbers them
 */
public record HeldRecord(@Field(1) int partition, @Field(2) FutureRecord record) {}
