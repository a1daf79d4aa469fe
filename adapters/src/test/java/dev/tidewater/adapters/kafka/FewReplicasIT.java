package dev.tidewater.adapters.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.TopicUse;
import dev.tidewater.engine.protocol.Topics;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three brokers with Kafka's own default of one copy, so that nothing but their number says how many there should be. */
class FewReplicasIT {
    private static final Duration PATIENCE = Duration.ofSeconds(90);

    private static KafkaFixture kafka;
    private static KafkaTopics setup;

    @BeforeAll
    static void startKafka(@TempDir Path directory) throws IOException {
        kafka = new KafkaFixture(directory, 3, "default.replication.factor=1");
        setup = KafkaTopics.connectPatiently(kafka.config);
    }

    @AfterAll
    static void stopKafka() {
        setup.close();
        kafka.close();
    }

    @Test
    void aJobThatIsCreatedWhileABrokerRestartsStillGetsThreeReplicas() throws Exception {
        Topics topics = new Topics("during-a-restart");
        kafka.brokers.getLast().kill();
        await().atMost(PATIENCE)
                .ignoreExceptions()
                .until(() -> kafka.admin.describeCluster().nodes().get().size() == 2);

        await().atMost(PATIENCE).ignoreExceptions().untilAsserted(() -> setup.createMissing(topics, List.of(), 1));
        kafka.brokers.getLast().restart();

        assertThat(kafka.admin
                        .describeTopics(List.of(topics.control(), topics.journal()))
                        .allTopicNames()
                        .get()
                        .values())
                .flatMap(topic -> topic.partitions())
                .allMatch(partition -> partition.replicas().size() == 3);
    }

    @Test
    void withTooFewBrokersNothingIsCreatedAndTheWayOutIsNamed() throws Exception {
        Topics topics = new Topics("too-many");
        assertThatThrownBy(() -> setup.createMissing(topics, List.of(), Map.of(), 1, OptionalInt.of(4)))
                .hasMessageContaining("--replicas");
        assertThat(kafka.admin.listTopics().names().get()).doesNotContain(topics.control(), topics.journal());
    }

    @Test
    void anExistingJobWithTwoReplicasStartsAndIsReportedUntilThatIsAccepted() {
        Topics topics = new Topics("existing");
        await().atMost(PATIENCE)
                .ignoreExceptions()
                .untilAsserted(() -> setup.createMissing(topics, List.of(), Map.of(), 1, OptionalInt.of(2)));
        setup.createMissing(topics, List.of(), 1);

        await().atMost(PATIENCE)
                .untilAsserted(() ->
                        assertThat(check(topics.journal()).toString()).contains("3 replicas", "min.insync.replicas=2"));
        kafka.log.acceptReplicas(2);
        await().atMost(PATIENCE).until(() -> check(topics.journal()), Result.ok(List.of())::equals);
    }

    private static Result<List<String>> check(String topic) {
        return kafka.call(then -> kafka.log.checkSettings(topic, TopicUse.COMMITS, then));
    }
}
