package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;

/** Asks a leader where an epoch ends in its log. */
final class EpochEnds {
    private EpochEnds() {}

    /** Answers with where the first later epoch begins, or with -1 if the leader does not know. */
    static void find(Connections connections, Leader leader, int epoch, Consumer<Result<Long>> then) {
        Partition partition = leader.partition();
        OffsetForLeaderTopicCollection topics = new OffsetForLeaderTopicCollection();
        topics.add(new OffsetForLeaderTopic()
                .setTopic(partition.topic())
                .setPartitions(List.of(new OffsetForLeaderPartition()
                        .setPartition(partition.index())
                        .setCurrentLeaderEpoch(leader.epoch())
                        .setLeaderEpoch(epoch))));
        connections.send(
                leader.broker(),
                Lane.QUERY,
                OffsetsForLeaderEpochRequest.Builder.forConsumer(topics),
                Connections.TIMEOUT_MILLIS,
                OffsetsForLeaderEpochResponse.class,
                Answers.onOk(then, response -> {
                    EpochEndOffset found = response.data()
                            .topics()
                            .iterator()
                            .next()
                            .partitions()
                            .getFirst();
                    Errors error = Errors.forCode(found.errorCode());
                    then.accept(
                            error == Errors.NONE
                                    ? Result.ok(found.endOffset())
                                    : Answers.failure("find the end of " + partition, error));
                }));
    }
}
