package dev.tidewater.engine.keyspace;

import java.util.stream.IntStream;

/**
 * Where a stage's partitions lie in its topic. Every term writes to every partition of a topic between stages, so a wide stage would cost a
 * batch for nearly every record. Its partitions therefore share a few of Kafka's, its <em>logs</em>, and each reader skips the others' keys.
 * Neighbours share, since plans keep those on one worker, which then reads the log once for them all.
 *
 * <pre>
 * partition  0  1  2  3  4  5  6
 * log        0  0  0  1  1  2  2
 * </pre>
 *
 * <p>Any other stage has as many logs as partitions. {@link #logOf} is part of the stored format and can never change.
 */
public record SharedLogs(int partitions, int logs) {
    /** With a worker for each partition, all their batches to all the logs should take no longer than this. */
    private static final int ROUND_MILLIS = 140;

    /** Each record is fetched by so many workers at most. */
    private static final int MAX_READERS = 32;

    public SharedLogs {
        if (logs > partitions || logs < Math.min(1, partitions)) {
            throw new IllegalArgumentException(partitions + " partitions cannot lie in " + logs + " logs");
        }
    }

    /** Shares no more than it must, since readers pay for every record that they skip. */
    public static SharedLogs toFit(int partitions, int batchesPerSecond) {
        long batchesPerRound = Math.max(1, (long) batchesPerSecond * ROUND_MILLIS / 1000);
        long readers = Math.min(MAX_READERS, Math.ceilDiv((long) partitions * partitions, batchesPerRound));
        return new SharedLogs(partitions, (int) Math.ceilDiv(partitions, readers));
    }

    public boolean areShared() {
        return logs < partitions;
    }

    /** How many partitions a log has at most. */
    public int mostReaders() {
        return Math.ceilDiv(partitions, logs);
    }

    /** A partition that an input has gained is its own log. */
    public int logOf(int partition) {
        return areShared() ? (int) ((long) partition * logs / partitions) : partition;
    }

    public int firstIn(int log) {
        return areShared() ? (int) Math.ceilDiv((long) log * partitions, logs) : log;
    }

    /** None for a partition of Kafka's that the stage does not use. */
    public IntStream partitionsIn(int log) {
        return IntStream.range(firstIn(log), Math.min(partitions, firstIn(log + 1)));
    }
}
