package dev.tidewater.engine.worker.commit;

import dev.tidewater.engine.journal.JournalRecord.OutputBatch;
import dev.tidewater.engine.journal.output.Publisher;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.CoverageSink;
import dev.tidewater.engine.port.Partition;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Bounds a term's unpublished outputs, and stops only the ranges that write to the partitions which hold them.
 *
 * <p>The partitions share one budget, and each is <b>full</b> when it holds twice as much as is still free. One that stalls thus
 * gets two thirds of the budget, and any number of them leave some for the rest. A range stops after an event that has written to
 * a full partition, until that has room again. Records count from when they are drafted, or a burst would overshoot by two commits.
 */
public final class OutputBackpressure {
    private static final int BUDGET_IN_COMMITS = 6;
    private static final int FULL_TO_FREE = 2;

    /** It leaves room for the commits that are on their way when a partition fills up. */
    private static final long MAX_BUDGET_BYTES = RecoveryPoints.MAX_CARRIED_BYTES - (2 << 20);

    private final Publisher publisher;
    private final CommitDraft draft;
    private final CommitSizeLimit commitSize;
    private final CoverageSink witness;
    private final Consumer<Partition> onWrite = this::onWrite;

    /** The full partitions that the range whose turn it is has written to. */
    private final Set<Partition> overfilled = new LinkedHashSet<>();

    private final Map<Epoch, List<Partition>> blocked = new HashMap<>();

    /** The batches of the commits that are sealed and do not count yet, oldest first. */
    private final Deque<List<OutputBatch>> sealed = new ArrayDeque<>();

    /** Filled only when some partition can be full. */
    private final Map<Partition, Long> sealedBytesByPartition = new HashMap<>();

    private long sealedBytes;

    OutputBackpressure(Publisher publisher, CommitDraft draft, CommitSizeLimit commitSize, CoverageSink witness) {
        this.publisher = publisher;
        this.draft = draft;
        this.commitSize = commitSize;
        this.witness = witness;
    }

    /** Whether the range whose turn it is may go on. */
    boolean hasRoom() {
        return overfilled.isEmpty() && !stopsAll();
    }

    public boolean blocks(Epoch epoch) {
        List<Partition> awaited = blocked.get(epoch);
        if (awaited != null && awaited.stream().noneMatch(this::isFull)) {
            blocked.remove(epoch);
        }
        return stopsAll() || blocked.containsKey(epoch);
    }

    /** Nothing is published during a turn, so the draft need be watched only if a partition can be full already. */
    void beginTurn() {
        draft.watchWrites(isFull(unpublishedBytes()) ? onWrite : null);
    }

    void endTurn(Epoch epoch) {
        draft.watchWrites(null);
        if (!overfilled.isEmpty()) {
            witness.saw(CoverageMark.RANGE_BLOCKED_BY_ITS_OUTPUT);
            blocked.put(epoch, List.copyOf(overfilled));
            overfilled.clear();
        }
    }

    void forget(Epoch epoch) {
        blocked.remove(epoch);
    }

    boolean isFull(Partition partition) {
        return isFull(unpublishedBytes()) && isFull(unpublishedBytes(partition));
    }

    void onSealed(List<OutputBatch> batches) {
        sealed.add(batches);
        sealedBytes += bytesOf(batches);
        sealedBytesByPartition.clear();
    }

    /** The oldest sealed commit goes to the publisher. */
    void onCounted() {
        sealedBytes -= bytesOf(sealed.removeFirst());
        sealedBytesByPartition.clear();
    }

    private static long bytesOf(List<OutputBatch> batches) {
        return batches.stream().mapToLong(batch -> batch.records().length).sum();
    }

    private long unpublishedBytes() {
        return publisher.backlogBytes() + sealedBytes + draft.bytes();
    }

    private long unpublishedBytes(Partition partition) {
        if (sealedBytesByPartition.isEmpty()) {
            sealed.stream()
                    .flatMap(List::stream)
                    .forEach(batch ->
                            sealedBytesByPartition.merge(batch.partition(), (long) batch.records().length, Long::sum));
        }
        return publisher.backlogBytes(partition)
                + sealedBytesByPartition.getOrDefault(partition, 0L)
                + draft.bytesFor(partition);
    }

    private void onWrite(Partition partition) {
        if (isFull(partition)) {
            overfilled.add(partition);
        }
    }

    private boolean isFull(long heldBytes) {
        long budgetBytes = Math.min((long) BUDGET_IN_COMMITS * commitSize.bytes(), MAX_BUDGET_BYTES);
        return heldBytes > 0 && heldBytes >= FULL_TO_FREE * (budgetBytes - unpublishedBytes());
    }

    /** A backlog that no commit can carry keeps the journal from being trimmed, so then the journal must stop growing. */
    private boolean stopsAll() {
        return publisher.backlogBytes() >= RecoveryPoints.MAX_CARRIED_BYTES;
    }
}
