package dev.tidewater.adapters.kafka;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;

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

        String describe() {
            return "records stamped " + firstMillis + " to " + latestMillis + " in partition " + partition;
        }
    }

    private final boolean byTimestamps;
    private final List<Share> shares = new ArrayList<>(2);

    SplitKey(KeyOrder.By order) {
        this.byTimestamps = order == KeyOrder.By.TIMESTAMPS;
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

    /** Puts its partitions in order. Returns two of them, with their timestamps, whose order is in doubt. */
    Optional<String> sort(KeyOrder.By order, KeyHomes homes) {
        shares.sort(Comparator.comparingInt(share -> homes.ageOf(share.partition)));
        return switch (order) {
            case TIMESTAMPS -> Optional.empty();
            case PARTITIONS -> findPair((first, second) -> !homes.precedes(first.partition, second.partition));
            case AGREEMENT -> sortByAgreement(homes);
        };
    }

    /** Whether its partitions alone give its order. They do not if it may have come back to one. */
    boolean isOrderedBy(KeyHomes homes) {
        return homes.isComplete()
                && findPair((one, other) -> !homes.precedes(one.partition, other.partition)
                                && !homes.precedes(other.partition, one.partition))
                        .isEmpty();
    }

    private Optional<String> sortByAgreement(KeyHomes homes) {
        if (isOrderedBy(homes)) {
            return findPair((first, second) -> first.latestMillis > second.firstMillis);
        }
        shares.sort(Comparator.comparingLong(share -> share.firstMillis));
        return findPair((first, second) ->
                first.latestMillis >= second.firstMillis || homes.precedes(second.partition, first.partition));
    }

    private Optional<String> findPair(BiPredicate<Share, Share> isInDoubt) {
        for (int index = 1; index < shares.size(); index++) {
            Share second = shares.get(index);
            for (Share first : shares.subList(0, index)) {
                if (isInDoubt.test(first, second)) {
                    return Optional.of(first.describe() + ", and " + second.describe());
                }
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
