package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.LateCopy;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.TopicId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;

/** One search of a partition's batch headers for a {@link LateCopy}. */
final class RepeatSearch {
    private static final int FETCH_BYTES = 4 << 20;

    private final BatchFetches fetches;
    private final Leader leader;
    private final TopicId topicId;
    private final LateCopy copy;
    private final Consumer<Result<List<LateCopy.Repeat>>> then;
    private final List<LateCopy.Repeat> found = new ArrayList<>();

    RepeatSearch(BatchFetches fetches, Leader leader, LateCopy copy, Consumer<Result<List<LateCopy.Repeat>>> then) {
        this.fetches = fetches;
        this.leader = leader;
        this.topicId = Leader.idOf(leader.topicId());
        this.copy = copy;
        this.then = then;
    }

    void start(Offsets offsets, Position from) {
        long offset = from.topicId().contradicts(topicId) ? 0 : from.offset();
        offsets.extentAt(leader, Answers.onOk(then, extent -> fetch(Math.max(offset, extent.start()), extent.end())));
    }

    private void fetch(long offset, long end) {
        if (offset >= end) {
            then.accept(Result.ok(List.copyOf(found)));
            return;
        }
        fetches.fetch(leader, offset, FETCH_BYTES, Answers.onOk(then, share -> receive(share, offset, end)));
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
                Position start = new Position(topicId, batch.baseOffset(), batch.partitionLeaderEpoch());
                if (batch.producerId() == copy.producerId() && copy.isRepeatedBy(start, batch.baseSequence())) {
                    found.add(new LateCopy.Repeat(leader.partitionWithId(), batch.baseOffset(), batch.lastOffset()));
                }
                next = batch.nextOffset();
            }
        } catch (KafkaException e) {
            then.accept(Answers.refused(leader.partition() + " is damaged at offset " + next + ": " + e.getMessage()));
            return;
        }
        // If there was nothing, compaction has left nothing before the end.
        fetch(next > offset ? next : end, end);
    }
}
