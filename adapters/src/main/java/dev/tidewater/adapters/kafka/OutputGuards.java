package dev.tidewater.adapters.kafka;

import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_COMPACT;
import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.MESSAGE_TIMESTAMP_BEFORE_MAX_MS_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG;

import dev.tidewater.engine.port.Result;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterConfigsResource;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterableConfig;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.apache.kafka.common.requests.IncrementalAlterConfigsRequest;
import org.apache.kafka.common.requests.IncrementalAlterConfigsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sees to it that a topic refuses a batch by its stamp before a broker can have forgotten a copy of it.
 *
 * <p>A batch is stamped with a time S at which the partition lacked it, and the topic takes it until S + limit. A copy came
 * after S, so its own stamp is at least S - limit, and it is remembered until S - limit + expiry. Half the expiry would
 * therefore do. A quarter leaves the rest for brokers whose clocks differ.
 *
 * <p>A limit is only ever lowered. A higher one could let in a batch whose producer was forgotten under a shorter expiry.
 */
final class OutputGuards {
    private static final Logger LOG = LoggerFactory.getLogger(OutputGuards.class);

    /** What the job sets, unless the expiry calls for less. */
    private static final long USUAL_LIMIT_MILLIS = Duration.ofMinutes(5).toMillis();

    static final Map<String, String> FOR_NEW_TOPIC = Map.of(
            MESSAGE_TIMESTAMP_TYPE_CONFIG,
            TimestampType.CREATE_TIME.name,
            MESSAGE_TIMESTAMP_BEFORE_MAX_MS_CONFIG,
            Long.toString(USUAL_LIMIT_MILLIS));

    private static final String EXPIRY = "producer.id.expiration.ms";
    private static final int LIMITS_PER_EXPIRY = 4;

    /** A node knows the brokers' time only to within a second. */
    private static final long MIN_LIMIT_MILLIS = 2_000;

    /** No job runs on brokers that are known to forget a producer sooner. */
    static final long MIN_EXPIRY_MILLIS = LIMITS_PER_EXPIRY * MIN_LIMIT_MILLIS;

    private static final String WHY = "could take a delayed batch twice";

    /** What to do about a topic whose limit is too high. */
    private interface Remedy {
        void apply(Endpoint broker, String topic, long wantedMillis, Consumer<Result<Optional<String>>> then);
    }

    private final Brokers brokers;
    private final Connections connections;

    /** By broker id, for the live brokers that have told it. */
    private final Map<Integer, Long> expiryMillis = new HashMap<>();

    /** The topics that it has said it will change, so that a change which Kafka keeps refusing is logged once. */
    private final Set<String> announced = new HashSet<>();

    /** What the operator says it is, for a job that the brokers do not tell. */
    private final Optional<Long> statedExpiryMillis;

    OutputGuards(Brokers brokers, Connections connections, Optional<Long> statedExpiryMillis) {
        this.statedExpiryMillis = statedExpiryMillis;
        this.brokers = brokers;
        this.connections = connections;
    }

    /** @throws IllegalArgumentException if it is no number */
    static Optional<Long> statedExpiryIn(Map<String, ?> clientConfig) {
        Optional<String> text = Optional.ofNullable(clientConfig.get(EXPIRY))
                .map(value -> value.toString().strip());
        if (text.isPresent() && !text.get().matches("[0-9]{1,18}")) {
            throw new IllegalArgumentException(EXPIRY + " is '" + text.get() + "', and not a number of milliseconds");
        }
        return text.map(Long::parseLong);
    }

    void guard(String topic, boolean mayChange, Consumer<Result<Optional<String>>> then) {
        examine(topic, mayChange ? this::changeLimit : OutputGuards::askOperator, then);
    }

    /** Answers as {@link #guard} would, and changes nothing. If that would change the topic, {@code onChange} is first told how. */
    void preview(String topic, boolean mayChange, Consumer<String> onChange, Consumer<Result<Optional<String>>> then) {
        Remedy rehearsal = (broker, _, millis, answer) ->
                setLimit(broker, topic, millis, true, () -> onChange.accept(describeChange(topic, millis)), answer);
        examine(topic, mayChange ? rehearsal : OutputGuards::askOperator, then);
    }

    private void examine(String topic, Remedy remedy, Consumer<Result<Optional<String>>> then) {
        Endpoint broker = brokers.any();
        List<String> names = List.of(MESSAGE_TIMESTAMP_TYPE_CONFIG, MESSAGE_TIMESTAMP_BEFORE_MAX_MS_CONFIG);
        learnExpiry(
                broker,
                Answers.onOk(
                        then,
                        _ -> describe(
                                broker,
                                ConfigResource.Type.TOPIC,
                                topic,
                                names,
                                Answers.onOk(then, found -> judge(broker, found, remedy, then)))));
    }

    /** The shortest time for which this broker, or another that has told it, remembers a producer. It is empty if nobody will tell. */
    void findExpiry(Endpoint broker, Consumer<Result<Optional<Long>>> then) {
        learnExpiry(broker, result -> then.accept(result.map(_ -> knownExpiryMillis())));
    }

    void findLimit(String topic, Consumer<Result<Long>> then) {
        findSetting(
                brokers.any(),
                topic,
                MESSAGE_TIMESTAMP_BEFORE_MAX_MS_CONFIG,
                Answers.onOk(
                        then,
                        value -> then.accept(
                                value.isPresent()
                                        ? Result.ok(Long.parseLong(value.get()))
                                        : Answers.unavailable("Kafka does not tell the "
                                                + MESSAGE_TIMESTAMP_BEFORE_MAX_MS_CONFIG + " of " + topic))));
    }

    void checkFutureStamps(String topic, Duration mostAhead, Consumer<Result<Optional<String>>> then) {
        describe(
                brokers.any(),
                ConfigResource.Type.TOPIC,
                topic,
                StampLimits.SETTINGS,
                result -> then.accept(result.map(found -> {
                    if (Errors.forCode(found.errorCode()) == Errors.TOPIC_AUTHORIZATION_FAILED) {
                        return Optional.of(StampLimits.unreadable(topic));
                    }
                    Map<String, String> settings = settingsIn(found);
                    return settings.isEmpty() ? Optional.empty() : StampLimits.objection(topic, settings, mostAhead);
                })));
    }

    /** None if they cannot be read. */
    void findSettings(Endpoint broker, String topic, List<String> names, Consumer<Result<Map<String, String>>> then) {
        describe(
                broker,
                ConfigResource.Type.TOPIC,
                topic,
                names,
                result -> then.accept(result.map(OutputGuards::settingsIn)));
    }

    private static Map<String, String> settingsIn(DescribeConfigsResult found) {
        Map<String, String> settings = new HashMap<>();
        found.configs().forEach(each -> settings.put(each.name(), each.value()));
        return settings;
    }

    /** A topic whose settings cannot be read may be. */
    void mayBeCompacted(Endpoint broker, String topic, Consumer<Result<Boolean>> then) {
        findSetting(
                broker,
                topic,
                CLEANUP_POLICY_CONFIG,
                result -> then.accept(
                        result.map(policy -> policy.isEmpty() || policy.get().contains(CLEANUP_POLICY_COMPACT))));
    }

    private void findSetting(Endpoint broker, String topic, String name, Consumer<Result<Optional<String>>> then) {
        describe(
                broker,
                ConfigResource.Type.TOPIC,
                topic,
                List.of(name),
                result -> then.accept(result.map(found -> valueOf(found, name))));
    }

    private Optional<Long> knownExpiryMillis() {
        return expiryMillis.values().stream().min(Long::compare).or(() -> statedExpiryMillis);
    }

    /** What keeps every output from being guarded, whatever its settings. */
    void checkExpiry(Consumer<Result<Optional<String>>> then) {
        learnExpiry(
                brokers.any(),
                result -> then.accept(
                        result.map(_ -> remedyForExpiry().map(remedy -> "an output " + WHY + "; " + remedy))));
    }

    private Optional<String> remedyForExpiry() {
        if (knownExpiryMillis().isEmpty()) {
            return Optional.of("give the job's Kafka user DescribeConfigs on the cluster, or copy the brokers' "
                    + EXPIRY + " into every node's --kafka-config");
        }
        return knownExpiryMillis()
                .filter(millis -> millis < MIN_EXPIRY_MILLIS)
                .map(_ -> "raise the brokers' " + EXPIRY + " to at least " + MIN_EXPIRY_MILLIS);
    }

    private void judge(
            Endpoint broker, DescribeConfigsResult found, Remedy remedy, Consumer<Result<Optional<String>>> then) {
        String topic = found.resourceName();
        Errors error = Errors.forCode(found.errorCode());
        long mostMillis = knownExpiryMillis().orElse(0L) / LIMITS_PER_EXPIRY;
        long wantedMillis = Math.min(mostMillis, USUAL_LIMIT_MILLIS);
        Optional<Long> limit =
                valueOf(found, MESSAGE_TIMESTAMP_BEFORE_MAX_MS_CONFIG).map(Long::parseLong);
        if (error == Errors.TOPIC_AUTHORIZATION_FAILED) {
            then.accept(unguarded(topic, "give the job's Kafka user DescribeConfigs on it, so that it can tell"));
        } else if (error != Errors.NONE) {
            then.accept(Answers.failure("describe the settings of " + topic, error));
        } else if (remedyForExpiry().isPresent()) {
            then.accept(unguarded(topic, remedyForExpiry().get()));
        } else if (valueOf(found, MESSAGE_TIMESTAMP_TYPE_CONFIG)
                .equals(Optional.of(TimestampType.LOG_APPEND_TIME.name))) {
            then.accept(unguarded(
                    topic, "set " + MESSAGE_TIMESTAMP_TYPE_CONFIG + "=" + TimestampType.CREATE_TIME.name + " on it"));
        } else if (limit.isPresent() && limit.get() <= mostMillis) {
            then.accept(Result.ok(Optional.empty()));
        } else {
            remedy.apply(broker, topic, wantedMillis, then);
        }
    }

    private static void askOperator(
            Endpoint broker, String topic, long millis, Consumer<Result<Optional<String>>> then) {
        String setting = MESSAGE_TIMESTAMP_BEFORE_MAX_MS_CONFIG + "=" + millis;
        then.accept(unguarded(topic, "set " + setting + " on it, once its other producers have no older records"));
    }

    private void changeLimit(Endpoint broker, String topic, long millis, Consumer<Result<Optional<String>>> then) {
        if (announced.add(topic)) {
            LOG.warn("Changing a topic: {}", describeChange(topic, millis));
        }
        Runnable onChanged = () -> {
            announced.remove(topic);
            LOG.info(
                    "Set {}={} on topic {}, which {} without it",
                    MESSAGE_TIMESTAMP_BEFORE_MAX_MS_CONFIG,
                    millis,
                    topic,
                    WHY);
        };
        setLimit(broker, topic, millis, false, onChanged, then);
    }

    private static String describeChange(String topic, long millis) {
        return ("the job will set %s=%d on topic %s, which %s without it."
                        + " The topic then refuses older timestamps from its other producers too")
                .formatted(MESSAGE_TIMESTAMP_BEFORE_MAX_MS_CONFIG, millis, topic, WHY);
    }

    private void setLimit(
            Endpoint broker,
            String topic,
            long millis,
            boolean onlyValidates,
            Runnable onAllowed,
            Consumer<Result<Optional<String>>> then) {
        AlterConfigsResource resource = new AlterConfigsResource()
                .setResourceType(ConfigResource.Type.TOPIC.id())
                .setResourceName(topic);
        resource.configs()
                .add(new AlterableConfig()
                        .setName(MESSAGE_TIMESTAMP_BEFORE_MAX_MS_CONFIG)
                        .setConfigOperation(AlterConfigOp.OpType.SET.id())
                        .setValue(Long.toString(millis)));
        IncrementalAlterConfigsRequestData data =
                new IncrementalAlterConfigsRequestData().setValidateOnly(onlyValidates);
        data.resources().add(resource);
        String setting = MESSAGE_TIMESTAMP_BEFORE_MAX_MS_CONFIG + "=" + millis;
        Consumer<Result<IncrementalAlterConfigsResponse>> answer = Answers.onOk(then, response -> {
            Errors error = Errors.forCode(response.data().responses().getFirst().errorCode());
            switch (error) {
                case NONE -> {
                    onAllowed.run();
                    then.accept(Result.ok(Optional.empty()));
                }
                case TOPIC_AUTHORIZATION_FAILED, POLICY_VIOLATION, INVALID_CONFIG ->
                    then.accept(unguarded(
                            topic, "set " + setting + " on it, which Kafka does not let the job do (" + error + ")"));
                default -> then.accept(Answers.failure("set " + setting + " on " + topic, error));
            }
        });
        connections.send(
                broker,
                Lane.ADMIN,
                new IncrementalAlterConfigsRequest.Builder(data),
                Connections.TIMEOUT_MILLIS,
                IncrementalAlterConfigsResponse.class,
                answer);
    }

    /** Brokers may differ, but one that is sick must hold nobody up. So it waits for one, and asks another for next time. */
    private void learnExpiry(Endpoint broker, Consumer<Result<Result.Done>> then) {
        Consumer<Result<MetadataResponse>> answer = Answers.onOk(then, response -> {
            List<MetadataResponseBroker> live = List.copyOf(response.data().brokers());
            if (live.isEmpty()) {
                then.accept(Answers.unavailable("Kafka lists no brokers just now"));
                return;
            }
            expiryMillis.keySet().removeIf(id -> live.stream().noneMatch(each -> each.nodeId() == id));
            MetadataResponseBroker other = live.get(ThreadLocalRandom.current().nextInt(live.size()));
            MetadataResponseBroker first = live.stream()
                    .filter(each -> addressOf(each).equals(broker))
                    .findFirst()
                    .orElse(other);
            askForExpiry(first, then);
            if (other.nodeId() != first.nodeId()) {
                askForExpiry(other, _ -> {});
            }
        });
        MetadataRequest.Builder request = MetadataRequest.Builder.forTopicNames(List.of(), false);
        connections.send(broker, Lane.QUERY, request, Connections.TIMEOUT_MILLIS, MetadataResponse.class, answer);
    }

    /** Only a client with DescribeConfigs on the cluster is told. */
    private void askForExpiry(MetadataResponseBroker broker, Consumer<Result<Result.Done>> then) {
        String id = Integer.toString(broker.nodeId());
        describe(addressOf(broker), ConfigResource.Type.BROKER, id, List.of(EXPIRY), Answers.onOk(then, found -> {
            valueOf(found, EXPIRY).ifPresent(value -> expiryMillis.put(broker.nodeId(), Long.parseLong(value)));
            then.accept(Answers.DONE);
        }));
    }

    private void describe(
            Endpoint broker,
            ConfigResource.Type type,
            String name,
            List<String> settings,
            Consumer<Result<DescribeConfigsResult>> then) {
        DescribeConfigsRequestData data = new DescribeConfigsRequestData()
                .setResources(List.of(new DescribeConfigsResource()
                        .setResourceType(type.id())
                        .setResourceName(name)
                        .setConfigurationKeys(settings)));
        connections.send(
                broker,
                Lane.QUERY,
                new DescribeConfigsRequest.Builder(data),
                Connections.TIMEOUT_MILLIS,
                DescribeConfigsResponse.class,
                result -> then.accept(
                        result.map(response -> response.data().results().getFirst())));
    }

    private static Optional<String> valueOf(DescribeConfigsResult found, String name) {
        return found.configs().stream()
                .filter(each -> each.name().equals(name))
                .findFirst()
                .map(each -> each.value());
    }

    private static Endpoint addressOf(MetadataResponseBroker broker) {
        return new Endpoint(broker.host(), broker.port());
    }

    private static Result<Optional<String>> unguarded(String topic, String remedy) {
        return Result.ok(Optional.of("topic " + topic + " " + WHY + "; " + remedy));
    }
}
