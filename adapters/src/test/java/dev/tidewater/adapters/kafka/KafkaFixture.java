package dev.tidewater.adapters.kafka;

import dev.tidewater.adapters.runtime.EventLoop;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.TopicUse;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.serialization.StringSerializer;
import org.awaitility.Awaitility;

/** A Kafka cluster, a {@link KafkaLog} on it, and Kafka's own clients to compare with. */
final class KafkaFixture implements AutoCloseable {
    final List<BrokerProcess> brokers;
    final Map<String, String> config;
    final EventLoop loop = new EventLoop("loop", Throwable::printStackTrace);
    final KafkaLog log;
    final Admin admin;
    private final List<KafkaLog> otherLogs = new ArrayList<>();
    private int topics;

    KafkaFixture(Path directory, int size, String... settings) throws IOException {
        this(BrokerProcess.startCluster(directory, size, settings));
    }

    KafkaFixture(List<BrokerProcess> brokers) {
        this.brokers = brokers;
        config = Map.of(
                "bootstrap.servers",
                brokers.stream().map(BrokerProcess::address).collect(Collectors.joining(",")));
        log = KafkaLog.connect(config, loop);
        admin = Admin.create(new HashMap<String, Object>(config));
    }

    /** As roomy as a journal, but it keeps its senders' stamps, as outputs do. */
    String createTopic(int partitions) {
        Map<String, String> settings = new HashMap<>(TopicSettings.forNewTopic(TopicUse.COMMITS, brokers.size()));
        settings.remove(TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG);
        return createTopic(partitions, settings);
    }

    String createTopic(int partitions, Map<String, String> settings) {
        NewTopic topic = new NewTopic("topic-" + topics++, partitions, (short) brokers.size()).configs(settings);
        await(admin.createTopics(List.of(topic)).all().toCompletionStage().toCompletableFuture());
        // Kafka's controller answers before the brokers have heard of the topic.
        Awaitility.await()
                .pollDelay(Duration.ZERO)
                .atMost(Duration.ofMinutes(1))
                .until(() -> admin.listTopics().names().get().contains(topic.name()));
        return topic.name();
    }

    /** Returns once a broker shows the new value, and has had time to give it to its logs. */
    void setConfig(String topic, String name, String value) {
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        AlterConfigOp change = new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET);
        await(admin.incrementalAlterConfigs(Map.of(resource, List.of(change)))
                .all()
                .toCompletionStage()
                .toCompletableFuture());
        Awaitility.await()
                .during(Duration.ofMillis(300))
                .until(() -> admin.describeConfigs(List.of(resource))
                        .all()
                        .get()
                        .get(resource)
                        .get(name)
                        .value()
                        .equals(value));
    }

    String getConfig(String topic, String name) {
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        return await(admin.describeConfigs(List.of(resource))
                        .all()
                        .toCompletionStage()
                        .toCompletableFuture())
                .get(resource)
                .get(name)
                .value();
    }

    KafkaLog logWithClockOffBy(Duration skew) {
        otherLogs.add(KafkaLog.connect(config, loop, () -> System.currentTimeMillis() + skew.toMillis()));
        return otherLogs.getLast();
    }

    KafkaProducer<String, String> producer(Map<String, String> settings) {
        Map<String, Object> all = new HashMap<>(config);
        all.putAll(settings);
        return new KafkaProducer<>(all, new StringSerializer(), new StringSerializer());
    }

    <T> Result<T> call(Consumer<Consumer<Result<T>>> call) {
        CompletableFuture<Result<T>> answer = new CompletableFuture<>();
        loop.execute(() -> call.accept(answer::complete));
        return await(answer);
    }

    static <T> T await(CompletableFuture<T> answer) {
        return answer.orTimeout(10, TimeUnit.SECONDS).join();
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
        log.close();
        otherLogs.forEach(KafkaLog::close);
        loop.close();
        brokers.forEach(BrokerProcess::close);
    }
}
