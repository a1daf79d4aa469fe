package dev.tidewater.adapters.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A broker loses Kafka's controller, and so its partitions, but goes on answering clients as their leader. */
class DeposedLeaderIT {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final int DEPOSED = 3;
    private static final Partition REPLICATED = new Partition("replicated", 0);
    private static final Partition TWO_COPIES = new Partition("two-copies", 0);

    @Test
    void itsFrozenEndIsNeverBelievedAndReadersLeaveIt(@TempDir Path directory) throws Exception {
        List<Integer> ports = BrokerProcess.freePorts(2);
        try (ControllerProxy proxy = new ControllerProxy(ports.getFirst(), ports.getLast());
                KafkaFixture kafka = new KafkaFixture(
                        BrokerProcess.startWithControllerBehind(directory, 3, ports.getFirst(), ports.getLast()))) {
            kafka.admin
                    .createTopics(List.of(topic(REPLICATED, 2, DEPOSED, 1, 2), topic(TWO_COPIES, 1, DEPOSED, 2)))
                    .all()
                    .get();
            Map<String, String> viaSound =
                    Map.of("bootstrap.servers", kafka.brokers.getFirst().address());
            Map<String, String> viaDeposed =
                    Map.of("bootstrap.servers", kafka.brokers.getLast().address());
            for (Partition partition : List.of(REPLICATED, TWO_COPIES)) {
                await().atMost(PATIENCE)
                        .until(() -> kafka.<Log.Extent>call(then -> kafka.log.extent(partition, then))
                                .equals(Result.ok(new Log.Extent(0, 0))));
            }

            proxy.cutOff(DEPOSED);
            for (Partition partition : List.of(REPLICATED, TWO_COPIES)) {
                produceToTheSuccessor(kafka, viaSound, partition);
                await().atMost(PATIENCE).until(() -> isMisledYetGivesOnlyTrueEnds(kafka, viaDeposed, partition));
                // This client has only ever read, so nothing has failed that would make it look for another leader.
                await().atMost(Duration.ofSeconds(10)).until(() -> read(kafka, partition) > 0);
            }
        }
    }

    private static NewTopic topic(Partition partition, int minInSync, Integer... replicas) {
        return new NewTopic(partition.topic(), Map.of(0, List.of(replicas)))
                .configs(Map.of("min.insync.replicas", Integer.toString(minInSync)));
    }

    private static void produceToTheSuccessor(KafkaFixture kafka, Map<String, String> config, Partition partition) {
        await().atMost(PATIENCE)
                .ignoreExceptionsInstanceOf(ExecutionException.class)
                .until(() -> {
                    try (KafkaProducer<String, String> producer = kafka.producer(config)) {
                        return producer.partitionsFor(partition.topic())
                                                .getFirst()
                                                .leader()
                                                .id()
                                        != DEPOSED
                                && producer.send(new ProducerRecord<>(partition.topic(), "after"))
                                        .get()
                                        .hasOffset();
                    }
                });
    }

    /** A new client asks a broker at random who leads. Returns whether this one was misled at first, as its estimate shows. */
    private static boolean isMisledYetGivesOnlyTrueEnds(
            KafkaFixture kafka, Map<String, String> config, Partition partition) {
        try (KafkaLog misled = KafkaLog.connect(config, kafka.loop)) {
            CompletableFuture<Result<Log.Extent>> estimate = new CompletableFuture<>();
            List<Result<Log.Extent>> answers = new ArrayList<>();
            answers.add(kafka.call(then -> {
                misled.estimateExtent(partition, estimate::complete);
                misled.extent(partition, then);
            }));

            await().atMost(PATIENCE).pollInSameThread().until(() -> {
                answers.add(kafka.call(then -> misled.extent(partition, then)));
                return answers.getLast() instanceof Result.Ok;
            });
            assertThat(answers).allMatch(answer -> switch (answer) {
                case Result.Ok<Log.Extent>(Log.Extent extent) -> extent.end() > 0;
                case Result.Failed<Log.Extent> failed -> failed.fault() == Result.Fault.UNAVAILABLE;
            });
            return KafkaFixture.await(estimate).equals(Result.ok(new Log.Extent(0, 0)));
        }
    }

    private static int read(KafkaFixture kafka, Partition partition) {
        return kafka.<Records>call(then -> kafka.log.read(partition, 0, 1 << 10, then))
                        instanceof Result.Ok<Records>(Records records)
                ? records.count()
                : 0;
    }
}
