package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Result;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;

/** Finds out whether a record belongs to no transaction, even if an open one hides it from readers. */
final class PlainRecordCheck {
    private PlainRecordCheck() {}

    static void run(BatchFetches fetches, Leader leader, long offset, Consumer<Result<Boolean>> then) {
        ReceiptCheck.fetchBatchAt(
                fetches, leader, offset, Answers.onOk(then, share -> then.accept(judge(leader, share, offset))));
    }

    private static Result<Boolean> judge(Leader leader, PartitionData share, long offset) {
        if (share.errorCode() != Errors.NONE.code()) {
            return Answers.failure("read " + leader.partition(), Errors.forCode(share.errorCode()));
        }
        try {
            var batches = FetchResponse.recordsOrFail(share).batches().iterator();
            if (!batches.hasNext()) {
                return Result.ok(false);
            }
            RecordBatch batch = batches.next();
            return Result.ok(batch.baseOffset() <= offset && !batch.isTransactional() && !batch.isControlBatch());
        } catch (KafkaException e) {
            return Answers.refused(leader.partition() + " is damaged: " + e.getMessage());
        }
    }
}
