package dev.tidewater.engine.protocol;

import dev.tidewater.engine.wire.Field;

/**
 * How far a range has come in one of its sources.
 *
 * @param partition the id of the partition that the source reads
 * @param offset the next after the range's last commit
 * @param lag how far the partition goes on beyond that, or {@link RangeStatus#UNKNOWN}
 */
public record SourceStatus(
        @Field(1) int partition,
        @Field(2) long offset,
        @Field(3) long lag,
        @Field(4) RangeStatus.Reading reading) {}
