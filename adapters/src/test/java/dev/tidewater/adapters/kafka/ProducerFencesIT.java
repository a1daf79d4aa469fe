package dev.tidewater.adapters.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidewater.engine.port.AllOf;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.wire.ByteWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What real brokers make of {@link ProducerFences}, which Kafka does not document. */
@Timeout(240)
class ProducerFencesIT {
    private static final String VERSION = "tidewater.kafka";

    @TempDir
    Path directory;

    @AfterEach
    void forgetTheVersion() {
        System.clearProperty(VERSION);
    }

    @ParameterizedTest
    @ValueSource(strings = {"4.4", "3.9"})
    void aFencedProducersLaterBatchesAreRefusedAndNothingIsWritten(String version) throws IOException {
        use(version);
        try (KafkaFixture kafka = new KafkaFixture(directory, 1)) {
            assertFencesHold(kafka);
            assertFencesThatShareRequestsHold(kafka);

            // Now there is a coordinator to ask.
            try (KafkaProducer<String, String> stranger = kafka.producer(Map.of("transactional.id", "stranger"))) {
                stranger.initTransactions();
            }
            assertFencesHold(kafka);
            assertFencesThatShareRequestsHold(kafka);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"4.4", "3.9"})
    void aBrokerThatVerifiesNoTransactionsFencesNobodyAndWritesNothing(String version) throws IOException {
        use(version);
        try (KafkaFixture kafka = new KafkaFixture(directory, 1, "transaction.partition.verification.enable=false")) {
            Partition partition = new Partition(kafka.createTopic(1), 0);
            long producer = newProducer(kafka);
            TruncationIT.publish(kafka, partition, producer, 0);

            assertThat(fence(kafka, partition, newProducer(kafka), 1)).isFalse();
            assertThat(fence(kafka, partition, producer, 1)).isFalse();

            assertThat(TruncationIT.publish(kafka, partition, producer, 1).end().offset())
                    .isEqualTo(2);
        }
    }

    private static void use(String version) {
        assumeTrue(
                version.equals("4.4")
                        || Files.exists(
                                Path.of(System.getProperty("tidewater.home"), "broker/kafka-3.9/target/classpath.txt")),
                "'./tidewater test all' fetches Kafka 3.9");
        System.setProperty(VERSION, version);
    }

    private static void assertFencesHold(KafkaFixture kafka) {
        Partition partition = new Partition(kafka.createTopic(1), 0);
        long known = newProducer(kafka);
        long unknown = newProducer(kafka);
        long forgotten = newProducer(kafka);
        TruncationIT.publish(kafka, partition, known, 0);

        assertThat(fence(kafka, partition, known, 2)).isTrue();
        assertThat(fence(kafka, partition, unknown, 0)).isTrue();
        assertThat(fence(kafka, partition, forgotten, 7)).isTrue();

        TruncationIT.publish(kafka, partition, known, 1);
        assertRefused(kafka, partition, known, 2);
        assertRefused(kafka, partition, unknown, 0);
        assertRefused(kafka, partition, forgotten, 7);
        TruncationIT.publish(kafka, partition, forgotten, 6);
        assertRefused(kafka, partition, forgotten, 7);
        Position end =
                TruncationIT.publish(kafka, partition, newProducer(kafka), 0).end();
        assertThat(end.offset()).isEqualTo(4);
    }

    private static void assertFencesThatShareRequestsHold(KafkaFixture kafka) {
        int partitions = 4;
        String topic = kafka.createTopic(partitions);
        List<Long> producers = List.of(newProducer(kafka), newProducer(kafka), newProducer(kafka));
        for (int index = 0; index < partitions; index++) {
            TruncationIT.publish(kafka, new Partition(topic, index), newProducer(kafka), 0);
        }
        int pairs = partitions * producers.size();

        Result<List<Boolean>> answers = answerTo(kafka, then -> {
            AllOf<Boolean> all = new AllOf<>(pairs, then);
            for (int pair = 0; pair < pairs; pair++) {
                kafka.log.fenceProducer(
                        new Partition(topic, pair % partitions),
                        producers.get(pair % producers.size()),
                        0,
                        all.part(pair));
            }
        });

        assertThat(answers).isEqualTo(Result.ok(Collections.nCopies(pairs, true)));
        for (int pair = 0; pair < pairs; pair++) {
            assertRefused(kafka, new Partition(topic, pair % partitions), producers.get(pair % producers.size()), 0);
        }
    }

    private static void assertRefused(KafkaFixture kafka, Partition partition, long producer, int sequence) {
        ByteWriter record = new ByteWriter(16);
        OutputRecords.write(record, new byte[1], new byte[1]);
        Result<Position> answer = answerTo(
                kafka,
                then -> kafka.log.publish(
                        partition,
                        producer,
                        sequence,
                        1,
                        record.toArray(),
                        Log.Compression.QUICK,
                        kafka.log.nowMillis(),
                        then));
        assertThat(answer).asString().contains("OUT_OF_SEQUENCE");
    }

    private static boolean fence(KafkaFixture kafka, Partition partition, long producer, int sequence) {
        Result<Boolean> answer = answerTo(kafka, then -> kafka.log.fenceProducer(partition, producer, sequence, then));
        return ((Result.Ok<Boolean>) answer).value();
    }

    private static long newProducer(KafkaFixture kafka) {
        return ((Result.Ok<Long>) answerTo(kafka, kafka.log::newProducerId)).value();
    }

    private static <T> Result<T> answerTo(KafkaFixture kafka, Consumer<Consumer<Result<T>>> call) {
        return await().atMost(Duration.ofMinutes(1))
                .until(
                        () -> kafka.call(call),
                        result -> !(result instanceof Result.Failed<T> failed
                                && failed.fault() == Result.Fault.UNAVAILABLE));
    }
}
