package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.TopicUse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/** Holds a running job's topics to {@link TopicSettings}, as {@link KafkaTopics} does before it starts. */
final class SettingsChecks {
    private interface Counted {
        void accept(Endpoint broker, int replicas, int members);
    }

    private final Brokers brokers;
    private final Connections connections;
    private int enoughReplicas = TopicSettings.SAFE_REPLICAS;

    SettingsChecks(Brokers brokers, Connections connections) {
        this.brokers = brokers;
        this.connections = connections;
    }

    void acceptReplicas(int replicas) {
        enoughReplicas = Math.min(replicas, TopicSettings.SAFE_REPLICAS);
    }

    void check(String topic, TopicUse use, Consumer<Result<List<String>>> then) {
        replicasOf(
                topic,
                then,
                (broker, replicas, members) -> describe(
                        broker,
                        topic,
                        settings -> then.accept(settings.map(
                                actual -> corrections(use, actual, replicas, Math.min(enoughReplicas, members))))));
    }

    /** A client that may not read the topic's settings goes by its replicas alone. */
    void trustsOneDisk(String topic, Consumer<Result<Boolean>> then) {
        replicasOf(
                topic,
                then,
                (broker, replicas, _) -> describe(broker, topic, settings -> {
                    boolean hidden = settings instanceof Result.Failed<?> failed
                            && (failed.fault() == Result.Fault.DENIED || failed.fault() == Result.Fault.REFUSED);
                    then.accept(
                            hidden
                                    ? Result.ok(replicas == 1)
                                    : settings.map(actual -> TopicSettings.trustsOneDisk(actual, replicas)));
                }));
    }

    /** @param then is told only of a failure */
    private <T> void replicasOf(String topic, Consumer<Result<T>> then, Counted counted) {
        Endpoint broker = brokers.any();
        Consumer<Result<MetadataResponse>> answer = Answers.onOk(then, response -> {
            MetadataResponseTopic found = response.data().topics().iterator().next();
            if (found.errorCode() != Errors.NONE.code()) {
                then.accept(Routes.topicFailure(found));
                return;
            }
            // A partition has more while it is being reassigned.
            int replicas = found.partitions().stream()
                    .mapToInt(partition -> partition.replicaNodes().size())
                    .min()
                    .orElse(1);
            counted.accept(broker, replicas, response.brokers().size());
        });
        MetadataRequest.Builder request = MetadataRequest.Builder.forTopicNames(List.of(topic), false);
        connections.send(broker, Lane.QUERY, request, Connections.TIMEOUT_MILLIS, MetadataResponse.class, answer);
    }

    /** Too few replicas stop no node from starting, since a job that already has them is better off running. */
    private List<String> corrections(TopicUse use, Map<String, String> actual, int replicas, int possible) {
        List<String> corrections = new ArrayList<>();
        boolean tooFew = replicas < possible && TopicSettings.trustsOneDisk(actual, replicas);
        if (tooFew) {
            corrections.add(enoughReplicas + " replicas (by a reassignment; a controller's --replicas accepts fewer)");
        }
        corrections.addAll(TopicSettings.corrections(use, actual, tooFew ? enoughReplicas : replicas));
        corrections.addAll(TopicSettings.advice(use, actual));
        return corrections;
    }

    private void describe(Endpoint broker, String topic, Consumer<Result<Map<String, String>>> then) {
        DescribeConfigsRequest.Builder request = new DescribeConfigsRequest.Builder(new DescribeConfigsRequestData()
                .setResources(List.of(new DescribeConfigsResource()
                        .setResourceType(ConfigResource.Type.TOPIC.id())
                        .setResourceName(topic)
                        .setConfigurationKeys(null))));
        connections.send(
                broker,
                Lane.QUERY,
                request,
                Connections.TIMEOUT_MILLIS,
                DescribeConfigsResponse.class,
                result -> then.accept(Answers.derive(
                        result, response -> settingsIn(response.data().results().getFirst()))));
    }

    private static Result<Map<String, String>> settingsIn(DescribeConfigsResult found) {
        if (found.errorCode() != Errors.NONE.code()) {
            return Answers.failure("describe topic " + found.resourceName(), Errors.forCode(found.errorCode()));
        }
        Map<String, String> settings = new HashMap<>();
        found.configs().forEach(each -> settings.put(each.name(), each.value()));
        return Result.ok(settings);
    }
}
