package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;

/**
 * Finds the ends of partitions.
 *
 * <p>A new leader's high watermark trails its predecessor's until its followers have fetched. A Fetch response reports
 * it all the same, but ListOffsets fails until it has caught up, so every decision about an end is made here.
 */
final class Offsets {
    private final Routes routes;
    private final Connections connections;

    Offsets(Routes routes, Connections connections) {
        this.routes = routes;
        this.connections = connections;
    }

    void extent(Partition partition, Consumer<Result<Log.Extent>> then) {
        routes.find(partition, Answers.onOk(then, leader -> extentAt(leader, routes.watching(then))));
    }

    void end(Leader leader, Consumer<Result<Long>> then) {
        list(leader, ListOffsetsRequest.LATEST_TIMESTAMP, then);
    }

    /** The first replicated record stamped at or after a time, or -1. */
    void firstSince(Leader leader, long millis, Consumer<Result<Long>> then) {
        // Negative times are Kafka's codes for other questions.
        list(leader, Math.max(0, millis), then);
    }

    /** Answers a call that was told "out of range", which does not say on which side. */
    <T> void explainOutOfRange(Partition partition, long offset, Consumer<Result<T>> then) {
        Consumer<Result<Log.Extent>> explain = Answers.onOk(then, extent -> {
            String where = "offset " + offset + " of " + partition;
            if (offset < extent.start()) {
                then.accept(Result.failed(
                        Result.Fault.TRIMMED, where + " is deleted; the log starts at " + extent.start()));
            } else if (offset > extent.end()) {
                then.accept(
                        Answers.refused(where + " is past the end, " + extent.end() + "; was the topic made anew?"));
            } else {
                then.accept(Answers.unavailable(where + " was out of range a moment ago, while its leader changed"));
            }
        });
        // The broker that said so may be a deposed leader that does not know it yet.
        routes.findAfresh(partition, Answers.onOk(explain, leader -> extentAt(leader, explain)));
    }

    /** Asks for the start first, so that it cannot have overtaken the end. */
    private void extentAt(Leader leader, Consumer<Result<Log.Extent>> then) {
        list(
                leader,
                ListOffsetsRequest.EARLIEST_TIMESTAMP,
                Answers.onOk(
                        then,
                        start -> end(
                                leader,
                                Answers.onOk(then, end -> then.accept(Result.ok(new Log.Extent(start, end)))))));
    }

    private void list(Leader leader, long timestamp, Consumer<Result<Long>> then) {
        Partition partition = leader.partition();
        ListOffsetsPartition target = new ListOffsetsPartition()
                .setPartitionIndex(partition.index())
                .setCurrentLeaderEpoch(leader.epoch())
                .setTimestamp(timestamp);
        ListOffsetsRequest.Builder request = ListOffsetsRequest.Builder.forConsumer(
                        true, IsolationLevel.READ_UNCOMMITTED)
                .setTimeoutMs(Connections.BROKER_TIMEOUT_MILLIS)
                .setTargetTimes(List.of(
                        new ListOffsetsTopic().setName(partition.topic()).setPartitions(List.of(target))));
        Consumer<Result<ListOffsetsResponse>> answer = Answers.onOk(then, response -> {
            ListOffsetsPartitionResponse found =
                    response.topics().getFirst().partitions().getFirst();
            Errors error = Errors.forCode(found.errorCode());
            then.accept(
                    error == Errors.NONE
                            ? Result.ok(found.offset())
                            : Answers.failure("find an offset in " + partition, error));
        });
        connections.send(
                leader.broker(), Lane.QUERY, request, Connections.TIMEOUT_MILLIS, ListOffsetsResponse.class, answer);
    }
}
