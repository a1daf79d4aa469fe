package dev.tidewater.engine.storage.checkpoint;

import dev.tidewater.engine.keyspace.GrowthCut;
import dev.tidewater.engine.wire.Field;
import java.util.Optional;
import java.util.function.LongUnaryOperator;

/**
 * The watermark that an added source has from its range, whatever its own partition's is. The range works it out as its earlier sources
 * come to the {@link GrowthCut}, which may take several owners.
 *
 * @param ofRange the watermark that the range had when it followed the growth
 * @param atCut the lowest among the earlier sources that have come to the cut, each as it was there
 */
public record SourceFloor(@Field(1) long ofRange, @Field(2) Optional<Long> atCut) {
    /** It is final once all the earlier sources have been counted. */
    public long millis() {
        return Math.max(ofRange, atCut.orElse(ofRange));
    }

    /** A source that is counted again further on changes nothing, since its watermark only rises. */
    public SourceFloor counting(long watermark) {
        return new SourceFloor(ofRange, Optional.of(Math.min(watermark, atCut.orElse(watermark))));
    }

    /** For a range that is joined from two. */
    SourceFloor and(SourceFloor other) {
        SourceFloor higher = new SourceFloor(Math.max(ofRange, other.ofRange), atCut);
        return other.atCut.map(higher::counting).orElse(higher);
    }

    SourceFloor changedBy(LongUnaryOperator change) {
        return new SourceFloor(change.applyAsLong(ofRange), atCut.map(change::applyAsLong));
    }
}
