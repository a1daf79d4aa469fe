package dev.tidewater.engine.controller.planning;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The load along each partition, now and over the last minutes. It knows nothing of epochs, so it outlasts any cut or move. */
final class LoadHistory {
    private static final long BETWEEN_SAMPLES_NANOS = Duration.ofSeconds(10).toNanos();
    private static final int SAMPLES = 12;

    private final Deque<Map<Integer, List<RangeLoad>>> samples = new ArrayDeque<>();
    private Map<Integer, List<RangeLoad>> latest = Map.of();
    private long sampledNanos;

    LoadHistory(long nowNanos) {
        this.sampledNanos = nowNanos;
    }

    /**
     * @param measured has every current range; one that is not measured keeps the load that its keys last had
     * @param isTypical false for figures that show a recovery, and so must not count as lasting
     */
    void record(long nowNanos, Map<Range, Optional<RangeLoad>> measured, boolean isTypical) {
        Map<Integer, List<RangeLoad>> next = new HashMap<>();
        measured.forEach((range, load) -> load.or(() -> recent(range))
                .ifPresent(known -> next.computeIfAbsent(range.partition(), _ -> new ArrayList<>())
                        .add(known)));
        if (isTypical && nowNanos - sampledNanos >= BETWEEN_SAMPLES_NANOS) {
            sampledNanos = nowNanos;
            samples.add(latest);
        }
        if (samples.size() > SAMPLES) {
            samples.removeFirst();
        }
        latest = next;
    }

    /** Over the last several seconds. */
    Optional<RangeLoad> recent(Range range) {
        return find(latest, range);
    }

    /** What it has had for most of the last two minutes. */
    Optional<RangeLoad> lasting(Range range) {
        List<RangeLoad> known = Stream.concat(samples.stream(), Stream.of(latest))
                .flatMap(sample -> find(sample, range).stream())
                .toList();
        return known.isEmpty() ? Optional.empty() : Optional.of(RangeLoad.medianOf(known));
    }

    private static Optional<RangeLoad> find(Map<Integer, List<RangeLoad>> sample, Range range) {
        Slice slice = range.slice();
        List<RangeLoad> parts = sample.getOrDefault(range.partition(), List.of());
        long covered = 0;
        for (RangeLoad part : parts) {
            covered +=
                    part.slice().overlaps(slice) ? part.slice().intersect(slice).width() : 0;
        }
        return covered == slice.width() ? Optional.of(RangeLoad.within(slice, parts)) : Optional.empty();
    }
}
