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

    /**
     * @param closings of the last epochs from before the growth, which hold each key of the stage once
     * @param hasCut whether the starts are to have their partitions' watermarks
     */
    static List<Growth.Start> after(List<Checkpoint> closings, PartitionIds ids, boolean hasCut) {
        List<Growth.Start> starts = new ArrayList<>();
        segmentsOf(closings, ids, (_, _) -> true, new TreeMap<>())
                .forEach((partition, segments) -> addFurthest(partition, segments, hasCut, starts));
        return starts;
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
        List<Growth.Start> starts = new ArrayList<>();
        segmentsOf(closings, ids, history::takesStrays, floors)
                .forEach((partition, segments) -> addFurthest(partition, segments, false, starts));
        return starts;
    }

    private static Map<Integer, List<SlicePosition>> segmentsOf(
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
                            .addAll(withOwnWatermarks(closing.in(source), source)));
        }
        return byPartition;
    }

    /** What an added source has from its range says nothing of its partition, and must make no event of another range late. */
    private static List<SlicePosition> withOwnWatermarks(Checkpoint part, Source source) {
        long inherited = source.generation() == 0
                ? Long.MIN_VALUE
                : part.source().floor().map(SourceFloor::millis).orElse(Long.MAX_VALUE);
        return part.segments().stream()
                .map(segment -> segment.watermark() > inherited
                        ? segment
                        : new SlicePosition(segment.slice(), segment.offset(), Long.MIN_VALUE))
                .toList();
    }

    private static void addFurthest(
            int partition, List<SlicePosition> segments, boolean withWatermarks, List<Growth.Start> starts) {
        long offsetBefore = -1;
        Optional<Long> watermarkBefore = Optional.empty();
        for (int hash : segments.stream()
                .mapToInt(segment -> segment.slice().from())
                .distinct()
                .sorted()
                .toArray()) {
            List<SlicePosition> readers = segments.stream()
                    .filter(segment -> segment.slice().contains(hash))
                    .toList();
            long offset =
                    readers.stream().mapToLong(SlicePosition::offset).max().orElseThrow();
            Optional<Long> watermark = readers.stream()
                    .map(SlicePosition::watermark)
                    .filter(millis -> withWatermarks && millis != Long.MIN_VALUE)
                    .max(Long::compare);
            if (offset != offsetBefore || !watermark.equals(watermarkBefore)) {
                starts.add(new Growth.Start(partition, hash, offset, watermark));
            }
            offsetBefore = offset;
            watermarkBefore = watermark;
        }
    }
}
