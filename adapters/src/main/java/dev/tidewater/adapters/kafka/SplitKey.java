package dev.tidewater.adapters.kafka;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;

/** A key whose unread records may lie in several partitions. It is shown them all, and then says from where the next must come. */
final class SplitKey {
    /** Its records in one partition. */
    private static final class Share {
        final int partition;
        final long firstMillis;
        long latestMillis;
        int count;
        int taken;

        /** Kept only if the order goes by them. */
        long[] timestamps = {};

        Share(int partition, long firstMillis) {
            this.partition = partition;
            this.firstMillis = firstMillis;
            this.latestMillis = firstMillis;
        }
    }

    private final boolean byTimestamps;
    private final List<Share> shares = new ArrayList<>(2);

    SplitKey(KeyOrder order) {
        this.byTimestamps = order == KeyOrder.TIMESTAMPS;
    }

    /** One partition after another, each in its own order. */
    void add(int partition, long millis) {
        if (shares.isEmpty() || shares.getLast().partition != partition) {
            shares.add(new Share(partition, millis));
        }
        Share share = shares.getLast();
        if (byTimestamps) {
            if (share.count == share.timestamps.length) {
                share.timestamps = Arrays.copyOf(share.timestamps, 2 * share.count + 1);
            }
            share.timestamps[share.count] = millis;
        }
        share.latestMillis = Math.max(share.latestMillis, millis);
        share.count++;
    }

    /** @param age is lower for a partition that was the key's earlier */
    void sortBy(IntUnaryOperator age) {
        shares.sort(Comparator.comparingInt(share -> age.applyAsInt(share.partition)));
    }

    /** Says where its timestamps give another order than its partitions do, if they do. */
    Optional<String> disagreement() {
        for (int i = 1; i < shares.size(); i++) {
            Share older = shares.get(i - 1);
            Share newer = shares.get(i);
            if (older.latestMillis > newer.firstMillis) {
                return Optional.of(
                        "a record stamped %d in its old partition %d, and one stamped %d in its new partition %d"
                                .formatted(older.latestMillis, older.partition, newer.firstMillis, newer.partition));
            }
        }
        return Optional.empty();
    }

    boolean isDone() {
        return shares.isEmpty();
    }

    int nextPartition() {
        return next().partition;
    }

    void advance() {
        Share share = next();
        if (++share.taken == share.count) {
            shares.remove(share);
        }
    }

    /** The older partition wins a tie. */
    private Share next() {
        Share next = shares.getFirst();
        for (int i = 1; byTimestamps && i < shares.size(); i++) {
            Share other = shares.get(i);
            if (other.timestamps[other.taken] < next.timestamps[next.taken]) {
                next = other;
            }
        }
        return next;
    }
}
