package dev.tidewater.engine.worker.task;

import dev.tidewater.engine.keyspace.PartitionHistory;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.time.Watermark;
import dev.tidewater.engine.worker.call.JobCall;
import dev.tidewater.engine.worker.input.InputBatch;
import dev.tidewater.engine.worker.state.KeyHandle;
import dev.tidewater.engine.worker.state.StateBackend;
import org.jspecify.annotations.Nullable;

/** Finds the key of each of a range's records, and tells which records have none that belongs here. */
final class RangeKeys {
    /** Stands for every key of a stage that keeps no state. */
    private static final byte[] NO_KEY = {};

    private final JobCall<?, ?> call;
    private final StateBackend backend;
    private final int partition;
    private final Checkpoint start;
    private final JobTopology layout;
    private final PartitionHistory history;
    private final boolean mayHaveKeysAhead;

    RangeKeys(JobCall<?, ?> call, StateBackend backend, JobTopology layout, Checkpoint start) {
        this.call = call;
        this.backend = backend;
        this.partition = start.range().partition();
        this.layout = layout;
        this.history = layout.historyOf(start.epoch(), start.range());
        this.start = start;
        boolean takesTurns = start.broadcastPast().flatMap(BroadcastPast::turns).isPresent();
        this.mayHaveKeysAhead = (!start.added().isEmpty() || takesTurns)
                && start.segments().stream().anyMatch(segment -> segment.watermark() > start.watermark());
    }

    /** Null for a record that the job's function is not called for. */
    @Nullable
    KeyHandle keyIfCallable(InputBatch batch, int index) {
        Records records = batch.records();
        if (records.isOversized(index)) {
            return null;
        }
        if (!call.isKeyed()) {
            return backend.open(NO_KEY);
        }
        return hasKey(records, index) && !isMisplaced(batch, index)
                ? backend.open(
                        batch.hashes()[index], records.data(), records.keyStarts()[index], records.keyLengths()[index])
                : null;
    }

    boolean hasKey(Records records, int index) {
        return records.keyLengths()[index] >= (call.stage().isInternal() ? 0 : 1);
    }

    /**
     * A merged range can have keys that are ahead of its own watermark. This is as of the epoch's start, since a commit's watermark moves
     * on while that of the pending timers stands still.
     */
    long leastWatermarkOf(KeyHandle key) {
        return leastWatermarkOf(key.hash());
    }

    long leastWatermarkOf(int hash) {
        return start.watermarkOf(hash);
    }

    /** With several sources, a key can have an event in one while the range has yet to catch up with it in another. Or the range may wait for other keys' turns. */
    Watermark watermarkForEventOf(KeyHandle key, Watermark ofRange) {
        return mayHaveKeysAhead ? ofRange.raisedTo(leastWatermarkOf(key)) : ofRange;
    }

    private boolean isMisplaced(InputBatch batch, int index) {
        Records records = batch.records();
        int from = records.keyStarts()[index];
        int length = records.keyLengths()[index];
        return call.partitionOf(records.data(), from, length) != partition
                || (batch.partition() != partition
                        && !history.explains(
                                call.stage().partitioner(),
                                records.data(),
                                from,
                                length,
                                layout.ids().indexOf(batch.partition())));
    }
}
