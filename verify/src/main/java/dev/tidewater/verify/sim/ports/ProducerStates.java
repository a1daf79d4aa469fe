package dev.tidewater.verify.sim.ports;

import dev.tidewater.verify.sim.world.Coverage;
import dev.tidewater.verify.sim.world.Situation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * What a partition's leader knows of producers. It takes that from its batches, the unreplicated ones included, and forgets
 * a producer by the stamp on its last, as a broker does. So the knowledge outlives records that are deleted or compacted,
 * until a replica is rebuilt from what is left.
 */
final class ProducerStates {
    private static final int REMEMBERED_BATCHES = 5;

    private final Coverage coverage;
    private final List<StoredBatch> log;
    private final LongSupplier nowMillis;

    /** By producer id, the offset before which its batches are forgotten. */
    private final Map<Long, Long> forgottenBefore = new HashMap<>();

    private long expiryMillis = SimPartition.PRODUCER_EXPIRY_MILLIS;

    /** @param log every batch that the partition has had, which it goes on changing */
    ProducerStates(Coverage coverage, List<StoredBatch> log, LongSupplier nowMillis) {
        this.coverage = coverage;
        this.log = log;
        this.nowMillis = nowMillis;
    }

    void setExpiryMillis(long millis) {
        expiryMillis = millis;
    }

    /** Newest first. A broker looks for expired producers now and then; this one has always just done so. */
    List<StoredBatch> batchesOf(long producerId) {
        List<StoredBatch> found = new ArrayList<>();
        int oldest = StoredBatch.firstEndingAfter(log, forgottenBefore.getOrDefault(producerId, 0L));
        for (int i = log.size() - 1; i >= oldest && found.size() < REMEMBERED_BATCHES; i--) {
            if (log.get(i).producerId() == producerId) {
                found.add(log.get(i));
            }
        }
        if (found.isEmpty() || !hasExpired(found.getFirst())) {
            return found;
        }
        coverage.reached(Situation.PRODUCER_FORGOTTEN);
        forgottenBefore.put(producerId, found.getFirst().end());
        return List.of();
    }

    /** Of each producer that it remembers, the last batch that ends by an offset. */
    List<StoredBatch> lastBatchesUpTo(long offset) {
        return producers().stream()
                .flatMap(id -> batchesOf(id).stream()
                        .filter(batch -> batch.end() <= offset)
                        .limit(1))
                .toList();
    }

    boolean hasEverForgotten(long producerId) {
        return forgottenBefore.containsKey(producerId);
    }

    /** A new replica knows only the producers whose batches it could still fetch. */
    void rebuildFrom(long offset) {
        for (long id : producers()) {
            if (batchesOf(id).stream().limit(1).anyMatch(last -> last.end() <= offset)) {
                coverage.reached(Situation.PRODUCER_LOST_IN_A_REASSIGNMENT);
            }
            forgottenBefore.merge(id, offset, Math::max);
        }
    }

    void onCutBackTo(long end) {
        forgottenBefore.replaceAll((_, offset) -> Math.min(offset, end));
    }

    void copyTo(ProducerStates other) {
        other.forgottenBefore.putAll(forgottenBefore);
    }

    private boolean hasExpired(StoredBatch batch) {
        return nowMillis.getAsLong() - batch.millis() >= expiryMillis;
    }

    private List<Long> producers() {
        return log.stream().map(StoredBatch::producerId).distinct().toList();
    }
}
