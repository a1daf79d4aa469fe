package dev.tidewater.engine.time;

import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Slice;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The lowest time that has been marked, over every key hash of some partitions. Going by hashes and not by senders means that their
 * moves, splits and merges need no protocol.
 */
public final class LowestMark {
    private static final long NONE = WatermarkRule.NONE;

    /** One sending partition. Each entry is the watermark from its hash up to the next entry's. */
    private static final class Steps {
        final TreeMap<Integer, Long> byHash = new TreeMap<>(Map.of(0, NONE));
        long lowest = NONE;

        void raise(Slice slice, long watermark) {
            cutAt(slice.from());
            cutAt(slice.until());
            byHash.subMap(slice.from(), slice.until()).replaceAll((_, earlier) -> Math.max(earlier, watermark));
            joinEqualNeighbours();
            lowest = Collections.min(byHash.values());
        }

        private void cutAt(int hash) {
            if (hash < Keys.HASH_LIMIT) {
                byHash.put(hash, byHash.floorEntry(hash).getValue());
            }
        }

        private void joinEqualNeighbours() {
            Iterator<Long> steps = byHash.values().iterator();
            long previous = steps.next();
            while (steps.hasNext()) {
                long next = steps.next();
                if (next == previous) {
                    steps.remove();
                }
                previous = next;
            }
        }
    }

    private final Map<Integer, Steps> senders = new TreeMap<>();

    /** How many partitions have each lowest watermark. */
    private final TreeMap<Long, Integer> lowest = new TreeMap<>();

    /** @param partitions as the job numbers them */
    public LowestMark(List<Integer> partitions) {
        partitions.forEach(partition -> senders.put(partition, new Steps()));
        lowest.put(NONE, partitions.size());
    }

    public long lowest() {
        return lowest.firstKey();
    }

    /** The first of the partitions that hold it back. */
    public int lowestPartition() {
        return senders.entrySet().stream()
                .filter(sender -> sender.getValue().lowest == lowest())
                .findFirst()
                .orElseThrow()
                .getKey();
    }

    /** Ignores a mark of any other partition. */
    public void raise(RangeWatermark mark) {
        Steps steps = senders.get(mark.range().partition());
        if (steps != null) {
            lowest.computeIfPresent(steps.lowest, (_, count) -> count == 1 ? null : count - 1);
            steps.raise(mark.range().slice(), mark.watermark());
            lowest.merge(steps.lowest, 1, Integer::sum);
        }
    }
}
