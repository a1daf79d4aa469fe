package dev.tidewater.adapters.kafka;

import dev.tidewater.adapters.kafka.SharedRequests.Question;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;

/** Asks leaders where an epoch ends in their logs: where the first later epoch begins, or -1 if the leader does not know. */
final class EpochEnds implements SharedRequests.Kind<Integer, Long> {
    private final Connections connections;

    EpochEnds(Connections connections) {
        this.connections = connections;
    }

    @Override
    public void send(
            Endpoint broker,
            Collection<Question<Integer>> questions,
            Consumer<Result<Map<Partition, Result<Long>>>> then) {
        Map<String, OffsetForLeaderTopic> topics = new HashMap<>();
        for (Question<Integer> question : questions) {
            topics.computeIfAbsent(question.partition().topic(), name -> new OffsetForLeaderTopic().setTopic(name))
                    .partitions()
                    .add(new OffsetForLeaderPartition()
                            .setPartition(question.partition().index())
                            .setCurrentLeaderEpoch(question.leader().epoch())
                            .setLeaderEpoch(question.about()));
        }
        OffsetForLeaderTopicCollection all = new OffsetForLeaderTopicCollection();
        all.addAll(topics.values());
        connections.send(
                broker,
                Lane.QUERY,
                OffsetsForLeaderEpochRequest.Builder.forConsumer(all),
                Connections.TIMEOUT_MILLIS,
                OffsetsForLeaderEpochResponse.class,
                result -> then.accept(result.map(EpochEnds::endsIn)));
    }

    private static Map<Partition, Result<Long>> endsIn(OffsetsForLeaderEpochResponse response) {
        Map<Partition, Result<Long>> ends = new HashMap<>();
        for (OffsetForLeaderTopicResult topic : response.data().topics()) {
            for (EpochEndOffset found : topic.partitions()) {
                Partition partition = new Partition(topic.topic(), found.partition());
                Errors error = Errors.forCode(found.errorCode());
                ends.put(
                        partition,
                        error == Errors.NONE
                                ? Result.ok(found.endOffset())
                                : Answers.failure("find the end of " + partition, error));
            }
        }
        return ends;
    }
}
