package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Result;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * One search for a producer's last sequence, through the batch headers from a time to the high watermark. Every request
 * names the same leader epoch, so the answer describes one leader's log or the search fails.
 */
final class SequenceScan {
    private static final int FETCH_BYTES = 4 << 20;

    private final Connections connections;
    private final Leader leader;
    private final long producerId;
    private final Consumer<Result<OptionalInt>> then;
    private OptionalInt lastSeen = OptionalInt.empty();

    SequenceScan(Connections connections, Leader leader, long producerId, Consumer<Result<OptionalInt>> then) {
        this.connections = connections;
        this.leader = leader;
        this.producerId = producerId;
        this.then = then;
    }

    void start(Offsets offsets, long sinceMillis) {
        offsets.end(
                leader,
                Answers.onOk(
                        then,
                        end -> offsets.firstSince(
                                leader, sinceMillis, Answers.onOk(then, first -> scan(first < 0 ? end : first, end)))));
    }

    private void scan(long offset, long end) {
        if (offset >= end) {
            then.accept(Result.ok(lastSeen));
            return;
        }
        Fetch fetch = new Fetch();
        fetch.add(leader, offset, FETCH_BYTES);
        // Somebody else's open transaction must not hide our batches behind it.
        fetch.send(
                connections,
                leader.broker(),
                Lane.READ,
                IsolationLevel.READ_UNCOMMITTED,
                0,
                Answers.onOk(then, response -> receive(Fetch.share(leader, response), offset, end)));
    }

    private void receive(PartitionData share, long offset, long end) {
        if (share.errorCode() != Errors.NONE.code()) {
            then.accept(Answers.failure("read " + leader.partition(), Errors.forCode(share.errorCode())));
            return;
        }
        long next = offset;
        try {
            for (RecordBatch batch : FetchResponse.recordsOrFail(share).batches()) {
                batch.ensureValid();
                if (batch.producerId() == producerId) {
                    lastSeen = OptionalInt.of(batch.lastSequence());
                }
                next = batch.nextOffset();
            }
        } catch (KafkaException e) {
            then.accept(Answers.refused(leader.partition() + " is damaged at offset " + next + ": " + e.getMessage()));
            return;
        }
        if (next > offset) {
            scan(next, end);
        } else {
            then.accept(
                    Answers.unavailable(leader.partition() + " gave nothing at offset " + offset + ", before its end"));
        }
    }
}
