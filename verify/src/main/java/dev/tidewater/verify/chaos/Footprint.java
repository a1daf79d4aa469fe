package dev.tidewater.verify.chaos;

import dev.tidewater.verify.chaos.clients.LogBounds;
import dev.tidewater.verify.chaos.cluster.Cluster;
import dev.tidewater.verify.chaos.record.Entry;
import dev.tidewater.verify.chaos.record.Resource;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;

/**
 * The room that the job takes. Of someone else's cluster only the journal can be seen.
 *
 * @param stateBytes the most that its state can come to
 */
record Footprint(LogBounds bounds, Optional<Cluster> cluster, long stateBytes) {
    /** Merges keep under five copies of the state, and one more may be under way. */
    private static final int MAX_COPIES = 6;

    /** Merges keep a key in at most eight runs. A joined range may have two such stacks for a while. */
    private static final int MAX_FILES_PER_RANGE = 16;

    Entry.Sample sample(long nanos) {
        Map<Resource, Long> use = new EnumMap<>(Resource.class);
        cluster.map(Cluster::resourceUse).ifPresent(use::putAll);
        bounds.internalEnds()
                .flatMap(bounds::keptBelow)
                .map(kept -> kept.values().stream().mapToLong(Long::longValue).sum())
                .ifPresent(records -> use.put(Resource.JOURNAL_RECORDS, records));
        return new Entry.Sample(nanos, use);
    }

    /**
     * A condition that holds once every record that is in the journal or the control log now has been trimmed. A
     * partition that no term uses is trimmed up to its last term's fence, after which nothing counts.
     */
    Supplier<Optional<String>> untrimmed() {
        Map<TopicPartition, Long> ends = new HashMap<>();
        return () -> {
            if (ends.isEmpty()) {
                bounds.internalEnds().ifPresent(ends::putAll);
            }
            Optional<Map<TopicPartition, Long>> kept = ends.isEmpty() ? Optional.empty() : bounds.keptBelow(ends);
            if (kept.isEmpty()) {
                return Optional.of("Kafka does not answer");
            }
            return kept.get().entrySet().stream()
                    .filter(old -> !bounds.restsAtAFence(old.getKey(), ends.getOrDefault(old.getKey(), 0L)))
                    .map(old -> old.getKey() + " keeps " + old.getValue() + " old records")
                    .findFirst();
        };
    }

    Optional<String> excess(int ranges) {
        long files = (long) MAX_FILES_PER_RANGE * ranges;
        Map<Resource, Long> limits = Map.of(
                Resource.STORE_BYTES,
                MAX_COPIES * stateBytes,
                Resource.DISK_BYTES,
                MAX_COPIES * stateBytes,
                Resource.STORE_FILES,
                files,
                Resource.DISK_FILES,
                files);
        return cluster.map(Cluster::resourceUse).orElse(Map.of()).entrySet().stream()
                .filter(use -> use.getValue() > limits.getOrDefault(use.getKey(), Long.MAX_VALUE))
                .map(use -> use + " is over " + limits.get(use.getKey()))
                .findFirst();
    }
}
