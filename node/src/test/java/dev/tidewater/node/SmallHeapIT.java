package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.adapters.transport.FreePorts;
import dev.tidewater.api.Partitioner;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.node.document.Status;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The simulator has no heap. Here a real worker gets input that takes little room in Kafka, and unpacks to many times its heap. */
class SmallHeapIT {
    private static final int PARTITIONS = 64;
    private static final int PADDED_PER_PARTITION = 800;
    private static final int WITH_LARGE_RECORDS = 24;
    private static final int HUGE_BYTES = 70 << 20;

    @TempDir
    Path directory;

    private final List<Future<?>> sent = new ArrayList<>();

    @Test
    void aCompressedBacklogWithLargeAndHugeRecordsIsWorkedOffByAWorkerOf256MiB() throws Exception {
        int port = FreePorts.reserve();
        StockKafka kafka = new StockKafka("127.0.0.1:" + port);
        try (Run _ = Run.tidewater(
                        "broker",
                        "--dir=" + directory.resolve("kafka"),
                        "--port=" + port,
                        "--controller-port=" + FreePorts.reserve(),
                        "--set=log.flush.interval.messages=" + Long.MAX_VALUE);
                Admin admin = kafka.admin();
                TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
            admin.createTopics(List.of(new NewTopic("readings", PARTITIONS, (short) 1)))
                    .all()
                    .get();
            sendBacklog(kafka);

            cluster.upCold(
                            "--bootstrap=" + kafka.bootstrap(),
                            "--job=metering",
                            "--workers=1",
                            "--spares=0",
                            "--worker-heap=256m")
                    .succeeds();
            Status status = cluster.awaitStatus(now -> {
                assertThat(running(cluster)).contains("w1");
                return now.workers().stream()
                                        .flatMap(worker -> worker.ranges().stream())
                                        .mapToLong(Status.Range::offset)
                                        .sum()
                                == sent.size()
                        && !kafka.read("rejects").isEmpty();
            });

            // The backlog's events have waited for longer than the latency objective, and status may still say so.
            assertThat(status.problems()).allMatch(problem -> problem.startsWith("w1 is behind: events of"));
            cluster.awaitStatus(now -> now.problems().isEmpty());
            List<ConsumerRecord<byte[], byte[]>> rejects = kafka.read("rejects");
            assertThat(rejects).hasSize(1);
            assertThat(Arrays.stream(rejects.getFirst().headers().toArray())
                            .map(header -> header.key() + "=" + new String(header.value(), UTF_8)))
                    .contains(
                            "reason=it is larger than 20 MiB",
                            "offset=0",
                            "truncated=true",
                            "value-bytes=" + HUGE_BYTES);
        }
    }

    private static List<String> running(TestCluster cluster) {
        try {
            return cluster.running();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void sendBacklog(StockKafka kafka) throws Exception {
        Map<String, Object> config = Map.of(
                "bootstrap.servers",
                kafka.bootstrap(),
                "compression.type",
                "zstd",
                "linger.ms",
                100,
                "max.request.size",
                2 * HUGE_BYTES,
                "buffer.memory",
                2 * HUGE_BYTES);
        try (var producer = new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer())) {
            send(producer, keyIn(0), new byte[HUGE_BYTES]);
            producer.flush();
            for (int partition = 0; partition < PARTITIONS; partition++) {
                byte[] key = keyIn(partition);
                if (partition < WITH_LARGE_RECORDS) {
                    send(producer, key, readingOf(12 << 20));
                }
                byte[] padded = readingOf(10_000);
                for (int i = 0; i < PADDED_PER_PARTITION; i++) {
                    send(producer, key, padded);
                }
            }
        }
        for (Future<?> each : sent) {
            each.get();
        }
    }

    private void send(KafkaProducer<byte[], byte[]> producer, byte[] key, byte[] value) {
        sent.add(producer.send(new ProducerRecord<>("readings", key, value)));
    }

    private static byte[] readingOf(int bytes) {
        return ("{\"ts\":1798761600000,\"wh\":12,\"volts\":230" + " ".repeat(bytes) + "}").getBytes(UTF_8);
    }

    private static byte[] keyIn(int partition) {
        return IntStream.iterate(0, n -> n + 1)
                .mapToObj(n -> ("meter-" + n).getBytes(UTF_8))
                .filter(key -> Keys.partition(Partitioner.MURMUR2, key, 0, key.length, PARTITIONS) == partition)
                .findFirst()
                .orElseThrow();
    }
}
