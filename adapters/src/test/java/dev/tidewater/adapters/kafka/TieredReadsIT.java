package dev.tidewater.adapters.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.engine.port.LateCopy;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.ProducerTrace;
import dev.tidewater.engine.port.Receipt;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A broker answers a fetch with no records and no error when tiered storage is slow. One producer, which it has forgotten, wrote them. */
@Timeout(300)
class TieredReadsIT {
    private static final int RECORDS = 6;
    private static final String VALUE = "x".repeat(600_000);

    @TempDir
    Path directory;

    @Test
    void anEmptyFetchFromTieredStorageIsTakenNeitherForCompactionNorForAnOpenTransaction() throws Exception {
        Path tier = Files.createDirectory(directory.resolve("tier"));
        try (KafkaFixture kafka = startWithTierIn(tier)) {
            Partition tiered = fill(kafka);
            Position end = once(kafka, then -> kafka.log.estimateEnd(tiered, then));
            Position start = new Position(end.topicId(), 0, end.leaderEpoch());
            Receipt first = new Receipt(tiered, new Position(end.topicId(), 1, end.leaderEpoch()), Optional.empty());
            Consumer<Consumer<Result<Optional<Receipt.Batch>>>> batch = then -> kafka.log.findBatchOf(first, then);
            long producer = once(kafka, batch).orElseThrow().producerId();
            LateCopy copy = new LateCopy(tiered, producer, RECORDS - 1, start).alsoInItsEpochFrom(0);
            Consumer<Consumer<Result<ProducerTrace>>> trace =
                    then -> kafka.log.traceProducer(tiered, producer, start, then);
            Consumer<Consumer<Result<List<LateCopy.Repeat>>>> repeats =
                    then -> kafka.log.findRepeats(copy, start, then);
            Consumer<Consumer<Result<Boolean>>> isPlain = then -> kafka.log.isPlainRecord(tiered, 0, then);
            Consumer<Consumer<Result<Records>>> read = then -> kafka.log.read(tiered, 0, 1 << 20, then);

            Files.createFile(tier.resolve(DirectoryTier.SLOW));
            assertThat(Stream.of(
                            ask(kafka, trace),
                            ask(kafka, repeats),
                            ask(kafka, batch),
                            ask(kafka, isPlain),
                            ask(kafka, read)))
                    .allSatisfy(
                            answer -> assertThat(answer.join().toString()).contains("UNAVAILABLE", "tiered storage"));

            Files.delete(tier.resolve(DirectoryTier.SLOW));
            assertThat(once(kafka, trace).lastSequence()).hasValue(RECORDS - 1);
            assertThat(once(kafka, repeats)).hasSize(RECORDS);
            assertThat(once(kafka, batch)).contains(new Receipt.Batch(producer, 0));
            assertThat(once(kafka, isPlain)).isTrue();
            assertThat(once(kafka, read).count()).isPositive();
        }
    }

    private KafkaFixture startWithTierIn(Path tier) throws Exception {
        return new KafkaFixture(
                directory,
                1,
                "remote.log.storage.system.enable=true",
                "remote.log.storage.manager.class.name=" + DirectoryTier.class.getName(),
                "remote.log.storage.manager.class.path="
                        + Path.of(TieredReadsIT.class
                                .getProtectionDomain()
                                .getCodeSource()
                                .getLocation()
                                .toURI()),
                "rsm.config.dir=" + tier,
                "remote.log.metadata.manager.listener.name=PLAINTEXT",
                "rlmm.config.remote.log.metadata.topic.replication.factor=1",
                "rlmm.config.remote.log.metadata.topic.min.isr=1",
                "rlmm.config.remote.log.metadata.topic.num.partitions=1",
                "remote.log.manager.task.interval.ms=200",
                "remote.log.reader.threads=100",
                "remote.fetch.max.wait.ms=200",
                "log.initial.task.delay.ms=0",
                "log.retention.check.interval.ms=200",
                "producer.id.expiration.ms=5000",
                "producer.id.expiration.check.interval.ms=100");
    }

    private static Partition fill(KafkaFixture kafka) throws Exception {
        String topic = kafka.createTopic(
                1, Map.of("remote.storage.enable", "true", "segment.bytes", "1048576", "local.retention.bytes", "1"));
        TopicPartition name = new TopicPartition(topic, 0);
        try (KafkaProducer<String, String> producer = kafka.producer(Map.of())) {
            for (int i = 0; i < RECORDS; i++) {
                producer.send(new ProducerRecord<>(topic, "key", VALUE)).get();
            }
        }
        await().atMost(Duration.ofMinutes(2))
                .until(() -> kafka.admin
                                        .listOffsets(Map.of(name, OffsetSpec.earliestLocal()))
                                        .partitionResult(name)
                                        .get()
                                        .offset()
                                > 0
                        && kafka.admin
                                .describeProducers(List.of(name))
                                .partitionResult(name)
                                .get()
                                .activeProducers()
                                .isEmpty());
        return new Partition(topic, 0);
    }

    /** The first answer that is no failure. */
    private static <T> T once(KafkaFixture kafka, Consumer<Consumer<Result<T>>> call) {
        return valueOf(await().atMost(Duration.ofMinutes(1))
                .until(() -> ask(kafka, call).join(), answer -> answer instanceof Result.Ok));
    }

    private static <T> CompletableFuture<Result<T>> ask(KafkaFixture kafka, Consumer<Consumer<Result<T>>> call) {
        CompletableFuture<Result<T>> answer = new CompletableFuture<>();
        kafka.loop.execute(() -> call.accept(answer::complete));
        return answer;
    }

    private static <T> T valueOf(Result<T> answer) {
        return ((Result.Ok<T>) answer).value();
    }
}
