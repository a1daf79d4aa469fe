package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.node.setup.Endpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bundled jobs go on from what earlier releases really left. The README beside those files says how they were made. */
class EarlierBuildsIT {
    private static final Path FILES = Run.HOME.resolve("examples/src/test/resources/earlier-builds");

    /** The broker's stored records get older every day, so it must not expire them. */
    private static final Map<String, String> ENVIRONMENT =
            Map.of("TIDEWATER_WARM_UP", "0", "TIDEWATER_BROKER_ARGS", "--set=log.retention.ms=-1");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void aSavepointOfTheFirstReleaseIsRestored() throws Exception {
        Path store = directory.resolve("store");
        unpack("938f2d33/metering.zip", store);
        try (TestCluster cluster = new TestCluster(directory);
                Stream<Path> objects = Files.list(store)) {
            String id = objects.findAny().orElseThrow().getFileName().toString().split("\\.", -1)[1];
            cluster.upCold(
                            "--job=metering",
                            "--workers=1",
                            "--partitions=2",
                            "--worker-heap=256m",
                            "--from-savepoint=" + id,
                            "--fresh-input")
                    .succeeds();

            assertGoesOn(cluster, List.of());
        }
    }

    @Test
    void aJobOfF82a90beWhoseNodesWereKilledIsTakenOverWithItsStateAndNoRepeats() throws Exception {
        unpack("f82a90be/running-metering.zip", directory);
        try (TestCluster cluster = new TestCluster(directory)) {
            new Run(ENVIRONMENT, Run.HOME.resolve("tidewater"), "up", "--dir", directory, "--feature-level=1")
                    .succeeds();
            assertThat(cluster.run("raise-feature-level", "--yes").succeeds()).contains("from feature level 1 to 4");

            assertGoesOn(cluster, Files.readAllLines(FILES.resolve("results/metering-notices-before.tsv")));
        }
    }

    @Test
    void soIsOneOfRelease02AtFeatureLevel1() throws Exception {
        unpack("0.2.0/running-metering.zip", directory);
        try (TestCluster cluster = new TestCluster(directory)) {
            new Run(ENVIRONMENT, Run.HOME.resolve("tidewater"), "up", "--dir", directory, "--feature-level=1")
                    .succeeds();
            assertThat(cluster.run("raise-feature-level", "--yes").succeeds()).contains("from feature level 1 to 4");

            assertGoesOn(cluster, Files.readAllLines(FILES.resolve("results/metering-notices-before.tsv")));
        }
    }

    @Test
    void soIsOneOf47b3386f1AtFeatureLevel3() throws Exception {
        unpack("47b3386f1/running-metering.zip", directory);
        try (TestCluster cluster = new TestCluster(directory)) {
            new Run(ENVIRONMENT, Run.HOME.resolve("tidewater"), "up", "--dir", directory, "--feature-level=3")
                    .succeeds();

            assertGoesOn(cluster, Files.readAllLines(FILES.resolve("results/metering-notices-before.tsv")));
        }
    }

    /** Billing has a join as of event time, a broadcast table and corrected windows. Orders has a plain join. */
    @ParameterizedTest
    @CsvSource({
        "9d552cb60, 2, billing, billing-usage, billing-invoices billing-revenue billing-unbilled",
        "9d552cb60, 2, orders, shop.public.customers shop.public.orders, named-orders",
        "47b3386f1, 3, billing, billing-usage, billing-invoices billing-revenue billing-unbilled",
        "47b3386f1, 3, orders, shop.public.customers shop.public.orders, named-orders"
    })
    void soAreJobsWithJoins(String release, int level, String job, String inputs, String outputs) throws Exception {
        unpack(release + "/stopped-" + job + ".zip", directory);
        Endpoint address = Endpoint.reserve();
        StockKafka kafka = new StockKafka(address.toString());
        try (Run _ = Run.tidewater(
                        "broker",
                        "--dir=" + directory.resolve("kafka"),
                        "--port=" + address.port(),
                        "--controller-port=" + Endpoint.reserve().port(),
                        "--set=log.retention.ms=-1");
                TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
            await().atMost(Run.PATIENCE).until(address::acceptsConnections);
            cluster.upCold(
                            "--job=" + job,
                            "--bootstrap=" + address,
                            "--store=" + directory.resolve("store"),
                            "--workers=2",
                            "--partitions=2",
                            "--worker-heap=256m",
                            "--feature-level=" + level)
                    .succeeds();
            if (level < Feature.LATEST_LEVEL) {
                assertThat(cluster.run("raise-feature-level", "--yes").succeeds())
                        .contains("from feature level " + level + " to " + Feature.LATEST_LEVEL);
            }

            for (String topic : inputs.split(" ", -1)) {
                sendTheRest(kafka, topic, Files.readAllLines(FILES.resolve("inputs/" + topic + ".before.tsv")));
            }

            List<String> expected = new ArrayList<>(Files.readAllLines(directory.resolve("published.tsv")));
            expected.addAll(Files.readAllLines(FILES.resolve("results/" + job + ".tsv")));
            await().atMost(Run.PATIENCE)
                    .untilAsserted(() -> assertThat(Stream.of(outputs.split(" ", -1))
                                    .flatMap(topic -> kafka.read(topic).stream())
                                    .map(EarlierBuildsIT::lineOf))
                            .containsExactlyInAnyOrderElementsOf(expected));
            cluster.awaitStatus(status -> status.problems().isEmpty());
        }
    }

    /** @param leftOut the billing job knows a repeat for only thirty days, and these files get older */
    private static void sendTheRest(StockKafka kafka, String topic, List<String> leftOut) throws Exception {
        try (var producer = kafka.producer()) {
            for (String line : Files.readAllLines(FILES.resolve("inputs/" + topic + ".after.tsv"))) {
                if (!leftOut.contains(line)) {
                    String[] event = line.split("\t", 2);
                    producer.send(new ProducerRecord<>(topic, event[0].getBytes(UTF_8), event[1].getBytes(UTF_8)))
                            .get();
                }
            }
        }
    }

    private static String lineOf(ConsumerRecord<byte[], byte[]> record) {
        String value = record.value() == null ? "" : new String(record.value(), UTF_8);
        return String.join("\t", record.topic(), new String(record.key(), UTF_8), value);
    }

    private static void assertGoesOn(TestCluster cluster, List<String> earlierNotices) throws Exception {
        StockKafka kafka = new StockKafka(cluster.status().bootstrap());
        sendTheRest(kafka, "readings", List.of());
        List<String> expected = new ArrayList<>(earlierNotices);
        expected.addAll(Files.readAllLines(FILES.resolve("results/metering.tsv")));
        await().atMost(Run.PATIENCE)
                .untilAsserted(() -> assertThat(results(kafka)).containsExactlyInAnyOrderElementsOf(expected));
        cluster.awaitStatus(status -> status.problems().isEmpty());
    }

    /** Every notice, and each meter's last usage. */
    private static List<String> results(StockKafka kafka) {
        Map<String, ConsumerRecord<byte[], byte[]>> usage = new HashMap<>();
        kafka.read("usage").forEach(record -> usage.put(new String(record.key(), UTF_8), record));
        return Stream.concat(kafka.read("notices").stream(), usage.values().stream())
                .map(EarlierBuildsIT::lineOf)
                .toList();
    }

    private static void unpack(String file, Path target) throws IOException {
        try (ZipInputStream zip = new ZipInputStream(Files.newInputStream(FILES.resolve(file)))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                if (!entry.isDirectory()) {
                    Path path = target.resolve(entry.getName());
                    Files.createDirectories(path.getParent());
                    Files.copy(zip, path);
                }
            }
        }
    }
}
