package dev.tidewater.adapters.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidewater.engine.port.TopicId;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Offsets that a job would start from are refused if they may not be the ones that the operator means. */
class GivenOffsetsIT {
    private static final long STAMP_MILLIS = System.currentTimeMillis();

    private static KafkaFixture kafka;

    @BeforeAll
    static void startKafka(@TempDir Path directory) throws IOException {
        kafka = new KafkaFixture(directory, 1, "group.initial.rebalance.delay.ms=0");
    }

    @AfterAll
    static void stopKafka() {
        kafka.close();
    }

    @Test
    void aGroupThatRebalancesHasNotStopped() throws Exception {
        String topic = kafka.createTopic(1);
        try (KafkaConsumer<String, String> first = member(topic);
                KafkaConsumer<String, String> second = member(topic)) {
            pollUntil(first, () -> !first.assignment().isEmpty());
            first.commitSync(Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(0)));
            // The rebalance cannot end until the first polls again.
            pollUntil(
                    second,
                    () -> kafka.admin
                                    .describeConsumerGroups(List.of("old"))
                                    .all()
                                    .get()
                                    .get("old")
                                    .groupState()
                            == GroupState.PREPARING_REBALANCE);

            assertThatThrownBy(() -> CommittedOffsets.fetch(kafka.config, "old", topic))
                    .hasMessageContaining("Stop its consumers");
            first.unsubscribe();
        }

        await().atMost(Duration.ofMinutes(1))
                .ignoreExceptions()
                .untilAsserted(() -> assertThat(CommittedOffsets.fetch(kafka.config, "old", topic))
                        .isEqualTo(Map.of(0, 0L)));
    }

    @Test
    void offsetsAreTranslatedOnlyFromTheTopicThatTheyAreOf() throws Exception {
        String read = kafka.createTopic(1);
        String other = kafka.createTopic(1);
        TopicId id = Leader.idOf(await().atMost(Duration.ofMinutes(1))
                .ignoreExceptions()
                .until(
                        () -> kafka.admin
                                .describeTopics(List.of(read, other))
                                .allTopicNames()
                                .get(),
                        found -> found.size() == 2)
                .get(read)
                .topicId());

        try (MirrorTranslator translator = new MirrorTranslator(kafka.config, kafka.config)) {
            translator.requireOriginal(read, id);
            assertThatThrownBy(() -> translator.requireOriginal(other, id))
                    .hasMessageContaining("is not the topic that the job has read");
        }
    }

    @Test
    void anOffsetBesideAGapIsTranslatedOnlyIfTheMirrorHasNothingInIt() throws Exception {
        // To a reader, a marker leaves the same gap as a record that compaction has removed.
        String original = topicOf("a", "c");
        String faithful = topicOf("ac");
        String uncleaned = topicOf("abc");
        try (MirrorTranslator translator = new MirrorTranslator(kafka.config, kafka.config)) {
            assertThat(translator.translate(original, faithful, 0, 2)).isEqualTo(1);
            assertThatThrownBy(() -> translator.translate(original, uncleaned, 0, 2))
                    .hasMessageContaining("Compaction");
            assertThatThrownBy(() -> translator.translate(original, topicOf("aac"), 0, 1))
                    .hasMessageContaining("different numbers of records");
            assertThat(translator.translate(original, faithful, 0, 3)).isEqualTo(2);
            assertThatThrownBy(() -> translator.translate(original, topicOf("acx"), 0, 3))
                    .hasMessageContaining("Compaction");

            kafka.admin
                    .deleteRecords(Map.of(new TopicPartition(original, 0), RecordsToDelete.beforeOffset(1)))
                    .all()
                    .get();
            assertThatThrownBy(() -> translator.translate(original, uncleaned, 0, 1))
                    .hasMessageContaining("Compaction");
            assertThat(translator.translate(original, topicOf("c"), 0, 1)).isZero();
        }
    }

    /** Each letter of a transaction is a record, and later letters have later timestamps. */
    private static String topicOf(String... transactions) {
        String topic = kafka.createTopic(1);
        try (var producer = kafka.producer(Map.of("transactional.id", topic))) {
            producer.initTransactions();
            for (String letters : transactions) {
                producer.beginTransaction();
                for (String letter :
                        letters.chars().mapToObj(Character::toString).toList()) {
                    var _ = producer.send(
                            new ProducerRecord<>(topic, 0, STAMP_MILLIS + letter.charAt(0), letter, letter));
                }
                producer.commitTransaction();
            }
        }
        return topic;
    }

    private static KafkaConsumer<String, String> member(String topic) {
        Map<String, Object> config = new HashMap<>(kafka.config);
        config.putAll(Map.of("group.id", "old", "group.protocol", "classic", "enable.auto.commit", false));
        var consumer = new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer());
        consumer.subscribe(List.of(topic));
        return consumer;
    }

    private static void pollUntil(KafkaConsumer<String, String> consumer, Callable<Boolean> condition) {
        await().pollInSameThread()
                .atMost(Duration.ofMinutes(1))
                .until(() -> consumer.poll(Duration.ofMillis(50)).isEmpty() && condition.call());
    }
}
