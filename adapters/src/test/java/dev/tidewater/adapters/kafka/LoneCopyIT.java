package dev.tidewater.adapters.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidewater.engine.journal.output.EndSearch;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.Receipt;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.storage.checkpoint.LeaderEpochEnd;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An input with one replica. */
@Timeout(240)
class LoneCopyIT {
    private static final String VERSION = "tidewater.kafka";

    @TempDir
    Path directory;

    @AfterEach
    void forgetTheVersion() {
        System.clearProperty(VERSION);
    }

    @Test
    void growthIsNotRuledOutWithoutTheOnlyBrokerThatMayHaveANewPartitionsRecords() throws Exception {
        // A broker that has been fenced need not answer, so none is.
        try (KafkaFixture kafka = new KafkaFixture(directory, 3, "broker.session.timeout.ms=120000")) {
            NewTopic lone = new NewTopic("lone", Map.of(0, List.of(3))).configs(Map.of("min.insync.replicas", "1"));
            kafka.admin.createTopics(List.of(lone)).all().get();
            append(kafka, new Partition("lone", 0), 1);
            Partition next = new Partition("lone", 1);
            assertThat(LoneCopyIT.<Boolean>answerTo(kafka, then -> kafka.log.exists(next, then)))
                    .isEqualTo(Result.ok(false));

            kafka.brokers.getLast().signal("STOP");
            Result<Boolean> answer = kafka.call(then -> kafka.log.exists(next, then));

            assertThat(answer).isNotEqualTo(Result.ok(false));
            kafka.brokers.getLast().signal("CONT");
            assertThat(LoneCopyIT.<Boolean>answerTo(kafka, then -> kafka.log.exists(next, then)))
                    .isEqualTo(Result.ok(false));
        }
    }

    @Test
    void aLostTailIsSeenOnKafka39() throws IOException {
        useKafka39();
        try (KafkaFixture kafka = new KafkaFixture(directory, 1)) {
            Partition partition = new Partition(kafka.createTopic(1), 0);
            append(kafka, partition, 1);
            long producer = ((Result.Ok<Long>) answerTo(kafka, kafka.log::newProducerId)).value();
            Receipt keptReceipt = TruncationIT.publish(kafka, partition, producer, 0);
            Records kept = readOn(kafka, partition, 0, 1 << 20);
            Path segment = segmentOf(partition);
            long keptBytes = Files.size(segment);
            append(kafka, partition, 2);
            Receipt lostReceipt = TruncationIT.publish(kafka, partition, producer, 1);
            Records read = readOn(kafka, partition, 0, 1 << 20);
            assertThat(read.nextOffset()).isEqualTo(5);
            assertThat(readOn(kafka, partition, 0, 1 << 20).seal()).isEqualTo(read.seal());
            assertThat(recheck(kafka, partition, read)).isInstanceOf(Result.Ok.class);
            Receipt bare = new Receipt(partition, lostReceipt.end(), Optional.empty());
            assertThat(LoneCopyIT.<Optional<Receipt.Batch>>answerTo(kafka, then -> kafka.log.findBatchOf(bare, then)))
                    .isEqualTo(Result.ok(lostReceipt.batch()));
            long restarts = kafka.log.unseenRestarts();

            crash(kafka, segment, keptBytes);
            assertThat(recheck(kafka, partition, read))
                    .as("in a shorter log")
                    .asString()
                    .contains("TRUNCATED");
            append(kafka, partition, 6);

            assertThat(readOn(kafka, partition, 5, 1 << 20).seal().visit())
                    .as("which makes a range check its last batch")
                    .isNotIn(0L, read.seal().visit());
            assertThat(recheck(kafka, partition, read)).asString().contains("TRUNCATED");
            assertThat(recheck(kafka, partition, kept)).isInstanceOf(Result.Ok.class);
            assertThat(kafka.log.unseenRestarts()).isNotEqualTo(restarts);
            assertThat(TruncationIT.hasLost(kafka, lostReceipt)).isTrue();
            assertThat(TruncationIT.hasLost(kafka, keptReceipt)).isFalse();
            LeaderEpochEnd saved =
                    new LeaderEpochEnd(5, read.leaderEpoch(), read.seal().lastBatch());
            assertThat(LastBatch.isLost(kafka.log, partition, saved)).isTrue();

            answerTo(kafka, (Consumer<Result<Result.Done>> then) -> kafka.log.trim(partition, 5, then));
            assertThat(recheck(kafka, partition, read))
                    .as("of a batch that is deleted")
                    .isInstanceOf(Result.Ok.class);
        }
    }

    /** The batch at that end is a stranger's, and as like the one that takes its place as two batches can be. */
    @Test
    void theReceiptOfASearchShowsALostTailOnKafka39() throws IOException {
        useKafka39();
        try (KafkaFixture kafka = new KafkaFixture(directory, 1)) {
            Partition partition = new Partition(kafka.createTopic(1), 0);
            append(kafka, partition, 2);
            Receipt kept = search(kafka, partition);
            Path segment = segmentOf(partition);
            long keptBytes = Files.size(segment);
            long producer = ((Result.Ok<Long>) answerTo(kafka, kafka.log::newProducerId)).value();
            TruncationIT.publish(kafka, partition, producer, 0);
            Receipt atOwnBatch = search(kafka, partition);
            append(kafka, partition, 1);
            Receipt atStrangersBatch = search(kafka, partition);

            crash(kafka, segment, keptBytes);
            append(kafka, partition, 6);

            assertThat(TruncationIT.hasLost(kafka, atOwnBatch)).isTrue();
            assertThat(TruncationIT.hasLost(kafka, atStrangersBatch)).isTrue();
            assertThat(TruncationIT.hasLost(kafka, kept)).isFalse();
        }
    }

    private static Receipt search(KafkaFixture kafka, Partition partition) {
        Ports ports = new Ports(kafka.loop, kafka.log, null, null, null, null, new Random());
        Result<EndSearch.Found> found =
                answerTo(kafka, then -> EndSearch.run(ports, partition, -1, Position.END, then));
        return ((Result.Ok<EndSearch.Found>) found).value().receipt();
    }

    private static void useKafka39() {
        assumeTrue(
                Files.exists(Path.of(System.getProperty("tidewater.home"), "broker/kafka-3.9/target/classpath.txt")),
                "'./tidewater test all' fetches Kafka 3.9");
        System.setProperty(VERSION, "3.9");
    }

    private static void crash(KafkaFixture kafka, Path segment, long keptBytes) throws IOException {
        kafka.brokers.getFirst().kill();
        try (FileChannel file = FileChannel.open(segment, StandardOpenOption.WRITE)) {
            file.truncate(keptBytes);
        }
        kafka.brokers.getFirst().restart();
    }

    private static Records readOn(KafkaFixture kafka, Partition partition, long offset, int maxBytes) {
        Result<Records> read =
                answerTo(kafka, then -> kafka.log.readOn(partition, offset, Records.NO_EPOCH, maxBytes, then));
        return ((Result.Ok<Records>) read).value();
    }

    private static Result<Result.Done> recheck(KafkaFixture kafka, Partition partition, Records read) {
        return answerTo(
                kafka,
                then -> kafka.log.recheck(
                        partition, read.nextOffset(), read.seal().lastBatch(), then));
    }

    private static void append(KafkaFixture kafka, Partition partition, int records) {
        for (int i = 0; i < records; i++) {
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> kafka.<Long>call(then -> kafka.log.append(partition, new byte[1], then))
                            instanceof Result.Ok);
        }
    }

    static <T> Result<T> answerTo(KafkaFixture kafka, Consumer<Consumer<Result<T>>> call) {
        return await().atMost(Duration.ofMinutes(1))
                .until(
                        () -> kafka.call(call),
                        result -> !(result instanceof Result.Failed<T> failed
                                && failed.fault() == Result.Fault.UNAVAILABLE));
    }

    private Path segmentOf(Partition partition) throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            return files.filter(file -> file.endsWith(partition + "/00000000000000000000.log"))
                    .findFirst()
                    .orElseThrow();
        }
    }
}
