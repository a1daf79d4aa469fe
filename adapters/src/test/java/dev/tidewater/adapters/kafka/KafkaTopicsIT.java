package dev.tidewater.adapters.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.adapters.transport.FreePorts;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.TopicUse;
import dev.tidewater.engine.protocol.Topics;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeTopicsResult;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.internals.KafkaFutureImpl;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KafkaTopicsIT {
    private static KafkaFixture kafka;
    private static KafkaTopics setup;

    /** Its defaults are all wrong for a job's own topics. */
    @BeforeAll
    static void startKafka(@TempDir Path directory) throws IOException {
        kafka = new KafkaFixture(
                directory,
                1,
                "log.cleanup.policy=compact",
                "unclean.leader.election.enable=true",
                "log.retention.bytes=1000000000");
        setup = KafkaTopics.connect(kafka.config);
    }

    @AfterAll
    static void stopKafka() {
        setup.close();
        kafka.close();
    }

    @Test
    void upsertsAreCompactedAfterAWeekAndRejectsAreKeptBySize() {
        Job job = Job.reading("events", Codecs.STRING, Codecs.STRING)
                .writing(
                        Output.upserts("totals", Codecs.STRING, Codecs.LONG),
                        Output.appends("alerts", Codecs.STRING, Codecs.LONG),
                        Output.upserts("mixed", Codecs.STRING, Codecs.LONG),
                        Output.appends("mixed", Codecs.STRING, Codecs.LONG))
                .deadLetters("rejects")
                .process((_, _, _) -> {});
        Topics topics = new Topics("kept");

        setup.createMissing(topics, topics.usedBy(job), JobTopicSettings.of(topics, job), 1, OptionalInt.empty());

        assertThat(setup.settingsOf("totals"))
                .containsEntry("cleanup.policy", "compact,delete")
                .containsEntry("min.compaction.lag.ms", "604800000")
                .containsEntry("retention.ms", "-1")
                .containsEntry("retention.bytes", "-1");
        assertThat(setup.settingsOf("rejects"))
                .containsEntry("retention.ms", "-1")
                .containsEntry("retention.bytes", "10737418240");
        assertThat(List.of("events", "alerts", "mixed"))
                .allSatisfy(
                        topic -> assertThat(setup.settingsOf(topic)).containsEntry("retention.bytes", "1000000000"));
    }

    @Test
    void createsWhatIsMissingAndLeavesTheRest() {
        Topics topics = new Topics("fresh");
        setup.createMissing(topics, List.of("in"), 3);
        setup.createMissing(topics, List.of("in", "out"), 5);

        assertThat(Stream.of(topics.control(), topics.journal(), "in", "out")
                        .map(topic -> kafka.<Integer>call(then -> kafka.log.countPartitions(topic, then))))
                .containsExactly(Result.ok(1), Result.ok(16), Result.ok(3), Result.ok(5));
        set("out", "cleanup.policy", "delete");
        Awaitility.await()
                .untilAsserted(() -> assertThat(append("out", 2 << 20)).isInstanceOf(Result.Ok.class));
        assertThat(append("out", 3 << 20))
                .isInstanceOfSatisfying(
                        Result.Failed.class,
                        failed -> assertThat(failed.fault()).isEqualTo(Result.Fault.BATCH_REFUSED));
    }

    @Test
    void makesNoTopicShortOfCopiesWhileSomeBrokersHaveYetToStart(@TempDir Path directory) throws Exception {
        try (KafkaFixture firstOfThree = new KafkaFixture(directory, 1, "default.replication.factor=3");
                KafkaTopics early = KafkaTopics.connect(firstOfThree.config)) {
            assertThatThrownBy(() -> early.createMissing(new Topics("early"), List.of("in"), 1))
                    .hasCauseInstanceOf(InvalidReplicationFactorException.class);
            assertThat(firstOfThree.admin.listTopics().names().get()).isEmpty();
        }
    }

    @Test
    void namesATopicThatIsMissing() {
        Topics topics = new Topics("partial");
        setup.createMissing(topics, List.of(), 1);

        assertThatThrownBy(() -> setup.requirePresent(topics, List.of("absent")))
                .isInstanceOf(KafkaSetupException.class)
                .hasMessageContaining("has no topic absent");
    }

    @ParameterizedTest
    @CsvSource({
        "cleanup.policy, compact, delete",
        "retention.ms, 604800000, -1",
        "message.timestamp.type, CreateTime, LogAppendTime",
        "retention.bytes, 1000000000, -1",
        "max.message.bytes, 999999, 1000000",
        "unclean.leader.election.enable, true, false"
    })
    void refusesAJournalThatCouldLoseCommits(String name, String unsafe, String safe) {
        Topics topics = new Topics(name);
        setup.createMissing(topics, List.of(), 1);
        set(topics.journal(), name, unsafe);

        Awaitility.await()
                .untilAsserted(() -> assertThatThrownBy(() -> setup.requirePresent(topics, List.of()))
                        .hasMessageContainingAll(topics.journal(), "set " + name + "=" + safe + " on it"));
    }

    @Test
    void aTopicBetweenStagesIsGivenRoomForLargeRecordsEvenIfAnEarlierBuildCreatedIt() {
        Topics topics = new Topics("roomy");
        String between = "tidewater.roomy.to.sums";
        String setting = "max.message.bytes";
        String wanted = Integer.toString(Topics.MAX_INTERNAL_BATCH_BYTES);
        setup.createMissing(topics, List.of(between), 1);
        assertThat(setup.settingsOf(between)).containsEntry(setting, wanted);
        set(between, setting, Integer.toString(Topics.MAX_JOB_BATCH_BYTES));
        Awaitility.await().until(() -> !wanted.equals(setup.settingsOf(between).get(setting)));

        setup.createMissing(topics, List.of(between), 1);

        Awaitility.await()
                .untilAsserted(() -> assertThat(setup.settingsOf(between)).containsEntry(setting, wanted));
    }

    @ParameterizedTest
    @CsvSource({"cleanup.policy, compact, delete", "unclean.leader.election.enable, true, false"})
    void aTopicBetweenStagesInheritsNoUnsafeDefaultAndIsCheckedLater(String name, String unsafe, String safe) {
        Topics topics = new Topics("stages-" + name);
        String between = "tidewater." + topics.job() + ".to.sums";
        setup.createMissing(topics, List.of(between), 1);
        assertThat(corrections(between, TopicUse.BETWEEN_STAGES)).isEqualTo(Result.ok(List.of()));

        set(between, name, unsafe);

        Awaitility.await()
                .until(() ->
                        corrections(between, TopicUse.BETWEEN_STAGES).equals(Result.ok(List.of(name + "=" + safe))));
        assertThatThrownBy(() -> setup.requirePresent(topics, List.of(between)))
                .hasMessageContainingAll(between, "set " + name + "=" + safe + " on it");
    }

    @Test
    void aUsersTopicWithUncleanElectionsIsNoticedButNotRefused() {
        String input = kafka.createTopic(1, Map.of());

        setup.createMissing(new Topics("tolerant"), List.of(input), 1);

        assertThat(corrections(input, TopicUse.EXTERNAL))
                .isEqualTo(Result.ok(List.of("unclean.leader.election.enable=false")));
    }

    @Test
    @Timeout(20)
    void saysInOneLineThatKafkaCannotBeReached() throws IOException {
        String nowhere = "127.0.0.1:" + FreePorts.reserve();
        try (KafkaTopics unreachable = KafkaTopics.connect(Map.of("bootstrap.servers", nowhere))) {
            assertThatThrownBy(() -> unreachable.requirePresent(new Topics("job"), List.of("in")))
                    .isInstanceOf(KafkaSetupException.class)
                    .hasMessageStartingWith("Kafka at " + nowhere + " did not answer")
                    .hasMessageNotContaining("\n");
        }
    }

    @Test
    void takesKafkasOwnDefaultRequestTimeout() {
        Map<String, String> config = new HashMap<>(kafka.config);
        config.put("request.timeout.ms", "30000");
        try (KafkaTopics patient = KafkaTopics.connect(config)) {
            assertThat(patient.clusterId()).isNotEmpty();
        }
    }

    @Test
    void waitsForASlowBrokerToShowATopicThatItHasJustCreated() {
        Topics topics = new Topics("slow-to-show");
        long shownNanos = System.nanoTime() + Duration.ofSeconds(4).toNanos();
        InvocationHandler behind = (_, method, arguments) -> {
            if (method.getName().equals("describeTopics") && System.nanoTime() - shownNanos < 0) {
                KafkaFutureImpl<TopicDescription> unknown = new KafkaFutureImpl<>();
                unknown.completeExceptionally(new UnknownTopicOrPartitionException());
                return new DescribeTopicsResult(null, Map.of("wide", unknown)) {};
            }
            return method.invoke(kafka.admin, arguments);
        };
        Admin admin = (Admin) Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Admin.class}, behind);

        assertThatNoException().isThrownBy(() -> new KafkaTopics(admin, "").createMissing(topics, List.of("wide"), 1));
    }

    @Test
    void recordsBetweenStagesNeverExpireAndTheWeekOfAnOlderJobIsReported() throws Exception {
        Topics topics = new Topics("unread");
        String between = "tidewater.unread.to.sums";
        setup.createMissing(topics, List.of(between), 1);
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, between);
        assertThat(kafka.admin
                        .describeConfigs(List.of(resource))
                        .all()
                        .get()
                        .get(resource)
                        .get("retention.ms")
                        .value())
                .isEqualTo("-1");

        kafka.setConfig(between, "retention.ms", "604800000");
        assertThat(corrections(between, TopicUse.BETWEEN_STAGES)).isEqualTo(Result.ok(List.of("retention.ms=-1")));
        assertThatNoException().isThrownBy(() -> setup.requirePresent(topics, List.of(between)));
    }

    @Test
    void findsWhereTheRecordsOfATimeBegin() throws Exception {
        Partition partition = new Partition(kafka.createTopic(1), 0);
        try (KafkaProducer<String, String> producer = kafka.producer(Map.of())) {
            for (long millis : List.of(1_000L, 3_000L, 2_000L)) {
                producer.send(new ProducerRecord<>(partition.topic(), 0, millis, "key", "value"))
                        .get();
            }
        }

        assertThat(Stream.of(-1L, 2_000L, 3_001L)
                        .map(millis -> kafka.<Long>call(then -> kafka.log.findFirstSince(partition, millis, then))))
                .containsExactly(Result.ok(0L), Result.ok(1L), Result.ok(Long.MAX_VALUE));
    }

    private static void set(String topic, String name, String value) {
        AlterConfigOp change = new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET);
        KafkaFixture.await(kafka.admin
                .incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), List.of(change)))
                .all()
                .toCompletionStage()
                .toCompletableFuture());
    }

    private static Result<List<String>> corrections(String topic, TopicUse use) {
        return kafka.call(then -> kafka.log.checkSettings(topic, use, then));
    }

    /** A broker limits a batch's compressed size, so these bytes do not compress. */
    private static Result<Long> append(String topic, int bytes) {
        byte[] noise = new byte[bytes];
        new Random(bytes).nextBytes(noise);
        return kafka.call(then -> kafka.log.append(new Partition(topic, 0), noise, then));
    }
}
