package dev.tidewater.adapters.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A broker comes back with an empty or an old disk while the only other copy of some acknowledged records is away. The
 * partition's replicas are 1, 2 and 3 in that order, so Kafka prefers the stale one, and then the one that is behind.
 */
class StaleDiskIT {
    private static final Duration PATIENCE = Duration.ofSeconds(120);
    private static final TopicPartition EVENTS = new TopicPartition("events", 0);

    /** So that a fetch brings one record, and a throttled replica stays behind. */
    private static final String PADDING = "x".repeat(900_000);

    private final List<String> acknowledged = new ArrayList<>();

    @TempDir
    Path directory;

    private KafkaFixture kafka;
    private BrokerProcess stale;
    private BrokerProcess behind;
    private BrokerProcess whole;

    @BeforeEach
    void startKafka() throws Exception {
        assumeFalse(BrokerProcess.isKafka39(), "disks are not checked on Kafka 3.9");
        kafka = new KafkaFixture(directory, 3);
        stale = kafka.brokers.get(0);
        behind = kafka.brokers.get(1);
        whole = kafka.brokers.get(2);
        NewTopic topic = new NewTopic(EVENTS.topic(), Map.of(0, List.of(1, 2, 3)))
                .configs(Map.of(
                        "follower.replication.throttled.replicas",
                        "0:2",
                        "leader.replication.throttled.replicas",
                        "0:1"));
        kafka.admin.createTopics(List.of(topic)).all().get();
        send(2);
    }

    @AfterEach
    void stopKafka() {
        if (kafka != null) {
            kafka.close();
        }
    }

    @Test
    void anEmptiedLastLeaderCopiesTheBestLogBeforeItLeads() throws Exception {
        leaveTheFirstAsLastLeader();
        stale.loseDisk();

        stale.launch();
        whole.launch();

        assertNothingIsLost();
    }

    @Test
    void anOldDiskWaitsForTheOnlyWholeOneAndCopiesFromIt() throws Exception {
        bringBackAnOldDiskWhileTheOnlyWholeOneIsAway();

        assertNothingIsLost();
    }

    /** No disk can prove anything after a reboot, and neither can a copy. */
    @Test
    void aClusterThatIsRebootedFindsTheOldDiskOfItsLastLeader() throws Exception {
        stale.copyDiskTo(directory.resolve("snapshot"));
        leaveTheFirstAsLastLeader();
        behind.kill();
        stale.restoreDisk(directory.resolve("snapshot"));
        for (BrokerProcess broker : List.of(behind, whole)) {
            broker.copyDiskTo(directory.resolve("copy"));
            broker.restoreDisk(directory.resolve("copy"));
        }

        for (BrokerProcess broker : kafka.brokers) {
            broker.launch();
        }

        assertNothingIsLost();
    }

    @Test
    void theOthersGoOnWithAllThatTheyHaveOnceTheLastLeaderIsGivenUp() throws Exception {
        leaveTheFirstAsLastLeader();
        behind.kill();
        behind.loseDisk();

        behind.launch("--give-up=1");
        whole.launch("--give-up=1");

        awaitInSync(2, 3);
        send(1);
        assertThat(readAll()).isEqualTo(acknowledged);
    }

    /** The second broker has long been missed, so it does not have to wait for that at its start. */
    @ParameterizedTest
    @ValueSource(strings = {"KILL", "STOP"})
    void alsoIfKafkaIsSlowToMissThatLeader(String signal) throws Exception {
        behind.kill();
        awaitInSync(1, 3);
        send(1);
        whole.kill();
        stale.signal(signal);

        behind.launch("--give-up=1", "--set=broker.session.timeout.ms=18000");
        whole.launch("--give-up=1", "--set=broker.session.timeout.ms=18000");

        awaitInSync(2, 3);
        send(1);
        assertThat(readAll()).isEqualTo(acknowledged);
    }

    @Test
    void aLastLeaderWhoseLogWasDeletedByHandCopiesItBeforeItLeads() throws Exception {
        Path listed = stale.file("log/replication-offset-checkpoint");
        await().atMost(PATIENCE)
                .ignoreExceptions()
                .until(() -> Files.readString(listed).contains(EVENTS.topic()));
        leaveTheFirstAsLastLeader();
        Utils.delete(stale.file("log/" + EVENTS).toFile());

        stale.launch();
        whole.launch();

        assertNothingIsLost();
    }

    /** Kafka goes on counting a replica as complete if its broker was stopped in good order. */
    @Test
    void aLogThatWasDeletedAfterACleanStopIsNotElectedWhileItCatchesUp() throws Exception {
        BrokerProcess leader = stale;
        BrokerProcess emptied = whole;
        throttleTheSecond(AlterConfigOp.OpType.SET);
        behind.kill();
        awaitInSync(1, 3);
        send(8);
        behind.restart();
        emptied.stop();
        awaitInSync(1);
        Utils.delete(emptied.file("log/" + EVENTS).toFile());

        emptied.restart();
        leader.kill();
        leader.launch();

        assertNothingIsLost();
    }

    @Test
    void anOptionLeftInAScriptDoesNotGiveUpABrokerThatHasComeBack() throws Exception {
        stale.kill();
        whole.kill();
        stale.launch("--give-up=3");
        stale.awaitServing();
        whole.restart();
        awaitInSync(1, 2, 3);
        await().atMost(PATIENCE).until(() -> Files.exists(stale.file("came-back-3")));

        bringBackAnOldDiskWhileTheOnlyWholeOneIsAway("--give-up=3");

        assertNothingIsLost();
    }

    private void bringBackAnOldDiskWhileTheOnlyWholeOneIsAway(String... options) throws Exception {
        stale.copyDiskTo(directory.resolve("snapshot"));
        behind.signal("STOP");
        awaitInSync(1, 3);
        send(2);
        stale.kill();
        whole.kill();
        stale.restoreDisk(directory.resolve("snapshot"));

        stale.launch(options);
        behind.signal("CONT");
        await().atMost(PATIENCE).until(() -> stale.isServing() || stale.hasPrinted("Waiting: brokers [3]"));
        whole.launch();
    }

    /**
     * Leaves only the second broker running, which lacks records. The third has them all, but has crashed, so Kafka will
     * not count on it. On the way, the second has an ordinary restart while the third is down.
     */
    private void leaveTheFirstAsLastLeader() throws Exception {
        throttleTheSecond(AlterConfigOp.OpType.SET);
        behind.kill();
        awaitInSync(1, 3);
        send(8);
        whole.kill();
        behind.restart();
        awaitInSync(1);
        stale.kill();
    }

    private void assertNothingIsLost() throws Exception {
        stale.awaitServing();
        whole.awaitServing();
        throttleTheSecond(AlterConfigOp.OpType.DELETE);
        awaitInSync(1, 2, 3);
        send(1);
        assertThat(readAll()).isEqualTo(acknowledged);
    }

    private void throttleTheSecond(AlterConfigOp.OpType how) {
        // At its leader too, since a broker that has just started may fetch before it has applied its own limit.
        List<AlterConfigOp> changes = List.of(
                new AlterConfigOp(new ConfigEntry("follower.replication.throttled.rate", "1"), how),
                new AlterConfigOp(new ConfigEntry("leader.replication.throttled.rate", "1"), how));
        // For all brokers, since that reaches the quorum through any of them. The topic names the replicas.
        ConfigResource brokers = new ConfigResource(ConfigResource.Type.BROKER, "");
        await().atMost(PATIENCE)
                .ignoreExceptions()
                .untilAsserted(() -> kafka.admin
                        .incrementalAlterConfigs(Map.of(brokers, changes))
                        .all()
                        .get(10, TimeUnit.SECONDS));
    }

    private void awaitInSync(Integer... brokers) {
        await().atMost(PATIENCE).ignoreExceptions().until(this::inSync, Set.of(brokers)::equals);
    }

    /** By a new client each time, which cannot be stuck on a broker that is paused. */
    private Set<Integer> inSync() throws Exception {
        try (Admin admin = Admin.create(new HashMap<String, Object>(kafka.config))) {
            return admin
                    .describeTopics(List.of(EVENTS.topic()), new DescribeTopicsOptions().timeoutMs(2_000))
                    .allTopicNames()
                    .get()
                    .get(EVENTS.topic())
                    .partitions()
                    .getFirst()
                    .isr()
                    .stream()
                    .map(Node::id)
                    .collect(Collectors.toSet());
        }
    }

    private void send(int count) throws Exception {
        try (KafkaProducer<String, String> producer = kafka.producer(Map.of("request.timeout.ms", "5000"))) {
            for (int sent = 0; sent < count; sent++) {
                String key = "event-" + acknowledged.size();
                producer.send(new ProducerRecord<>(EVENTS.topic(), key, PADDING))
                        .get();
                acknowledged.add(key);
            }
        }
    }

    /** Up to the last record that was sent. */
    private List<String> readAll() {
        List<String> keys = new ArrayList<>();
        try (KafkaConsumer<String, String> consumer = new KafkaConsumer<>(
                new HashMap<String, Object>(kafka.config), new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(EVENTS));
            consumer.seek(EVENTS, 0);
            await().atMost(PATIENCE).pollInSameThread().until(() -> {
                consumer.poll(Duration.ofSeconds(1)).forEach(record -> keys.add(record.key()));
                return keys.contains(acknowledged.getLast());
            });
        }
        return keys;
    }
}
