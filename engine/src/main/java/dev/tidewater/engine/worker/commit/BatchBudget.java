package dev.tidewater.engine.worker.commit;

import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.PartitionIds;
import dev.tidewater.engine.keyspace.Range;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How many batches a term may send to a topic between stages. A small batch costs the brokers about as much as a thousand records in a large
 * one, and every term writes to every partition. So the job has one budget, and a term has the share of it that it has of the job's partitions.
 * A job with a few workers never uses its budget up. See journal/decisions/a-wide-keyby.md.
 */
public final class BatchBudget {
    /** A batch that has nothing but watermarks counts as so many. */
    private static final int BATCHES_PER_MARK = 8;

    private static final int BATCHES_PER_EMPTY_COMMIT = 16;

    private static final long LEAST_NANOS_PER_BATCH = 200_000;
    private static final long LEAST_NANOS_PER_MARK = 1_000_000;

    /** The budget gives way before a record waits longer than this, or a watermark longer than the next. */
    private static final long LONGEST_ROUND_NANOS = Duration.ofMillis(333).toNanos();

    private static final long LONGEST_ROUND_OF_MARKS_NANOS =
            Duration.ofSeconds(1).toNanos();

    private final int jobsBatchesPerSecond;

    /** How many terms the job would have if all had as much as this one. */
    private double terms = 1;

    BatchBudget(int jobsBatchesPerSecond) {
        this.jobsBatchesPerSecond = jobsBatchesPerSecond;
    }

    /** A term counts as having a whole partition at least, since a small part may be the busiest. */
    void onAssigned(PartitionIds ids, Stream<Range> open) {
        Map<Integer, Double> partitionsByStage = open.filter(range -> ids.has(range.partition()))
                .collect(Collectors.groupingBy(
                        range -> ids.stageOf(range.partition()),
                        Collectors.summingDouble(range ->
                                (double) (range.slice().until() - range.slice().from()) / Keys.HASH_LIMIT)));
        terms = partitionsByStage.entrySet().stream()
                .mapToDouble(own -> ids.ofStage(own.getKey()).partitions() / Math.max(1, own.getValue()))
                .min()
                .orElse(terms);
    }

    /** What one batch takes of the budget. */
    long nanosPerBatch() {
        return Math.max(LEAST_NANOS_PER_BATCH, nanosFor(1));
    }

    /** The same in a topic with so many partitions. */
    long nanosPerBatch(int partitions) {
        return Math.max(LEAST_NANOS_PER_BATCH, Math.min(nanosPerBatch(), LONGEST_ROUND_NANOS / partitions));
    }

    /** What a batch takes there that is sent only for a watermark. */
    public long nanosPerMark(int partitions) {
        return Math.max(
                LEAST_NANOS_PER_MARK, Math.min(nanosFor(BATCHES_PER_MARK), LONGEST_ROUND_OF_MARKS_NANOS / partitions));
    }

    /** How long a commit may be put off that has nothing but offsets in topics between stages. */
    long nanosPerEmptyCommit() {
        return nanosFor(BATCHES_PER_EMPTY_COMMIT);
    }

    private long nanosFor(int batches) {
        return (long) (terms * batches * Duration.ofSeconds(1).toNanos() / jobsBatchesPerSecond);
    }
}
