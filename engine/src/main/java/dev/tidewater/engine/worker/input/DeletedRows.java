package dev.tidewater.engine.worker.input;

import dev.tidewater.engine.port.InputLog;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.storage.checkpoint.PendingTombstones;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.BiConsumer;

/**
 * Keeps a table that is loading from keeping a row that was deleted before the load began. Each replica is compacted by itself, so one
 * may still have such a row while another has lost even its tombstone. If the lead passed from the first to the second, the row would
 * stay for ever.
 *
 * <p>So a read is used only after a {@link TombstoneScan} of the same replica. A row that no join could see is left out. Any
 * other is passed on, and its range notes the {@link PendingTombstones}. {@link TombstoneGuard} sees to those, and to deletions that are
 * younger than the load. A new owner scans for itself. One scan runs at a time, which bounds their memory.
 */
final class DeletedRows {
    private static final int MAX_READ_BYTES = 1 << 20;
    private static final long MAX_TOMBSTONE_BYTES = 64 << 20;

    private final InputLog log;
    private final int readBytes;
    private final long tombstoneBytes;
    private final BiConsumer<Integer, Result.Failed<Records>> onFailure;
    private final Runnable onScanEnded;
    private final Map<Integer, TombstoneScan> scans = new HashMap<>();

    /** The partitions whose scans are wanted. The first one's is running. */
    private final SequencedSet<Integer> line = new LinkedHashSet<>();

    DeletedRows(
            InputLog log,
            Settings settings,
            BiConsumer<Integer, Result.Failed<Records>> onFailure,
            Runnable onScanEnded) {
        this.log = log;
        this.readBytes = Math.min(MAX_READ_BYTES, settings.commitBytes());
        this.tombstoneBytes = Math.min(MAX_TOMBSTONE_BYTES, settings.cacheBytes() / 4);
        this.onFailure = onFailure;
        this.onScanEnded = onScanEnded;
    }

    boolean isScanning(int partition) {
        return !line.isEmpty() && line.contains(partition);
    }

    /**
     * Returns nothing if the read has to be made again after a scan, which this then begins.
     *
     * @param queues the partition's, of which any may take the read
     * @param hidingUntil a row is left out if a tombstone before this offset deletes it
     */
    Optional<Records> dropFrom(
            int partition, Partition source, long offset, Records records, List<InputQueue> queues, long hidingUntil) {
        List<InputQueue> loading = queues.stream()
                .filter(queue -> queue.readOffset() < queue.loadEnd())
                .toList();
        long loadEnd = loading.stream().mapToLong(InputQueue::loadEnd).max().orElse(0);
        if (loadEnd == 0) {
            forget(partition);
        }
        if (offset >= loadEnd || records.count() == 0 || records.servingEpoch() == Records.NO_EPOCH) {
            return Optional.of(records);
        }
        if (isScanning(partition)) {
            return Optional.empty();
        }
        TombstoneScan scan = scans.get(partition);
        if (scan == null || !scan.covers(source, offset, records, loadEnd)) {
            scans.put(
                    partition,
                    new TombstoneScan(source, records.servingEpoch(), offset, loadEnd, hidingUntil, tombstoneBytes));
        } else if (scan.isDone()) {
            loading.stream()
                    .flatMap(queue -> queue.appendTimes().stream())
                    .forEach(times -> scan.pending().ifPresent(times::expect));
            return Optional.of(records.without(scan::isHidden));
        }
        line.add(partition);
        if (line.size() == 1) {
            read(readBytes);
        }
        return Optional.empty();
    }

    /** No range of the partition is loading here any more. */
    void forget(int partition) {
        if (!isScanning(partition)) {
            scans.remove(partition);
        }
    }

    private void read(int bytes) {
        int partition = line.getFirst();
        TombstoneScan scan = Objects.requireNonNull(scans.get(partition));
        log.readOn(scan.source(), scan.nextOffset(), Records.NO_EPOCH, bytes, result -> {
            switch (result) {
                case Result.Ok<Records>(Records records) -> onRead(partition, scan, records);
                case Result.Failed<Records> failed -> onFailed(partition, scan, failed);
            }
        });
    }

    private void onRead(int partition, TombstoneScan scan, Records records) {
        if (!scan.isOfSameReplica(records)) {
            scans.remove(partition);
            endTurn();
            return;
        }
        if (records.nextOffset() > scan.nextOffset()) {
            scan.take(records);
        } else if (records.nextRecordBytes() == 0 && !scan.isMarking()) {
            // No replica has been compacted beyond an open transaction.
            scan.endHere();
        }
        if (scan.isDone()) {
            endTurn();
        } else {
            read(Math.max(readBytes, records.nextRecordBytes()));
        }
    }

    /** The next read of a range takes the scan up again, or meets the same fault where it can be mended. */
    private void onFailed(int partition, TombstoneScan scan, Result.Failed<Records> failed) {
        if (failed.fault() == Result.Fault.DAMAGED && !scan.isMarking()) {
            scan.endHere();
        } else {
            if (failed.fault() != Result.Fault.UNAVAILABLE) {
                scans.remove(partition);
            }
            onFailure.accept(partition, new Result.Failed<>(Result.Fault.UNAVAILABLE, failed.detail()));
        }
        endTurn();
    }

    private void endTurn() {
        line.removeFirst();
        if (!line.isEmpty()) {
            read(readBytes);
        }
        onScanEnded.run();
    }
}
