package dev.tidewater.engine.time;

import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.Records;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The watermark of an internal topic: the lowest that has been marked, over every key hash of every partition that sends
 * to it. Going by hashes and not by senders means that their moves, splits and merges need no protocol. None of this is
 * stored: senders repeat their marks, and a new owner keeps its checkpoint's watermark until it has heard from them all.
 */
public final class Frontier implements WatermarkRule {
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

    private final Map<Integer, Steps> senders = new HashMap<>();

    /** How many partitions have each lowest watermark. */
    private final TreeMap<Long, Integer> lowest = new TreeMap<>();

    /** @param partitions those of all the stages that send to the topic, as the job numbers them */
    public Frontier(List<Integer> partitions) {
        partitions.forEach(partition -> senders.put(partition, new Steps()));
        lowest.put(NONE, partitions.size());
    }

    @Override
    public long after(Records records, int index) {
        if (isEvent(records, index)) {
            return NONE;
        }
        Envelope.marksOf(records, index).forEach(this::take);
        return Math.min(lowest.firstKey(), HOLD - 1);
    }

    @Override
    public boolean isEvent(Records records, int index) {
        return !Envelope.holdsMarks(records, index);
    }

    private void take(RangeWatermark mark) {
        Steps steps = senders.get(mark.range().partition());
        if (steps != null) {
            lowest.computeIfPresent(steps.lowest, (_, count) -> count == 1 ? null : count - 1);
            steps.raise(mark.range().slice(), mark.watermark());
            lowest.merge(steps.lowest, 1, Integer::sum);
        }
    }
}
