package dev.tidewater.adapters.kafka;

import dev.tidewater.adapters.kafka.SharedRequests.Question;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;

/** Sends ListOffsets. Its questions are timestamps, and its answers offsets. */
final class OffsetQueries implements SharedRequests.Kind<Long, Long> {
    private final Connections connections;
    private final Lane lane;
    private final int replicaId;
    private final IsolationLevel isolation;

    /** @param replicaId a consumer is told the high watermark, and Kafka's debugging tools the end of the leader's log */
    OffsetQueries(Connections connections, Lane lane, int replicaId, IsolationLevel isolation) {
        this.lane = lane;
        this.isolation = isolation;
        this.replicaId = replicaId;
        this.connections = connections;
    }

    @Override
    public void send(
            Endpoint broker, Collection<Question<Long>> queries, Consumer<Result<Map<Partition, Result<Long>>>> then) {
        Map<String, ListOffsetsTopic> topics = new HashMap<>();
        for (Question<Long> query : queries) {
            Partition partition = query.partition();
            topics.computeIfAbsent(partition.topic(), name -> new ListOffsetsTopic().setName(name))
                    .partitions()
                    .add(new ListOffsetsPartition()
                            .setPartitionIndex(partition.index())
                            .setCurrentLeaderEpoch(query.leader().epoch())
                            .setTimestamp(query.about()));
        }
        ListOffsetsRequest.Builder request = ListOffsetsRequest.Builder.forConsumer(true, isolation)
                .setTimeoutMs(Connections.BROKER_TIMEOUT_MILLIS)
                .setTargetTimes(List.copyOf(topics.values()));
        connections.send(
                broker,
                lane,
                withReplicaId(request),
                Connections.TIMEOUT_MILLIS,
                ListOffsetsResponse.class,
                result -> then.accept(result.map(OffsetQueries::offsetsIn)));
    }

    private AbstractRequest.Builder<ListOffsetsRequest> withReplicaId(ListOffsetsRequest.Builder builder) {
        return new AbstractRequest.Builder<>(
                ApiKeys.LIST_OFFSETS, builder.oldestAllowedVersion(), builder.latestAllowedVersion()) {
            @Override
            public ListOffsetsRequest build(short version) {
                ListOffsetsRequest request = builder.build(version);
                request.data().setReplicaId(replicaId);
                return request;
            }
        };
    }

    private static Map<Partition, Result<Long>> offsetsIn(ListOffsetsResponse response) {
        Map<Partition, Result<Long>> offsets = new HashMap<>();
        for (ListOffsetsTopicResponse topic : response.topics()) {
            for (ListOffsetsPartitionResponse found : topic.partitions()) {
                Partition partition = new Partition(topic.name(), found.partitionIndex());
                Errors error = Errors.forCode(found.errorCode());
                offsets.put(
                        partition,
                        error == Errors.NONE
                                ? Result.ok(found.offset())
                                : Answers.failure("find an offset in " + partition, error));
            }
        }
        return offsets;
    }
}
