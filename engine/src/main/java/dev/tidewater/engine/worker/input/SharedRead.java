package dev.tidewater.engine.worker.input;

import dev.tidewater.api.Partitioner;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.SharedLogs;
import dev.tidewater.engine.port.Records;
import java.util.Arrays;

/**
 * One read of a {@linkplain SharedLogs shared log}, sorted by partition. A range is given only its own partition's records and the marks,
 * so it sees what it would in a log of its own, with gaps in the offsets.
 */
final class SharedRead {
    private static final int NONE = -1;

    private final Records records;
    private final int firstPartition;

    /** Each partition's records form a chain in the order of the log, and so do the marks, whose head is the last. */
    private final int[] heads;

    private final int[] lengths;
    private final int[] next;

    SharedRead(Records records, SharedLogs logs, int log) {
        this.records = records;
        this.firstPartition = logs.firstIn(log);
        int readers = logs.firstIn(log + 1) - firstPartition;
        this.heads = new int[readers + 1];
        this.lengths = new int[readers + 1];
        this.next = new int[records.count()];
        Arrays.fill(heads, NONE);
        for (int i = next.length - 1; i >= 0; i--) {
            int keyLength = records.keyLengths()[i];
            int chain = readers;
            if (keyLength >= 0) {
                int partition = Keys.partition(
                        Partitioner.MURMUR2, records.data(), records.keyStarts()[i], keyLength, logs.partitions());
                // A key of another log goes to a range that rejects it as misplaced, so that it is not passed unseen.
                chain = Math.clamp(partition - firstPartition, 0, readers - 1);
            }
            next[i] = heads[chain];
            heads[chain] = i;
            lengths[chain]++;
        }
    }

    /** @param partition by its number in the stage */
    Records of(int partition) {
        int own = heads[partition - firstPartition];
        int mark = heads[heads.length - 1];
        int[] indexes = new int[lengths[partition - firstPartition] + lengths[lengths.length - 1]];
        for (int i = 0; i < indexes.length; i++) {
            if (mark == NONE || (own != NONE && own < mark)) {
                indexes[i] = own;
                own = next[own];
            } else {
                indexes[i] = mark;
                mark = next[mark];
            }
        }
        return records.copyOf(indexes);
    }
}
