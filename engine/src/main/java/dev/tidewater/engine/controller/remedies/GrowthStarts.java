package dev.tidewater.engine.controller.remedies;

import dev.tidewater.engine.keyspace.Growth;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.PartitionHistory;
import dev.tidewater.engine.keyspace.PartitionIds;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Source;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.SlicePosition;
import dev.tidewater.engine.storage.checkpoint.SourceFloor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/**
 * Finds where a new number of partitions begins to count: for each key, after the last record of each partition that any range has passed.
 *
 * <p>No record before that was sent by the new number, unless the earlier one put it in the same partition. A range passes any other only
 * after the brokers have denied that the topic has grown. And none from there on has been processed or rejected.
 */
final class GrowthStarts {
    private GrowthStarts() {}

    /** @param closings of the last epochs from before the growth, which hold each key of the stage once */
    static List<Growth.Start> after(List<Checkpoint> closings, PartitionIds ids) {
        return furthest(closings, ids, (_, _) -> true, new TreeMap<>());
    }

    /** The same, each with the watermark that its partition's own records give there. */
    static List<Growth.Start> withWatermarksAfter(List<Checkpoint> closings, PartitionIds ids) {
        Map<Integer, List<SourceFloor.Point>> points = new TreeMap<>();
        for (Checkpoint closing : closings) {
            closing.sources(ids.indexOf(closing.range().partition()))
                    .forEach(source -> points.computeIfAbsent(source.partition(), _ -> new ArrayList<>())
                            .addAll(pointsOf(closing.in(source), source)));
        }
        return after(closings, ids).stream()
                .map(start -> new Growth.Start(
                        start.partition(),
                        start.fromHash(),
                        start.offset(),
                        Optional.of(SourceFloor.Point.highestAt(
                                start.offset(), points.getOrDefault(start.partition(), List.of())))))
                .toList();
    }

    /** What an added source has from its range says nothing of its partition, and must make no event of another range late. */
    private static List<SourceFloor.Point> pointsOf(Checkpoint part, Source source) {
        if (source.generation() > 0) {
            return part.source().floor().map(SourceFloor::ofPartition).orElse(List.of());
        }
        return part.segments().stream()
                .map(segment -> new SourceFloor.Point(segment.offset(), segment.watermark()))
                .toList();
    }

    /**
     * For a number that was missed. Its records were strays so far, so only the sources that take those have passed any. It cannot count
     * sooner than the growth that passed over it does.
     */
    static List<Growth.Start> afterStrays(
            List<Checkpoint> closings, PartitionIds ids, PartitionHistory history, Growth before) {
        Map<Integer, List<SlicePosition>> floors = new TreeMap<>();
        before.starts()
                .forEach(start -> floors.computeIfAbsent(start.partition(), _ -> new ArrayList<>())
                        .add(new SlicePosition(
                                new Slice(
                                        start.fromHash(),
                                        Objects.requireNonNullElse(
                                                before.startsIn(start.partition())
                                                        .higherKey(start.fromHash()),
                                                Keys.HASH_LIMIT)),
                                start.offset(),
                                0)));
        return furthest(closings, ids, history::takesStrays, floors);
    }

    private static List<Growth.Start> furthest(
            List<Checkpoint> closings,
            PartitionIds ids,
            BiPredicate<Integer, Source> counts,
            Map<Integer, List<SlicePosition>> byPartition) {
        for (Checkpoint closing : closings) {
            int home = ids.indexOf(closing.range().partition());
            closing.sources(home)
                    .filter(source -> counts.test(home, source))
                    .forEach(source -> byPartition
                            .computeIfAbsent(source.partition(), _ -> new ArrayList<>())
                            .addAll(closing.in(source).segments()));
        }
        List<Growth.Start> starts = new ArrayList<>();
        byPartition.forEach((partition, segments) -> addFurthest(partition, segments, starts));
        return starts;
    }

    private static void addFurthest(int partition, List<SlicePosition> segments, List<Growth.Start> starts) {
        long before = -1;
        for (int hash : segments.stream()
                .mapToInt(segment -> segment.slice().from())
                .distinct()
                .sorted()
                .toArray()) {
            long furthest = segments.stream()
                    .filter(segment -> segment.slice().contains(hash))
                    .mapToLong(SlicePosition::offset)
                    .max()
                    .orElseThrow();
            if (furthest != before) {
                starts.add(new Growth.Start(partition, hash, furthest));
            }
            before = furthest;
        }
    }
}
