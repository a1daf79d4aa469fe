package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Result;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.CreatePartitionsRequest;
import org.apache.kafka.common.requests.CreatePartitionsResponse;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/** The calls that any broker can answer. */
final class ClusterRequests {
    private static final int DEFAULT_MAX_MESSAGE_BYTES = 1_048_588;
    private static final long RETRY_MILLIS = 25;
    private static final long PATIENCE_MILLIS = 1500;

    private final Brokers brokers;
    private final Connections connections;
    private final Timers timers;

    ClusterRequests(Brokers brokers, Connections connections, Timers timers) {
        this.brokers = brokers;
        this.connections = connections;
        this.timers = timers;
    }

    void describeTopic(String topic, Consumer<Result<Log.TopicInfo>> then) {
        // A topic made a moment ago may not have reached this broker.
        repeat(attempt -> askAbout(topic, attempt), info -> info instanceof Result.Ok, then);
    }

    void growTopic(String topic, int partitions, Consumer<Result<Result.Done>> then) {
        CreatePartitionsRequestData data =
                new CreatePartitionsRequestData().setTimeoutMs(Connections.BROKER_TIMEOUT_MILLIS);
        data.topics()
                .add(new CreatePartitionsTopic()
                        .setName(topic)
                        .setCount(partitions)
                        .setAssignments(null));
        Consumer<Result<CreatePartitionsResponse>> answer = Answers.onOk(then, response -> {
            Errors error = Errors.forCode(response.data().results().getFirst().errorCode());
            switch (error) {
                // "Invalid" is how Kafka says that the topic has this many or more; the count shows the rest.
                case NONE, INVALID_PARTITIONS, UNKNOWN_TOPIC_OR_PARTITION -> awaitCount(topic, partitions, then);
                default -> then.accept(Answers.failure("add partitions to " + topic, error));
            }
        });
        connections.send(
                brokers.any(),
                Lane.ADMIN,
                new CreatePartitionsRequest.Builder(data),
                Connections.TIMEOUT_MILLIS,
                CreatePartitionsResponse.class,
                answer);
    }

    /** Those that a job makes and that not every service which speaks Kafka's protocol has. */
    void findMissingRequests(Consumer<Result<List<String>>> then) {
        connections.send(
                brokers.any(),
                Lane.QUERY,
                new ApiVersionsRequest.Builder(),
                Connections.TIMEOUT_MILLIS,
                ApiVersionsResponse.class,
                result -> then.accept(result.map(response -> Stream.of(
                                ApiKeys.CREATE_PARTITIONS,
                                ApiKeys.DELETE_RECORDS,
                                ApiKeys.DESCRIBE_CONFIGS,
                                ApiKeys.DESCRIBE_PRODUCERS,
                                ApiKeys.INIT_PRODUCER_ID,
                                ApiKeys.OFFSET_FOR_LEADER_EPOCH)
                        .filter(key -> response.apiVersion(key.id) == null)
                        .map(key -> key.name)
                        .toList())));
    }

    void maxMessageBytes(String topic, Consumer<Result<Integer>> then) {
        describeSetting(topic, TopicConfig.MAX_MESSAGE_BYTES_CONFIG, ClusterRequests::limitIn, then);
    }

    void findTombstoneRetention(String topic, Consumer<Result<Long>> then) {
        describeSetting(topic, TopicConfig.DELETE_RETENTION_MS_CONFIG, ClusterRequests::numberIn, then);
    }

    void findCompactionLag(String topic, Consumer<Result<Long>> then) {
        describeSetting(topic, TopicConfig.MIN_COMPACTION_LAG_MS_CONFIG, ClusterRequests::numberIn, then);
    }

    void findMinInSync(String topic, Consumer<Result<Long>> then) {
        describeSetting(topic, TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG, ClusterRequests::numberIn, then);
    }

    private <T> void describeSetting(
            String topic, String name, Function<DescribeConfigsResult, Result<T>> reader, Consumer<Result<T>> then) {
        DescribeConfigsRequestData data = new DescribeConfigsRequestData()
                .setResources(List.of(new DescribeConfigsResource()
                        .setResourceType(ConfigResource.Type.TOPIC.id())
                        .setResourceName(topic)
                        .setConfigurationKeys(List.of(name))));
        connections.send(
                brokers.any(),
                Lane.QUERY,
                new DescribeConfigsRequest.Builder(data),
                Connections.TIMEOUT_MILLIS,
                DescribeConfigsResponse.class,
                result -> then.accept(Answers.derive(
                        result,
                        response -> reader.apply(response.data().results().getFirst()))));
    }

    private static Result<Long> numberIn(DescribeConfigsResult found) {
        Errors error = Errors.forCode(found.errorCode());
        if (error != Errors.NONE) {
            return Answers.failure("describe the settings of " + found.resourceName(), error);
        }
        return found.configs().isEmpty()
                ? Answers.refused(found.resourceName() + " does not tell it")
                : Result.ok(Long.parseLong(found.configs().getFirst().value()));
    }

    private static Result<Integer> limitIn(DescribeConfigsResult found) {
        Errors error = Errors.forCode(found.errorCode());
        if (error != Errors.NONE && error != Errors.TOPIC_AUTHORIZATION_FAILED) {
            return Answers.failure("describe the settings of " + found.resourceName(), error);
        }
        return Result.ok(found.configs().stream()
                .findFirst()
                .map(config -> Integer.parseInt(config.value()))
                .orElse(DEFAULT_MAX_MESSAGE_BYTES));
    }

    void newProducerId(Consumer<Result<Long>> then) {
        // A broker turns the first request away while it fetches a block of ids. An id that is lost costs nothing.
        repeat(this::askProducerId, id -> id instanceof Result.Ok, then);
    }

    private void awaitCount(String topic, int partitions, Consumer<Result<Result.Done>> then) {
        this.<Integer>repeat(
                attempt -> askAbout(topic, info -> attempt.accept(info.map(Log.TopicInfo::partitions))),
                result -> result instanceof Result.Ok<Integer>(Integer count) && count >= partitions,
                Answers.onOk(
                        then,
                        count -> then.accept(
                                count >= partitions
                                        ? Answers.DONE
                                        : Answers.unavailable(topic + " has only " + count + " partitions so far"))));
    }

    private void askAbout(String topic, Consumer<Result<Log.TopicInfo>> then) {
        Consumer<Result<MetadataResponse>> answer = Answers.onOk(then, response -> {
            MetadataResponseTopic found = response.data().topics().iterator().next();
            then.accept(
                    found.errorCode() == Errors.NONE.code()
                            ? Result.ok(new Log.TopicInfo(
                                    Leader.idOf(found.topicId()),
                                    found.partitions().size()))
                            : Routes.topicFailure(found));
        });
        MetadataRequest.Builder request = MetadataRequest.Builder.forTopicNames(List.of(topic), false);
        connections.send(
                brokers.any(), Lane.QUERY, request, Connections.TIMEOUT_MILLIS, MetadataResponse.class, answer);
    }

    private void askProducerId(Consumer<Result<Long>> then) {
        InitProducerIdRequest.Builder request = new InitProducerIdRequest.Builder(
                new InitProducerIdRequestData().setTransactionalId(null).setTransactionTimeoutMs(Integer.MAX_VALUE));
        Consumer<Result<InitProducerIdResponse>> answer = Answers.onOk(
                then,
                response -> then.accept(
                        response.error() == Errors.NONE
                                ? Result.ok(response.data().producerId())
                                : Answers.failure("give out a producer id", response.error())));
        connections.send(
                brokers.any(), Lane.QUERY, request, Connections.TIMEOUT_MILLIS, InitProducerIdResponse.class, answer);
    }

    /** Asks a harmless question until the answer will do or patience runs out, and passes on the last answer. */
    private <T> void repeat(Consumer<Consumer<Result<T>>> ask, Predicate<Result<T>> willDo, Consumer<Result<T>> then) {
        repeatUntil(timers.nowMillis() + PATIENCE_MILLIS, ask, willDo, then);
    }

    private <T> void repeatUntil(
            long deadlineMillis,
            Consumer<Consumer<Result<T>>> ask,
            Predicate<Result<T>> willDo,
            Consumer<Result<T>> then) {
        ask.accept(result -> {
            if (willDo.test(result) || timers.nowMillis() >= deadlineMillis) {
                then.accept(result);
            } else {
                timers.after(RETRY_MILLIS, () -> repeatUntil(deadlineMillis, ask, willDo, then));
            }
        });
    }
}
