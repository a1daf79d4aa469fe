package dev.tidewater.engine.protocol;

import dev.tidewater.engine.keyspace.PartitionIds;
import dev.tidewater.engine.port.Partition;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The job's progress as a consumer group would show it: for each partition, an offset before which every record is committed. */
public final class CommittedOffsets {
    private CommittedOffsets() {}

    /** It leaves out a partition of which any range's offset is unknown, or may be of records that the topic no longer has. */
    public static Map<Partition, Long> in(JobStatus status) {
        List<RangeStatus> ranges = status.ranges();
        Map<Integer, Long> slowest = slowestById(ranges);
        Map<Partition, Long> offsets = new LinkedHashMap<>();
        for (JobStatus.Stage stage : status.stages()) {
            // A range of a grown input that stands still tells only the sum of its offsets, in partitions that it does
            // not name.
            boolean isKnown = stage.addedPartitions() == 0
                    || ranges.stream()
                            .noneMatch(range ->
                                    stage.has(range.range()) && range.sources().isEmpty());
            for (int index = 0; index < stage.partitions() + stage.addedPartitions(); index++) {
                long offset = slowest.getOrDefault(PartitionIds.idOfSource(stage.ids(), index), RangeStatus.UNKNOWN);
                // Two stages may read one topic, and several partitions one log.
                offsets.merge(
                        new Partition(stage.topic(), stage.logs().logOf(index)),
                        isKnown ? offset : RangeStatus.UNKNOWN,
                        Long::min);
            }
        }
        offsets.values().removeIf(offset -> offset < 0);
        return offsets;
    }

    private static Map<Integer, Long> slowestById(List<RangeStatus> ranges) {
        Map<Integer, Long> slowest = new HashMap<>();
        for (RangeStatus range : ranges) {
            for (SourceStatus source : range.bySource()) {
                boolean isInDoubt = range.mayFailToRead() || source.reading() == RangeStatus.Reading.TRUNCATED;
                slowest.merge(source.partition(), isInDoubt ? RangeStatus.UNKNOWN : source.offset(), Math::min);
            }
        }
        return slowest;
    }
}
