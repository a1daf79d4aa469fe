package dev.tidewater.engine.storage.checkpoint;

import dev.tidewater.engine.keyspace.GrowthCut;
import dev.tidewater.engine.wire.Field;
import java.util.List;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/**
 * The watermark that an added source has from its range, and the one that it would have without that. The range works out the first as its
 * earlier sources come to the {@link GrowthCut}, which may take several owners. The next growth needs the second for the keys of other ranges.
 *
 * @param atCut the lowest among the earlier sources that have come to the cut, each as it was there
 * @param ofPartition by its partition's records alone, at its offset and at those of its leads
 */
public record SourceFloor(
        @Field(1) Optional<Long> atCut, @Field(2) List<Point> ofPartition) {
    /** Of a source that was added without a cut, and knows nothing of its partition yet. */
    public static final SourceFloor NONE = new SourceFloor(Optional.empty(), List.of());

    /** The watermark that a partition has at an offset. */
    public record Point(@Field(1) long offset, @Field(2) long watermark) {
        /** The highest that any of these shows there. */
        public static long highestAt(long offset, List<Point> points) {
            return points.stream()
                    .filter(point -> point.offset <= offset)
                    .mapToLong(Point::watermark)
                    .reduce(Long.MIN_VALUE, Math::max);
        }
    }

    /** A source that is counted again further on changes nothing, since its watermark only rises. */
    public SourceFloor counting(long watermark) {
        return new SourceFloor(Optional.of(Math.min(watermark, atCut.orElse(watermark))), ofPartition);
    }

    public SourceFloor advancedTo(long offset, long watermarkOfPartition) {
        Stream<Point> ahead = ofPartition.stream().filter(point -> point.offset > offset);
        return new SourceFloor(
                atCut,
                Stream.concat(Stream.of(new Point(offset, watermarkOfPartition)), ahead)
                        .toList());
    }

    /** For a range that is joined from two. */
    SourceFloor and(SourceFloor other) {
        SourceFloor both = new SourceFloor(
                atCut,
                Stream.concat(ofPartition.stream(), other.ofPartition.stream())
                        .distinct()
                        .toList());
        return other.atCut.map(both::counting).orElse(both);
    }

    SourceFloor changedBy(LongUnaryOperator offsets, LongUnaryOperator watermarks) {
        return new SourceFloor(
                atCut.map(watermarks::applyAsLong),
                ofPartition.stream()
                        .map(point ->
                                new Point(offsets.applyAsLong(point.offset), watermarks.applyAsLong(point.watermark)))
                        .toList());
    }
}
