package dev.tidewater.verify.sim.ports;

import dev.tidewater.verify.sim.world.Dice;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Compacts one partition. It keeps the header of each remembered producer's last batch, as Kafka's cleaner does. */
final class Cleaner {
    private final ProducerStates producers;
    private final HiddenRecords hidden;

    /** The base offsets of the batches that it has removed, headers and all. */
    private final Set<Long> removed = new HashSet<>();

    Cleaner(ProducerStates producers, HiddenRecords hidden) {
        this.producers = producers;
        this.hidden = hidden;
    }

    /** Removes some batches, as if other producers had written their keys again. */
    void removeSome(List<StoredBatch> replicated, Dice dice) {
        for (StoredBatch batch : replicated) {
            if (dice.chance(0.6)) {
                removed.add(batch.base());
            }
        }
        keepLastHeaders(replicated);
    }

    /** Removes each record whose key comes again, and readers no longer get it. */
    void removeByKey(List<StoredBatch> replicated) {
        Set<String> later = new HashSet<>();
        for (StoredBatch batch : replicated.reversed()) {
            boolean anyKept = false;
            for (int i = batch.entries().size() - 1; i >= 0; i--) {
                if (later.add(Arrays.toString(batch.entries().get(i).key()))) {
                    anyKept = true;
                } else {
                    hidden.compact(batch.base() + i);
                }
            }
            if (!anyKept) {
                removed.add(batch.base());
            }
        }
        keepLastHeaders(replicated);
    }

    boolean hasRemoved(StoredBatch batch) {
        return removed.contains(batch.base());
    }

    void onCutBackTo(long end) {
        removed.removeIf(base -> base >= end);
    }

    void copyTo(Cleaner other) {
        other.removed.addAll(removed);
    }

    private void keepLastHeaders(List<StoredBatch> replicated) {
        long end = replicated.isEmpty() ? 0 : replicated.getLast().end();
        producers.lastBatchesUpTo(end).forEach(last -> removed.remove(last.base()));
    }
}
