package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;

/** Sends ListOffsets. All that wait for a broker share a request, since every idle partition asks several times a second. */
final class OffsetQueries {
    private record Query(Leader leader, long timestamp, Consumer<Result<Long>> then) {}

    private final Connections connections;
    private final int replicaId;
    private final Map<Endpoint, List<Query>> waiting = new HashMap<>();
    private final Set<Endpoint> inFlight = new HashSet<>();

    /** @param replicaId a consumer is told the high watermark, and Kafka's debugging tools the end of the leader's log */
    OffsetQueries(Connections connections, int replicaId) {
        this.replicaId = replicaId;
        this.connections = connections;
    }

    void add(Leader leader, long timestamp, Consumer<Result<Long>> then) {
        waiting.computeIfAbsent(leader.broker(), _ -> new ArrayList<>()).add(new Query(leader, timestamp, then));
    }

    void dispatch() {
        for (Endpoint broker : List.copyOf(waiting.keySet())) {
            if (inFlight.add(broker)) {
                // A request can name a partition only once.
                Map<Partition, Query> taken = new LinkedHashMap<>();
                for (Query query : takeAll(broker)) {
                    if (taken.putIfAbsent(query.leader().partition(), query) != null) {
                        add(query.leader(), query.timestamp(), query.then());
                    }
                }
                send(broker, new ArrayList<>(taken.values()));
            }
        }
    }

    private List<Query> takeAll(Endpoint broker) {
        List<Query> queries = waiting.remove(broker);
        return queries == null ? List.of() : queries;
    }

    private void send(Endpoint broker, List<Query> queries) {
        Map<String, ListOffsetsTopic> topics = new HashMap<>();
        for (Query query : queries) {
            Partition partition = query.leader().partition();
            topics.computeIfAbsent(partition.topic(), name -> new ListOffsetsTopic().setName(name))
                    .partitions()
                    .add(new ListOffsetsPartition()
                            .setPartitionIndex(partition.index())
                            .setCurrentLeaderEpoch(query.leader().epoch())
                            .setTimestamp(query.timestamp()));
        }
        ListOffsetsRequest.Builder request = ListOffsetsRequest.Builder.forConsumer(
                        true, IsolationLevel.READ_UNCOMMITTED)
                .setTimeoutMs(Connections.BROKER_TIMEOUT_MILLIS)
                .setTargetTimes(List.copyOf(topics.values()));
        connections.send(
                broker,
                Lane.QUERY,
                withReplicaId(request),
                Connections.TIMEOUT_MILLIS,
                ListOffsetsResponse.class,
                result -> {
                    inFlight.remove(broker);
                    if (result instanceof Result.Failed) {
                        // Those that wait for this broker would only fail in their turn, seconds later.
                        queries.addAll(takeAll(broker));
                    }
                    for (Query query : queries) {
                        query.then()
                                .accept(Answers.derive(
                                        result,
                                        response -> offsetOf(query.leader().partition(), response)));
                    }
                });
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

    private static Result<Long> offsetOf(Partition partition, ListOffsetsResponse response) {
        ListOffsetsPartitionResponse found = response.topics().stream()
                .filter(topic -> topic.name().equals(partition.topic()))
                .flatMap(topic -> topic.partitions().stream())
                .filter(each -> each.partitionIndex() == partition.index())
                .findFirst()
                .orElse(null);
        Errors error = found == null ? Errors.UNKNOWN_SERVER_ERROR : Errors.forCode(found.errorCode());
        return found != null && error == Errors.NONE
                ? Result.ok(found.offset())
                : Answers.failure("find an offset in " + partition, error);
    }
}
