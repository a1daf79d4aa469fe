package dev.tidewater.engine.protocol;

import dev.tidewater.engine.port.Partition;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** The job's progress as a consumer group would show it: for each partition, an offset before which every record is committed. */
public final class CommittedOffsets {
    private CommittedOffsets() {}

    /** It leaves out a partition of which any range's offset is unknown, or may be of records that the topic no longer has. */
    public static Map<Partition, Long> in(JobStatus status) {
        Map<Integer, Long> slowest = new HashMap<>();
        for (RangeStatus range : status.ranges()) {
            boolean isInDoubt = range.mayFailToRead() || range.reading() == RangeStatus.Reading.TRUNCATED;
            slowest.merge(range.range().partition(), isInDoubt ? RangeStatus.UNKNOWN : range.offset(), Math::min);
        }
        Map<Partition, Long> offsets = new LinkedHashMap<>();
        for (JobStatus.Stage stage : status.stages()) {
            for (int index = 0; index < stage.partitions(); index++) {
                long offset = slowest.getOrDefault(stage.ids().idOf(index), RangeStatus.UNKNOWN);
                // Two stages may read one topic.
                offsets.merge(new Partition(stage.topic(), index), offset, Long::min);
            }
        }
        offsets.values().removeIf(offset -> offset < 0);
        return offsets;
    }
}
