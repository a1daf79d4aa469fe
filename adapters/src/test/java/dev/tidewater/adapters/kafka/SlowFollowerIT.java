package dev.tidewater.adapters.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Log.Compression;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.ProducerTrace;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.wire.ByteWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Followers that fetch only every five seconds. They stay in sync, so every write waits for them. */
class SlowFollowerIT {
    private static final Duration FETCH_INTERVAL = Duration.ofSeconds(5);
    private static final List<Integer> ALL_BROKERS = List.of(1, 2, 3);

    private static KafkaFixture kafka;

    @BeforeAll
    static void startKafka(@TempDir Path directory) throws IOException {
        kafka = new KafkaFixture(
                directory,
                3,
                "num.replica.fetchers=1",
                "replica.socket.timeout.ms=30000",
                "replica.lag.time.max.ms=30000",
                "replica.fetch.wait.max.ms=" + FETCH_INTERVAL.toMillis(),
                "replica.fetch.min.bytes=1000000");
    }

    @AfterAll
    static void stopKafka() {
        kafka.close();
    }

    @Test
    void writesAndSearchesWaitForIt() throws Exception {
        try (KafkaProducer<String, String> hasty = kafka.producer(Map.of("acks", "1", "enable.idempotence", "false"))) {
            Partition partition = new Partition(kafka.createTopic(1), 0);
            long producerId = SlowFollowerIT.<Long>eventually(kafka.log::newProducerId);
            eventually(publishing(partition, producerId, 0));

            for (int sequence : List.of(1, 2)) {
                assertThat(call(publishing(partition, producerId, sequence))).isInstanceOf(Result.Ok.class);
            }
            // In a busy partition, a search that gave up would find a new unreplicated tail each time.
            hasty.send(new ProducerRecord<>(partition.topic(), "unreplicated")).get();
            Result<ProducerTrace> trace =
                    call(then -> kafka.log.traceProducer(partition, producerId, Position.BEGINNING, then));

            assertThat(trace.map(found -> found.lastSequence().orElse(-1))).isEqualTo(Result.ok(2));
        }
    }

    @Test
    void noPartitionOfATopicIsIdleWhileARecordWaitsForIt() throws Exception {
        Partition written = new Partition(kafka.createTopic(2), 0);
        Consumer<Consumer<Result<Log.Extent>>> askTheOther =
                then -> kafka.log.idleExtent(new Partition(written.topic(), 1), 2, then);
        eventually(askTheOther);

        // A write that follows a fetch at once waits for the whole interval. A crowded machine may need a few tries.
        Awaitility.await().atMost(Duration.ofMinutes(2)).until(() -> {
            eventually(appending(written));
            CompletableFuture<Result<Long>> waiting = start(appending(written));
            while (!waiting.isDone()) {
                if (call(askTheOther) instanceof Result.Failed<Log.Extent> failed
                        && failed.detail().contains("wait for a follower")) {
                    return true;
                }
            }
            return false;
        });

        assertThat(eventually(askTheOther)).isEqualTo(new Log.Extent(0, 0));
    }

    @Test
    void aWaitOfUnderASecondIsTimed() throws Exception {
        Partition written = new Partition(kafka.createTopic(2), 0);
        Consumer<Consumer<Result<Long>>> time = then -> kafka.log.timeFollowers(written.topic(), 2, then);
        assertThat(eventually(time)).isZero();

        // The last sample of a write sees what is left of its wait, which is now and then too little to notice.
        Awaitility.await().atMost(Duration.ofMinutes(2)).until(() -> {
            CompletableFuture<Result<Long>> waiting = start(appending(written));
            while (!waiting.isDone()) {
                if (call(time) instanceof Result.Ok<Long>(Long millis) && millis > 0) {
                    return true;
                }
            }
            return false;
        });
    }

    @Test
    void aQuickControlLogDoesNotWaitForASlowJournal() throws Exception {
        Topics topics = new Topics("job");
        Partition control = create(topics.control(), List.of(1));
        Partition journal = create(topics.journal(), ALL_BROKERS);
        eventually(appending(control));
        eventually(appending(journal));

        List<CompletableFuture<Result<Long>>> probes = List.of(start(appending(journal)), start(appending(journal)));

        assertThat(call(appending(control))).isInstanceOf(Result.Ok.class);
        assertThat(probes).noneMatch(CompletableFuture::isDone);
    }

    @Test
    void noOutputMissesAFetchForWantOfAConnection() throws Exception {
        long producerId = SlowFollowerIT.<Long>eventually(kafka.log::newProducerId);
        List<Partition> outputs = new ArrayList<>();
        for (int index = 0; index <= Lane.PUBLISH.width; index++) {
            outputs.add(create("output-" + index, ALL_BROKERS));
        }
        outputs.forEach(output -> eventually(publishing(output, producerId, 0)));

        // Each has a request of its own, so the last finds no connection. Each takes another while to follow up.
        List<CompletableFuture<Duration>> secondWaits = new ArrayList<>();
        for (Partition output : outputs) {
            Executor later = CompletableFuture.delayedExecutor(5 + 10L * secondWaits.size(), TimeUnit.MILLISECONDS);
            secondWaits.add(start(publishing(output, producerId, 1))
                    .thenComposeAsync(_ -> timed(publishing(output, producerId, 2)), later));
            Thread.sleep(100);
        }

        assertThat(secondWaits)
                .map(CompletableFuture::join)
                .allMatch(wait -> wait.compareTo(FETCH_INTERVAL.multipliedBy(3).dividedBy(2)) < 0);
    }

    private static Partition create(String topic, List<Integer> replicas) throws Exception {
        NewTopic wanted = new NewTopic(topic, Map.of(0, replicas)).configs(Map.of("min.insync.replicas", "1"));
        kafka.admin.createTopics(List.of(wanted)).all().get();
        return new Partition(topic, 0);
    }

    private static Consumer<Consumer<Result<Long>>> appending(Partition partition) {
        return then -> kafka.log.append(partition, new byte[1], then);
    }

    private static Consumer<Consumer<Result<Position>>> publishing(Partition partition, long producerId, int sequence) {
        ByteWriter record = new ByteWriter(16);
        OutputRecords.write(record, new OutputRecords.Entry(null, new byte[1], List.of()));
        return then -> kafka.log.publish(
                partition, producerId, sequence, 1, record.toArray(), Compression.QUICK, kafka.log.nowMillis(), then);
    }

    private static <T> CompletableFuture<Duration> timed(Consumer<Consumer<Result<T>>> call) {
        long startNanos = System.nanoTime();
        return start(call).thenApply(result -> {
            assertThat(result).isInstanceOf(Result.Ok.class);
            return Duration.ofNanos(System.nanoTime() - startNanos);
        });
    }

    private static <T> T eventually(Consumer<Consumer<Result<T>>> call) {
        Result<T> result = await().atMost(Duration.ofSeconds(60)).until(() -> call(call), Result.Ok.class::isInstance);
        return ((Result.Ok<T>) result).value();
    }

    private static <T> Result<T> call(Consumer<Consumer<Result<T>>> call) {
        return start(call).join();
    }

    private static <T> CompletableFuture<Result<T>> start(Consumer<Consumer<Result<T>>> call) {
        CompletableFuture<Result<T>> answer = new CompletableFuture<>();
        call.accept(answer::complete);
        return answer.orTimeout(60, TimeUnit.SECONDS);
    }
}
