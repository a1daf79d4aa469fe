package dev.tidewater.engine.controller.tables;

import dev.tidewater.engine.keyspace.EarlierCounts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What a read of a whole grown topic shows of its past. A partition's <i>older part</i> ends with its last record whose key has
 * since gone to another partition.
 */
final class TopicHistory {
    private final long[] starts;
    private final long[] olderPartEnds;
    private final long[] firstGaps;

    /** The earlier counts that would each explain, alone, every record that has been seen away from its key's partition. */
    private final List<Integer> soleCounts = new ArrayList<>();

    TopicHistory(int partitions) {
        starts = new long[partitions];
        olderPartEnds = new long[partitions];
        firstGaps = new long[partitions];
        Arrays.fill(firstGaps, Long.MAX_VALUE);
        IntStream.range(1, partitions).forEach(soleCounts::add);
    }

    void onStart(int partition, long offset) {
        starts[partition] = offset;
        olderPartEnds[partition] = offset;
    }

    void onGap(int partition, long offset) {
        firstGaps[partition] = Math.min(firstGaps[partition], offset);
    }

    void onMovedKey(int partition, long offset, EarlierCounts key) {
        olderPartEnds[partition] = offset + 1;
        soleCounts.removeIf(count -> key.partitionAmong(count) != partition);
    }

    int partitions() {
        return starts.length;
    }

    long olderPartEnd(int partition) {
        return olderPartEnds[partition];
    }

    boolean hasGrownOnce() {
        return !soleCounts.isEmpty();
    }

    boolean isTrimmed(int partition) {
        return starts[partition] > 0;
    }

    boolean isCompacted(int partition) {
        return firstGaps[partition] < Long.MAX_VALUE;
    }

    boolean hasGapInAnOlderPart() {
        return IntStream.range(0, partitions()).anyMatch(partition -> firstGaps[partition] < olderPartEnds[partition]);
    }
}
