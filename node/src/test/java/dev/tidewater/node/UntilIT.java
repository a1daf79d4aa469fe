package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.adapters.transport.FreePorts;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.JobProvider;
import dev.tidewater.api.Output;
import dev.tidewater.api.Parameters;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.node.remote.RemoteJob;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Backfills beside a live job, whose input has an event in each of the first five hours of 2026. */
class UntilIT {
    /** Counts by two hours. Each event is its time. */
    public static final class Counter implements JobProvider {
        @Override
        public String name() {
            return "counter";
        }

        @Override
        public Job job(Parameters parameters) {
            String out = parameters.text("out", "live");
            Pipeline pipeline = new Pipeline();
            pipeline.from(Job.reading("events", Codecs.STRING, Codecs.STRING)
                            .eventTime(EventTime.<String>of(
                                            time -> Instant.parse(time).toEpochMilli(), Duration.ZERO)
                                    .lateTo(out + "-late")))
                    .keyBy(_ -> "all", Codecs.STRING, Codecs.STRING)
                    .window(Windows.tumbling(Duration.ofHours(2)))
                    .aggregate("count", Aggregate.count())
                    .map(window -> Instant.ofEpochMilli(window.startMillis()) + " " + window.value())
                    .to(Output.appends(out, Codecs.STRING, Codecs.STRING));
            return pipeline.job();
        }
    }

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static Path jar;
    private static TestCluster live;
    private static StockKafka kafka;

    @BeforeAll
    static void up() throws IOException {
        jar = JobJar.write(directory.resolve("counter.jar"), Counter.class);
        live = new TestCluster(directory.resolve("live"));
        live.upCold("--jar", jar, "--workers=1", "--partitions=1", "--unflushed", "--worker-heap=256m")
                .succeeds();
        kafka = new StockKafka(live.status().bootstrap());
        try (KafkaProducer<byte[], byte[]> producer = kafka.producer()) {
            for (int hour = 0; hour < 5; hour++) {
                byte[] time = ("2026-01-01T0" + hour + ":30:00Z").getBytes(UTF_8);
                var _ = producer.send(new ProducerRecord<>("events", "key".getBytes(UTF_8), time));
            }
        }
    }

    @AfterAll
    static void down() {
        live.close();
    }

    @Test
    void upReturnsWhenAllIsPublishedAndLeavesNothingRunning() throws IOException {
        try (TestCluster backfill = new TestCluster(directory.resolve("backfill"))) {
            Object[] options =
                    optionsOf("backfill", "--until=2026-01-01T07:00+01:00", "--workers=2", "--worker-heap=256m");

            assertThat(backfill.upCold(options).succeeds()).contains("It has ended at 2026-01-01T06:00:00Z");
            assertThat(results("backfill"))
                    .containsExactly("2026-01-01T00:00:00Z 2", "2026-01-01T02:00:00Z 2", "2026-01-01T04:00:00Z 1");
            assertThat(backfill.running()).isEmpty();

            assertThat(backfill.upCold().succeeds()).contains("It has ended");
            assertThat(results("backfill")).hasSize(3);
            assertThat(backfill.upCold("--until=latest").failsInOneLine()).contains("only a new job takes --until");
        }
    }

    @Test
    void nodesExitByThemselves() throws IOException {
        Path offsets = Files.writeString(directory.resolve("offsets"), "events:0:3\n");
        String address = "127.0.0.1:" + FreePorts.reserve();
        String http = "127.0.0.1:" + FreePorts.reserve();
        try (Run controller = node(
                        "controller",
                        address,
                        "--listen=" + address,
                        "--http=" + http,
                        "--partitions=1",
                        "--until=offsets:" + offsets);
                Run worker = node("worker", address, "--id=w", "--dir=" + directory.resolve("w"))) {
            RemoteJob job = new RemoteJob(List.of("http://" + http));
            await().atMost(Run.PATIENCE)
                    .until(() -> !job.status(Run.PATIENCE).spares().isEmpty());
            Run.tidewater("rescale", "1", "--url=http://" + http).succeeds();

            worker.succeeds();
            assertThat(controller.succeeds()).contains("has ended");
            assertThat(results("nodes")).containsExactly("2026-01-01T00:00:00Z 2");
        }
    }

    @Test
    void aBadEndIsRefusedInOneLine() {
        Map.of(
                        "--until=2026-01-01", "give a time with its zone",
                        "--until=earliest", "give a time with its zone",
                        "--until=events=2026-01-01T00:00Z", "leave out the topic",
                        "--until=evnets=latest", "the job's inputs are [events]",
                        "--until=2999-01-01T00:00Z", "may yet be sent")
                .forEach((option, why) -> {
                    try (TestCluster bad = new TestCluster(directory.resolve("bad" + option.hashCode()))) {
                        assertThat(bad.upCold(optionsOf("bad", option, "--workers=1"))
                                        .failsInOneLine())
                                .contains(why);
                    }
                });
    }

    private static Run node(String kind, String controller, Object... own) {
        Stream<Object> shared = Stream.of(kind, "--controllers=" + controller, "--store=" + directory.resolve("store"));
        return new Run(
                Map.of("TIDEWATER_WARM_UP", "0"),
                Run.HOME.resolve("tidewater"),
                Stream.concat(shared, Stream.of(optionsOf("nodes", own))).toArray());
    }

    private static Object[] optionsOf(String name, Object... more) {
        Stream<Object> shared =
                Stream.of("--jar", jar, "--name=" + name, "--param=out=" + name, "--bootstrap=" + kafka.bootstrap());
        return Stream.concat(shared, Stream.of(more)).toArray();
    }

    private static List<String> results(String topic) {
        return kafka.read(topic).stream()
                .map(record -> new String(record.value(), UTF_8))
                .toList();
    }
}
