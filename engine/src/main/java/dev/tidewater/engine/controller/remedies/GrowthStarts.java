package dev.tidewater.engine.controller.remedies;

import dev.tidewater.engine.keyspace.Growth;
import dev.tidewater.engine.keyspace.PartitionIds;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.SlicePosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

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
        Map<Integer, List<SlicePosition>> byPartition = new TreeMap<>();
        for (Checkpoint closing : closings) {
            closing.sources(ids.indexOf(closing.range().partition()))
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
