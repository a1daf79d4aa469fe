package dev.tidewater.verify.chaos.cluster;

import dev.tidewater.verify.chaos.clients.Routine;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;

/**
 * Waits for retention to empty partitions to which nobody should be writing.
 *
 * @param ends where they ended when the follower had read them
 */
record Expiry(Map<TopicPartition, Long> ends, Supplier<Map<TopicPartition, Long>> starts) {
    /** Says what went otherwise, if anything did. */
    Optional<String> await(Duration patience) {
        long deadlineNanos = System.nanoTime() + patience.toNanos();
        Map<TopicPartition, Long> now = starts.get();
        while (!isEmptied(now) && System.nanoTime() - deadlineNanos < 0) {
            Routine.sleep(200);
            now = starts.get();
        }
        return difference(now);
    }

    private boolean isEmptied(Map<TopicPartition, Long> now) {
        return ends.entrySet().stream().allMatch(end -> now.getOrDefault(end.getKey(), 0L) >= end.getValue());
    }

    private Optional<String> difference(Map<TopicPartition, Long> now) {
        return ends.entrySet().stream()
                .sorted(Comparator.comparing(end -> end.getKey().toString()))
                .flatMap(end -> difference(end.getKey(), now.getOrDefault(end.getKey(), 0L), end.getValue()).stream())
                .reduce((some, more) -> some + "; " + more);
    }

    private static Optional<String> difference(TopicPartition partition, long start, long end) {
        if (start > end) {
            return Optional.of("%s grew from %d to %d or more while the job was dead".formatted(partition, end, start));
        }
        return start < end
                ? Optional.of("Kafka keeps the records of %s from %d to %d".formatted(partition, start, end))
                : Optional.empty();
    }
}
