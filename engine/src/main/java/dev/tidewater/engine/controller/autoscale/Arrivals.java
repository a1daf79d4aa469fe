package dev.tidewater.engine.controller.autoscale;

import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.SourceStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Counts the input's records by where its partitions end, so that moves, splits and replays do not look like load. */
public final class Arrivals {
    private record Numbering(TopicId topic, List<InputState.Reset> resets) {}

    private final Map<Integer, Long> ends = new HashMap<>();
    private List<Numbering> numberings = List.of();
    private long arrived;
    private long backlog;

    /** After a reset, a partition's offsets cannot be compared with its earlier ones. */
    public void follow(List<InputState> latest) {
        List<Numbering> next = latest.stream()
                .map(input -> new Numbering(input.topicId(), input.resets()))
                .toList();
        if (!next.equals(numberings)) {
            numberings = next;
            ends.clear();
        }
    }

    public void observe(List<RangeStatus> ranges) {
        Map<Integer, Long> lags = new HashMap<>();
        Map<Integer, Long> seen = new HashMap<>();
        for (RangeStatus range : ranges) {
            if (range.phase() != RangeStatus.Phase.WAITING && range.lag() != RangeStatus.UNKNOWN) {
                for (SourceStatus source : range.bySource()) {
                    seen.merge(source.partition(), source.offset() + source.lag(), Math::max);
                    lags.merge(source.partition(), source.lag(), Math::max);
                }
            }
        }
        seen.forEach((partition, end) -> {
            arrived += Math.max(0, end - ends.getOrDefault(partition, end));
            ends.merge(partition, end, Math::max);
        });
        long[] sorted =
                lags.values().stream().mapToLong(Long::longValue).sorted().toArray();
        backlog = sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2] * sorted.length;
    }

    /** Since each partition was first seen. */
    public long arrived() {
        return arrived;
    }

    /** As if every partition lagged like the median one, since more workers would not help one that is held or has a hot key. */
    public long backlog() {
        return backlog;
    }
}
