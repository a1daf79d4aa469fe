package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Receipt;
import dev.tidewater.engine.port.Result;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;

/** One look at whether a partition still has what it acknowledged. Every request names the epoch of one confirmed leader. */
final class ReceiptCheck {
    /** A broker sends the first batch whole, whatever the limit, and no more is needed. */
    private static final int FETCH_BYTES = 1 << 10;

    private final Routes routes;
    private final Connections connections;
    private final Offsets offsets;
    private final Leader leader;
    private final Receipt receipt;
    private final Consumer<Result<Boolean>> then;

    ReceiptCheck(
            Routes routes,
            Connections connections,
            Offsets offsets,
            Leader leader,
            Receipt receipt,
            Consumer<Result<Boolean>> then) {
        this.routes = routes;
        this.connections = connections;
        this.offsets = offsets;
        this.leader = leader;
        this.receipt = receipt;
        this.then = then;
    }

    void start() {
        offsets.end(
                leader,
                Answers.onOk(
                        then,
                        _ -> offsets.endOfEpoch(leader, receipt.end().leaderEpoch(), Answers.onOk(then, this::judge))));
    }

    static void findBatch(
            BatchFetches fetches, Leader leader, long end, Consumer<Result<Optional<Receipt.Batch>>> then) {
        fetchBatchAt(
                fetches,
                leader,
                Math.max(0, end - 1),
                Answers.onOk(then, share -> then.accept(batchEndingAt(end, leader, share))));
    }

    static void fetchBatchAt(BatchFetches fetches, Leader leader, long offset, Consumer<Result<PartitionData>> then) {
        fetches.fetch(leader, offset, FETCH_BYTES, then);
    }

    private static Result<Optional<Receipt.Batch>> batchEndingAt(long end, Leader leader, PartitionData share) {
        Errors error = Errors.forCode(share.errorCode());
        if (error == Errors.OFFSET_OUT_OF_RANGE || end == 0) {
            return Result.ok(Optional.empty());
        }
        if (error == Errors.NONE && !FetchedRecords.hasWholeBatch(share) && share.highWatermark() >= end) {
            // Compaction has left nothing from there on.
            return Result.ok(Optional.empty());
        }
        if (error != Errors.NONE || !FetchedRecords.hasWholeBatch(share)) {
            return Answers.unavailable(leader.partition() + " gave no batch");
        }
        try {
            RecordBatch batch =
                    FetchResponse.recordsOrFail(share).batches().iterator().next();
            return Result.ok(nameOf(batch).filter(_ -> batch.nextOffset() == end));
        } catch (KafkaException _) {
            return Result.ok(Optional.empty());
        }
    }

    /** Batches with no sequence differ only by their checksums, which say nothing once compaction has been at them. */
    private static Optional<Receipt.Batch> nameOf(RecordBatch batch) {
        if (batch.lastSequence() != RecordBatch.NO_SEQUENCE) {
            return Optional.of(new Receipt.Batch(batch.producerId(), batch.lastSequence()));
        }
        return LastBatch.fingerprintOf(batch) == LastBatch.NONE
                ? Optional.empty()
                : Optional.of(new Receipt.Batch(batch.producerId(), (int) batch.checksum()));
    }

    private void judge(long epochEnd) {
        offsets.extentAt(
                leader,
                Answers.onOk(
                        then,
                        extent -> receipt.isLost(leader.positionAt(extent.end()), extent.start(), epochEnd)
                                .filter(lost -> lost || !mayBeHidden(extent.start()))
                                .ifPresentOrElse(this::answer, this::fetchBatch)));
    }

    /** An old broker can lose a tail within one epoch, and then only the batch tells. */
    private boolean mayBeHidden(long logStart) {
        return connections.visits().unseenRestarts() != Visits.NONE
                && receipt.batch().isPresent()
                && logStart < receipt.end().offset();
    }

    /** The requests went by name, so they may have reached a topic that has only just taken it. */
    private void answer(boolean lost) {
        if (!lost) {
            then.accept(Result.ok(false));
            return;
        }
        routes.findAfresh(
                receipt.partition(),
                Answers.onOk(
                        then,
                        now -> then.accept(
                                Result.ok(!receipt.end().topicId().contradicts(Leader.idOf(now.topicId()))))));
    }

    private void fetchBatch() {
        fetchBatchAt(
                new BatchFetches(connections, offsets),
                leader,
                receipt.end().offset() - 1,
                Answers.onOk(
                        then,
                        share -> Answers.<Boolean, Boolean>onOk(then, this::answer)
                                .accept(compare(share))));
    }

    private Result<Boolean> compare(PartitionData share) {
        if (share.errorCode() != Errors.NONE.code()) {
            return Answers.failure("read " + leader.partition(), Errors.forCode(share.errorCode()));
        }
        try {
            for (RecordBatch batch : FetchResponse.recordsOrFail(share).batches()) {
                // If it begins later, compaction has removed the batch that would tell.
                if (batch.nextOffset() >= receipt.end().offset()) {
                    Receipt.Batch named = receipt.batch().orElseThrow();
                    boolean differs = batch.producerId() != named.producerId()
                            || nameOf(batch)
                                    .filter(found -> !found.equals(named))
                                    .isPresent();
                    return Result.ok(batch.baseOffset() < receipt.end().offset() && differs);
                }
            }
        } catch (KafkaException e) {
            return Answers.refused(leader.partition() + " is damaged: " + e.getMessage());
        }
        return Answers.unavailable(leader.partition() + " gave no batch");
    }
}
