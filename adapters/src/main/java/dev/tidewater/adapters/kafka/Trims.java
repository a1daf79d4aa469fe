package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DeleteRecordsRequest;
import org.apache.kafka.common.requests.DeleteRecordsResponse;

/**
 * Deletes the starts of partitions. All the trims that wait for a broker leave in one request, because each request waits
 * for the followers' next fetch: sent one by one, a large fleet's would time out in the queue, and always the same ones.
 */
final class Trims {
    private record Trim(Partition partition, long offset, BooleanSupplier stale, Consumer<Result<Result.Done>> then) {}

    private final Routes routes;
    private final Offsets offsets;
    private final Connections connections;
    private final Map<Endpoint, List<Trim>> waiting = new HashMap<>();

    Trims(Routes routes, Offsets offsets, Connections connections) {
        this.routes = routes;
        this.offsets = offsets;
        this.connections = connections;
    }

    void add(Partition partition, long offset, BooleanSupplier stale, Consumer<Result<Result.Done>> then) {
        // Kafka would take -1 to mean everything.
        Trim trim = new Trim(partition, Math.max(0, offset), stale, routes.watching(then));
        Consumer<Result<Leader>> enqueue = Answers.onOk(
                then,
                leader -> waiting.computeIfAbsent(leader.broker(), _ -> new ArrayList<>())
                        .add(trim));
        // The request goes by name, which may have become another topic's while this process slept. The first answer
        // may be from before that.
        routes.findAfresh(partition, Answers.onOk(then, _ -> routes.findAfresh(partition, enqueue)));
    }

    void dispatch() {
        if (waiting.isEmpty()) {
            return;
        }
        waiting.forEach((broker, trims) -> {
            if (connections.isFree(broker, Lane.ADMIN)) {
                failStale(trims);
                // A request can name a partition only once.
                Map<Partition, Trim> taken = new LinkedHashMap<>();
                trims.removeIf(trim -> taken.putIfAbsent(trim.partition(), trim) == null);
                if (!taken.isEmpty()) {
                    send(broker, List.copyOf(taken.values()));
                }
            }
        });
        waiting.values().removeIf(List::isEmpty);
    }

    private static void failStale(List<Trim> trims) {
        List<Trim> stale =
                trims.stream().filter(trim -> trim.stale().getAsBoolean()).toList();
        trims.removeAll(stale);
        stale.forEach(trim -> trim.then()
                .accept(Answers.unavailable("the trim of " + trim.partition() + " waited too long to be sent")));
    }

    private void send(Endpoint broker, List<Trim> trims) {
        Map<String, DeleteRecordsTopic> topics = new HashMap<>();
        for (Trim trim : trims) {
            topics.computeIfAbsent(trim.partition().topic(), name -> new DeleteRecordsTopic().setName(name))
                    .partitions()
                    .add(new DeleteRecordsPartition()
                            .setPartitionIndex(trim.partition().index())
                            .setOffset(trim.offset()));
        }
        DeleteRecordsRequest.Builder request = new DeleteRecordsRequest.Builder(new DeleteRecordsRequestData()
                .setTimeoutMs(connections.pace(broker, Lane.ADMIN).brokerTimeoutMillis())
                .setTopics(List.copyOf(topics.values())));
        connections.send(
                broker, Lane.ADMIN, request, Connections.TIMEOUT_MILLIS, DeleteRecordsResponse.class, result -> {
                    for (Trim trim : trims) {
                        Answers.<DeleteRecordsResponse, Result.Done>onOk(
                                        trim.then(), response -> answer(trim, response))
                                .accept(result);
                    }
                });
    }

    private void answer(Trim trim, DeleteRecordsResponse response) {
        Partition partition = trim.partition();
        Errors error = Errors.forCode(response.data()
                .topics()
                .find(partition.topic())
                .partitions()
                .find(partition.index())
                .errorCode());
        switch (error) {
            case NONE -> trim.then().accept(Answers.DONE);
            case OFFSET_OUT_OF_RANGE -> offsets.explainOutOfRange(partition, trim.offset(), trim.then());
            default -> trim.then().accept(Answers.failure("trim " + partition, error));
        }
    }
}
