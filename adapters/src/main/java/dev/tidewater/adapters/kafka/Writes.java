package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.BrokerClock;
import dev.tidewater.engine.port.Moment;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.TopicId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;

/**
 * One lane's writes. All that wait for a broker leave in one request as soon as a connection is free. None is ever sent
 * twice: even "not the leader" can follow an append that survives, and only the engine knows whether a copy is harmless.
 */
final class Writes {
    private static final short ALL_IN_SYNC_REPLICAS = -1;
    private static final int REQUEST_BYTES = 8 << 20;
    private static final long SLOW_ANSWER_MILLIS = 500;
    private static final long LINGER_MILLIS = 50;

    private record Write(
            Partition partition,
            Leader leader,
            int bytes,
            Supplier<MemoryRecords> batch,
            BooleanSupplier expired,
            Predicate<Connection> mayUse,
            Fate fate,
            Consumer<Result<Position>> then) {}

    /** Tells a publisher that its batch failed without a broker having been able to take it. */
    private static final class Fate {
        boolean mayBeWritten;
        boolean lacksFollowers;

        Result<Position> explain(Result<Position> result) {
            if (lacksFollowers && result instanceof Result.Failed<Position> failed) {
                return Result.failed(Result.Fault.UNREPLICATED, failed.detail());
            }
            return mayBeWritten ? result : unsent(result);
        }
    }

    private final Lane lane;
    private final Routes routes;
    private final Connections connections;
    private final BrokerClock clock;
    private final Timers timers;
    private final Map<Endpoint, Deque<Write>> waiting = new HashMap<>();

    /**
     * After a slow answer the next request waits a moment, for the next batches of the partitions that were answered. If they
     * missed it, they would have to wait as long again for a connection.
     */
    private final Map<Endpoint, Long> lingerUntilMillis = new HashMap<>();

    Writes(Lane lane, Routes routes, Connections connections, BrokerClock clock, Timers timers) {
        this.timers = timers;
        this.lane = lane;
        this.routes = routes;
        this.connections = connections;
        this.clock = clock;
    }

    /**
     * Answers with the batch's first offset.
     *
     * @param batch builds the batch as it is sent
     * @param expired whether it is too late to send it
     */
    void add(
            Partition partition,
            int bytes,
            Supplier<MemoryRecords> batch,
            BooleanSupplier expired,
            Consumer<Result<Position>> then) {
        Consumer<Result<Position>> unrouted = lane == Lane.PUBLISH ? result -> then.accept(unsent(result)) : then;
        routes.find(
                partition,
                Answers.onOk(unrouted, leader -> add(partition, leader, bytes, batch, expired, _ -> true, then)));
    }

    /** The same for a leader that has been found already, and a batch that only some connections may carry. */
    void add(
            Partition partition,
            Leader leader,
            int bytes,
            Supplier<MemoryRecords> batch,
            BooleanSupplier expired,
            Predicate<Connection> mayUse,
            Consumer<Result<Position>> then) {
        Fate fate = new Fate();
        Consumer<Result<Position>> answer = lane == Lane.PUBLISH ? result -> then.accept(fate.explain(result)) : then;
        Write write = new Write(partition, leader, bytes, batch, expired, mayUse, fate, routes.watching(answer));
        waiting.computeIfAbsent(leader.broker(), unused -> new ArrayDeque<>()).add(write);
    }

    /** What a publisher is told of a failure that came before its batch had left. */
    static Result<Position> unsent(Result<Position> result) {
        return result instanceof Result.Failed<Position> failed && failed.fault() == Result.Fault.UNAVAILABLE
                ? Result.failed(Result.Fault.NOT_SENT, failed.detail())
                : result;
    }

    void dispatch() {
        if (waiting.isEmpty()) {
            return;
        }
        waiting.forEach((broker, queue) -> {
            expire(queue);
            long untilMillis = lingerUntilMillis.getOrDefault(broker, 0L);
            if (timers.nowMillis() < untilMillis) {
                timers.wakeBy(untilMillis);
                return;
            }
            int maxBytes =
                    Math.min(REQUEST_BYTES, connections.pace(broker, lane).requestBytes());
            for (Connection connection : connections.all(broker, lane)) {
                if (!queue.isEmpty() && connection.isIdle() && connections.isFree(broker, lane)) {
                    Map<Partition, Write> taken = take(queue, connection, maxBytes);
                    if (!taken.isEmpty()) {
                        send(connection, taken);
                    }
                }
            }
        });
        waiting.values().removeIf(Deque::isEmpty);
    }

    private static void expire(Deque<Write> queue) {
        while (!queue.isEmpty() && queue.element().expired().getAsBoolean()) {
            Write write = queue.remove();
            write.then()
                    .accept(Answers.unavailable(
                            "the leader of " + write.leader().partition() + " is not keeping up"));
        }
    }

    /** A request holds at most one batch for a partition. */
    private static Map<Partition, Write> take(Deque<Write> queue, Connection connection, int maxBytes) {
        Map<Partition, Write> taken = new LinkedHashMap<>();
        long bytes = 0;
        for (Iterator<Write> each = queue.iterator(); each.hasNext() && bytes < maxBytes; ) {
            Write write = each.next();
            if (write.mayUse().test(connection)
                    && taken.putIfAbsent(write.leader().partition(), write) == null) {
                each.remove();
                bytes += write.bytes();
            }
        }
        return taken;
    }

    private void send(Connection connection, Map<Partition, Write> writes) {
        Endpoint broker = connection.broker();
        ProduceRequestData data = new ProduceRequestData()
                .setAcks(ALL_IN_SYNC_REPLICAS)
                .setTimeoutMs(connections.pace(broker, lane).brokerTimeoutMillis());
        Map<String, TopicProduceData> topics = new HashMap<>();
        Moment sent = clock.moment();
        long sentMillis = timers.nowMillis();
        long bytes = 0;
        for (Write write : writes.values()) {
            Leader leader = write.leader();
            topics.computeIfAbsent(
                            leader.partition().topic(),
                            name -> new TopicProduceData().setName(name).setTopicId(leader.topicId()))
                    .partitionData()
                    .add(new PartitionProduceData()
                            .setIndex(leader.partition().index())
                            .setRecords(write.batch().get()));
            bytes += write.bytes();
        }
        data.topicData().addAll(topics.values());
        connections.sendOn(
                connection,
                lane,
                ProduceRequest.builder(data),
                Connections.timeoutMillis(bytes),
                () -> !leave(writes.values(), connection),
                ProduceResponse.class,
                result -> {
                    if (lane == Lane.PUBLISH && timers.nowMillis() - sentMillis > SLOW_ANSWER_MILLIS) {
                        lingerUntilMillis.put(broker, timers.nowMillis() + LINGER_MILLIS);
                    }
                    List<Write> answered = new ArrayList<>(writes.values());
                    if (result instanceof Result.Failed && waiting.containsKey(broker)) {
                        // Those that wait for this broker would only fail in their turn, seconds later.
                        answered.addAll(waiting.remove(broker));
                    }
                    for (Write write : answered) {
                        Answers.<ProduceResponse, Position>onOk(write.then(), response -> answer(write, response, sent))
                                .accept(result);
                    }
                });
    }

    /** The connection asks this last of all, and sends the request if it says so. */
    private boolean leave(Collection<Write> writes, Connection connection) {
        for (Write write : writes) {
            if (write.expired().getAsBoolean() || !write.mayUse().test(connection)) {
                return false;
            }
        }
        writes.forEach(write -> write.fate().mayBeWritten = true);
        return true;
    }

    /** A publisher needs no confirmation: its batch counts in whichever topic took it, and the next one finds the new id. */
    private void answer(Write write, ProduceResponse response, Moment sent) {
        Result<Position> outcome = outcome(write, response, sent);
        boolean wentByName = false;
        for (TopicProduceResponse topic : response.data().responses()) {
            wentByName |= !topic.name().isEmpty();
        }
        if (outcome instanceof Result.Ok
                && wentByName
                && lane != Lane.PUBLISH
                && !write.partition().topicId().equals(TopicId.UNKNOWN)) {
            confirmTopic(write, Answers.onOk(write.then(), _ -> write.then().accept(outcome)));
        } else {
            write.then().accept(outcome);
        }
    }

    /**
     * Before Kafka 4.1 a write cannot name its topic's id, so one that was held up may reach a new topic of that name. A broker
     * learns a topic's id before it takes writes for it. So if it still has the old id afterwards, the write went to the old topic.
     */
    private void confirmTopic(Write write, Consumer<Result<Result.Done>> then) {
        Partition partition = write.partition();
        Consumer<Result<MetadataResponse>> answer = Answers.onOk(then, response -> {
            MetadataResponseTopic topic = response.data().topics().iterator().next();
            TopicId found = Leader.idOf(topic.topicId());
            if (topic.errorCode() != Errors.NONE.code()) {
                then.accept(Routes.topicFailure(topic));
            } else {
                then.accept(partition.topicId().contradicts(found) ? partition.recreatedAs(found) : Answers.DONE);
            }
        });
        MetadataRequest.Builder request = MetadataRequest.Builder.forTopicNames(List.of(partition.topic()), false);
        connections.send(
                write.leader().broker(), lane, request, Connections.TIMEOUT_MILLIS, MetadataResponse.class, answer);
    }

    private Result<Position> outcome(Write write, ProduceResponse response, Moment sent) {
        Leader leader = write.leader();
        for (TopicProduceResponse topic : response.data().responses()) {
            if (!leader.leadsTopic(topic.name(), topic.topicId())) {
                continue;
            }
            for (PartitionProduceResponse partition : topic.partitionResponses()) {
                if (partition.index() == leader.partition().index()) {
                    Errors error = Errors.forCode(partition.errorCode());
                    write.fate().mayBeWritten = error != Errors.UNKNOWN_TOPIC_ID;
                    write.fate().lacksFollowers = error == Errors.NOT_ENOUGH_REPLICAS
                            || error == Errors.NOT_ENOUGH_REPLICAS_AFTER_APPEND
                            || error == Errors.REQUEST_TIMED_OUT;
                    // Not from an output: the answer to a repeated batch has the stamp of the first copy.
                    if (lane != Lane.PUBLISH && partition.logAppendTimeMs() != RecordBatch.NO_TIMESTAMP) {
                        clock.onStamp(partition.logAppendTimeMs(), sent);
                    } else if (error == Errors.INVALID_TIMESTAMP) {
                        clock.onStampRefused(sent);
                        return Result.failed(
                                Result.Fault.STAMP_REFUSED,
                                "Kafka refuses a batch's timestamp. If this lasts, check that the brokers' clocks agree, and that the"
                                        + " topic's message.timestamp.before.max.ms is well over the time that a write takes");
                    }
                    return error == Errors.NONE || error == Errors.DUPLICATE_SEQUENCE_NUMBER
                            ? Result.ok(leader.positionAt(partition.baseOffset()))
                            : Answers.failure("write to " + leader.partition(), error);
                }
            }
        }
        return Answers.unavailable("Kafka's answer to a write left out " + leader.partition());
    }
}
