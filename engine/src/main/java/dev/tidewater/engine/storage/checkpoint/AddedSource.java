package dev.tidewater.engine.storage.checkpoint;

import dev.tidewater.engine.keyspace.Growth;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Source;
import dev.tidewater.engine.wire.Embedded;
import dev.tidewater.engine.wire.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;

/** How far a range has come in a source that it has had since its input gained partitions. */
public record AddedSource(@Field(1) Source source, @Embedded SourcePosition position) {
    /** A source's part of a commit. */
    public record Advance(
            @Field(1) Source source,
            @Field(2) long offset,
            @Field(3) long watermark,
            @Field(4) List<LeaderEpochEnd> readEnds,
            @Field(5) Optional<FutureRecord> futureRecord,
            @Field(940) Optional<SourceFloor> floor) {
        /** Whether a checkpoint lacks something that it says. */
        public boolean isNewsTo(SourcePosition position) {
            return offset != position.offset()
                    || watermark != position.watermark()
                    || !floor.equals(position.floor())
                    || (position.readEnds().isEmpty() && !readEnds.isEmpty())
                    || !position.futureRecords()
                            .containsAll(futureRecord.stream().toList());
        }
    }

    /**
     * Where the keys of a closed epoch begin in a source that it did not have. Its watermarks came from reads that were answered before the
     * topic grew, so the highest holds for the new source too, and no key's watermark falls. An old partition may have a higher one.
     */
    static AddedSource startAfter(Checkpoint closing, Source source, Growth growth) {
        Slice slice = closing.range().slice();
        long ofRange = closing.highestWatermark();
        NavigableMap<Integer, Long> starts = growth.startsIn(source.partition());
        NavigableMap<Integer, Long> own =
                starts.subMap(Objects.requireNonNull(starts.floorKey(slice.from())), true, slice.until(), false);
        List<SlicePosition> segments = new ArrayList<>();
        List<SourceFloor.Point> points = new ArrayList<>();
        own.forEach((from, offset) -> {
            Slice part = new Slice(from, Objects.requireNonNullElse(own.higherKey(from), slice.until()));
            long ofPartition = growth.watermarkAt(source.partition(), from);
            long watermark = Math.max(ofRange, ofPartition);
            points.add(new SourceFloor.Point(offset, ofPartition));
            segments.add(new SlicePosition(part.intersect(slice), offset, watermark));
        });
        // The records that it will take were sent after the topic grew, and so after any time that the range knows of.
        return new AddedSource(
                source,
                SourcePosition.at(segments, Long.MAX_VALUE)
                        .withFloor(growth.cut().map(_ -> new SourceFloor(Optional.empty(), points)))
                        .withUnreadSince(closing.source().unreadSinceMillis()));
    }

    AddedSource after(Advance advance) {
        SourcePosition next = position.advancedTo(advance.offset, advance.watermark)
                .withReadEnds(advance.readEnds)
                .withFloor(advance.floor);
        return new AddedSource(
                source, advance.futureRecord.isEmpty() ? next : next.stoppingBefore(advance.futureRecord.stream()));
    }
}
