package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Result.Done;
import dev.tidewater.engine.storage.checkpoint.LeaderEpochEnd;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;

/** Looks whether a log still has the batch that a reader found before an offset. */
record LastBatch(Connections connections, Offsets offsets, Leader leader, long offset, long fingerprint) {
    static final long NONE = 0;

    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Duration PAUSE = Duration.ofMillis(100);

    /** The checksum leaves the offset out. This many of its bits keep the whole exact in any reader of JSON. */
    private static final long OFFSET_MASK = (1 << 19) - 1;

    /** None for a batch that compaction has written again, since its checksum is no longer the sender's. */
    static long fingerprintOf(RecordBatch batch) {
        Integer count = batch.countOrNull();
        boolean whole = count != null && count == batch.nextOffset() - batch.baseOffset();
        return whole && batch.deleteHorizonMs().isEmpty()
                ? (((batch.baseOffset() & OFFSET_MASK) + 1) << Integer.SIZE) | batch.checksum()
                : NONE;
    }

    /** For a command, which may block. */
    static boolean isLost(Log log, Partition partition, LeaderEpochEnd read) {
        long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
        while (true) {
            CompletableFuture<Result<Done>> answer = new CompletableFuture<>();
            log.recheck(partition, read.offset(), read.lastBatch(), answer::complete);
            if (!(answer.join() instanceof Result.Failed<Done> failed)) {
                return false;
            }
            if (failed.fault() == Result.Fault.TRUNCATED) {
                return true;
            }
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new KafkaException("cannot read " + partition + ": " + failed.detail());
            }
            LockSupport.parkNanos(PAUSE.toNanos());
        }
    }

    void check(Consumer<Result<Done>> then) {
        new BatchFetches(connections, offsets)
                .fetch(leader, offset - 1, 1, Answers.onOk(then, share -> compare(share, then)));
    }

    private void compare(PartitionData share, Consumer<Result<Done>> then) {
        Errors error = Errors.forCode(share.errorCode());
        if (error != Errors.NONE && error != Errors.OFFSET_OUT_OF_RANGE) {
            then.accept(Answers.failure("read " + leader.partition(), error));
        } else if (error != Errors.NONE || !FetchedRecords.hasWholeBatch(share)) {
            explainAbsence(then);
        } else if (differs(share)) {
            // The broker may be a deposed leader, with a tail that nobody has read.
            offsets.end(leader, Answers.onOk(then, _ -> then.accept(lost("has other records there now"))));
        } else {
            then.accept(Answers.DONE);
        }
    }

    private boolean differs(PartitionData share) {
        try {
            RecordBatch batch =
                    FetchResponse.recordsOrFail(share).batches().iterator().next();
            long found = batch.baseOffset() < offset ? fingerprintOf(batch) : NONE;
            return found != NONE && found != fingerprint;
        } catch (KafkaException _) {
            // The batch that was read was sound.
            return true;
        }
    }

    private void explainAbsence(Consumer<Result<Done>> then) {
        offsets.end(
                leader,
                Answers.onOk(
                        then,
                        end -> offsets.extentAt(leader, Answers.onOk(then, extent -> {
                            if (end < offset) {
                                then.accept(lost("ends at " + end + " now"));
                            } else if (extent.start() >= offset) {
                                then.accept(Answers.DONE);
                            } else {
                                then.accept(
                                        Answers.unavailable(leader.partition() + " gave no batch at " + (offset - 1)));
                            }
                        }))));
    }

    private Result<Done> lost(String finding) {
        return Result.failed(
                Result.Fault.TRUNCATED,
                leader.partition() + " was cut back after it had been read up to " + offset + ", and " + finding);
    }
}
