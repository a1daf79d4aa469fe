package dev.tidewater.verify.sim.ports;

import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;

/** What a partition has replicated and yet does not give to a reader. */
final class HiddenRecords {
    private final TreeSet<Long> openTransactions = new TreeSet<>();
    private final Set<Long> removed = new HashSet<>();
    private final Set<Long> compacted = new HashSet<>();

    void open(long firstOffset) {
        openTransactions.add(firstOffset);
    }

    void close(long firstOffset) {
        openTransactions.remove(firstOffset);
    }

    /** For a record that was aborted or compacted away. */
    void remove(long offset) {
        removed.add(offset);
    }

    void compact(long offset) {
        remove(offset);
        compacted.add(offset);
    }

    void undoCompaction() {
        removed.removeAll(compacted);
        compacted.clear();
    }

    boolean isCompacted(long offset) {
        return !compacted.isEmpty() && compacted.contains(offset);
    }

    boolean isRemoved(long offset) {
        return !removed.isEmpty() && removed.contains(offset);
    }

    /** Kafka's last stable offset. */
    long stableEnd(long end) {
        return openTransactions.isEmpty() ? end : Math.min(end, openTransactions.first());
    }

    void copyTo(HiddenRecords other) {
        other.openTransactions.addAll(openTransactions);
        other.removed.addAll(removed);
        other.compacted.addAll(compacted);
    }
}
