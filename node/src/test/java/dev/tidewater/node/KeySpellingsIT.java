package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tidewater.api.Partitioner;
import dev.tidewater.codecs.JsonCodec;
import dev.tidewater.engine.keyspace.Keys;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** One jar has JSON keys, and each job from it keeps the layout that it began with. */
class KeySpellingsIT {
    private static final int METERS = 20;
    private static final String OWN = "{\"site\":1,\"unit\":%d}";
    private static final String OTHER = "{\"unit\": %d, \"site\": 1}";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private final List<Object> codeAndStore = new ArrayList<>();

    @BeforeEach
    void packTheJob() throws Exception {
        codeAndStore.add("--jar=" + JobJar.write(directory.resolve("totals.jar"), MeterTotals.class));
        for (Class<?> library : List.of(JsonCodec.class, ObjectMapper.class, JsonParser.class, JsonProperty.class)) {
            codeAndStore.add("--jar=" + JobJar.holding(library));
        }
        codeAndStore.add("--store=" + directory.resolve("store"));
    }

    @Test
    void aNewJobHasOneTotalForBothSpellingsThroughAKillAndAnImport() throws Exception {
        try (TestCluster first = new TestCluster(directory.resolve("first"));
                TestCluster second = new TestCluster(directory.resolve("second"))) {
            StockKafka kafka = up(first, "--partitions=3", "--spares=1", "--unflushed");
            send(kafka, OWN, OTHER);
            awaitTotals(kafka, "out", 1, 2);
            first.kill(first.status().workers().getFirst().id());
            send(kafka, OTHER);
            awaitTotals(kafka, "out", 1, 3);
            assertThat(first.run("get", OTHER.formatted(7)).succeeds().strip()).isEqualTo("3");
            assertThat(first.run("get", "--state=total", OTHER.formatted(7)).succeeds())
                    .contains("3");

            goOnFromAnExport(first, second, kafka);
            send(kafka, OWN, OTHER);
            awaitTotals(kafka, "again", 4, 5);
        }
    }

    @Test
    void aJobFromLevel2KeepsItsStateUnderTheSendersBytes() throws Exception {
        try (TestCluster first = new TestCluster(directory.resolve("first"));
                TestCluster second = new TestCluster(directory.resolve("second"))) {
            StockKafka kafka = up(first, "--partitions=3", "--spares=0", "--unflushed", "--feature-level=2");
            send(kafka, OTHER);
            awaitTotals(kafka, "out", 1, 1);
            first.run("raise-feature-level", "--yes").succeeds();
            first.run("down").succeeds();
            first.upCold().succeeds();
            kafka = new StockKafka(first.status().bootstrap());
            send(kafka, OTHER);
            awaitTotals(kafka, "out", 1, 2);

            goOnFromAnExport(first, second, kafka);
            send(kafka, OTHER);
            awaitTotals(kafka, "again", 3, 3);
        }
    }

    @Test
    void rekeyingByAnImportClosesNoWindowTwiceAndGivesATreeOneState() throws Exception {
        codeAndStore.set(0, "--jar=" + JobJar.write(directory.resolve("windows.jar"), MeterWindows.class));
        try (TestCluster first = new TestCluster(directory.resolve("first"));
                TestCluster second = new TestCluster(directory.resolve("second"))) {
            StockKafka kafka = up(first, "--partitions=2", "--spares=0", "--unflushed", "--feature-level=2");
            String ahead = keyIn(0);
            String behind = keyIn(1);
            sendAt(kafka, ahead, 210, 510);
            sendAt(kafka, behind, 10, 110);
            awaitWindows(kafka, "out", windowOf(ahead, 200, 1), windowOf(behind, 0, 1));
            first.run("raise-feature-level", "--yes").succeeds();

            Path export = exportOf(first);
            String fields = "\"key_layouts\":{\"meters\":\"rekeyed\"},\"sort_keys\":true,";
            Files.writeString(export, Files.readString(export).replace("\"writers\"", fields + "\"writers\""));
            importing(export, "--id=again", "--partitions=2", "--start=exported")
                    .succeeds();
            upAgain(second, kafka, "--partitions=2");
            // The first is late in its partition, and the second is not in its own.
            sendAt(kafka, ahead, 220);
            sendAt(kafka, behind, 120);
            sendAt(kafka, OWN.formatted(unitOf(ahead)), 520);
            sendAt(kafka, ahead, 900);
            sendAt(kafka, behind, 900);

            awaitWindows(kafka, "again", windowOf(ahead, 500, 2), windowOf(behind, 100, 2));
            assertThat(await().atMost(Run.PATIENCE).until(() -> kafka.read("again-late"), all -> !all.isEmpty()))
                    .map(record -> new String(record.value(), UTF_8))
                    .containsExactly("220");
            assertThat(second.run("get", "--state=count.windows-100-100", ahead).succeeds())
                    .contains("900");
        }
    }

    /** One whose other spelling is in that partition too, so that both meet the same watermark. */
    private static String keyIn(int partition) {
        return IntStream.iterate(0, unit -> unit + 1)
                .filter(unit -> Stream.of(OWN, OTHER)
                        .map(spelling -> spelling.formatted(unit).getBytes(UTF_8))
                        .allMatch(key -> Keys.partition(Partitioner.MURMUR2, key, 0, key.length, 2) == partition))
                .mapToObj(OTHER::formatted)
                .findFirst()
                .orElseThrow();
    }

    private static int unitOf(String key) {
        return Integer.parseInt(key.split("\\D+", -1)[1]);
    }

    private static String windowOf(String key, long start, int count) {
        return unitOf(key) + " at " + start + "=" + count;
    }

    private static void sendAt(StockKafka kafka, String key, long... times) throws Exception {
        try (KafkaProducer<byte[], byte[]> producer = kafka.producer()) {
            for (long time : times) {
                producer.send(new ProducerRecord<>("meters", key.getBytes(UTF_8), ("" + time).getBytes(UTF_8)))
                        .get();
            }
        }
    }

    private static void awaitWindows(StockKafka kafka, String topic, String... expected) {
        awaitRecords(kafka, topic, List.of(expected));
    }

    @Test
    void aCheckedStageWaitsAtAnotherSpellingUntilAnOperatorVouches() throws Exception {
        try (TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
            StockKafka kafka = up(cluster, "--partitions=3", "--spares=0", "--unflushed", "--param=timers=yes");
            send(kafka, OTHER);
            cluster.awaitStatus(status -> status.problems().toString().contains("--same-key-bytes meters"));
            assertThat(kafka.read("out")).isEmpty();

            cluster.runCold("upgrade", "--same-key-bytes=meters").succeeds();
            awaitTotals(kafka, "out", 1, 1);

            cluster.runCold("upgrade").succeeds();
            send(kafka, OTHER);
            awaitTotals(kafka, "out", 1, 2);
        }
    }

    @Test
    void aRekeyedStageGainsTimersInEventTimeOnlyByTheWayThatItsRefusalNames() throws Exception {
        try (TestCluster first = new TestCluster(directory.resolve("first"));
                TestCluster second = new TestCluster(directory.resolve("second"))) {
            StockKafka kafka = up(first, "--partitions=1", "--spares=0", "--unflushed");
            send(kafka, OWN);
            awaitTotals(kafka, "out", 1, 1);

            assertThat(first.runCold("upgrade", "--dry-run").succeeds()).contains("meters.as-sent");
            assertThat(refusalOf(first.runCold("upgrade", "--param=timers=yes")))
                    .contains("inTimeOrder()", "\"checked\"");

            Path export = exportOf(first);
            Files.writeString(
                    export, Files.readString(export).replace("\"meters\":\"rekeyed\"", "\"meters\":\"checked\""));
            importing(export, "--id=again", "--partitions=1", "--start=exported", "--param=timers=yes")
                    .succeeds();
            upAgain(second, kafka, "--partitions=1", "--param=timers=yes");
            send(kafka, OWN);
            awaitTotals(kafka, "again", 2, 2);
        }
    }

    @Test
    void anOperatorsWordDoesNotStrandImportedState() throws Exception {
        try (TestCluster first = new TestCluster(directory.resolve("first"));
                TestCluster second = new TestCluster(directory.resolve("second"))) {
            importingWithTimers(stateOfOne(false), "--id=checked").succeeds();
            StockKafka kafka = up(
                    first,
                    "--from-savepoint=checked",
                    "--partitions=3",
                    "--spares=0",
                    "--unflushed",
                    "--param=timers=yes");
            send(kafka, OTHER);
            first.awaitStatus(status -> status.problems().toString().contains("key_bytes"));

            assertThat(refusalOf(first.runCold("upgrade", "--same-key-bytes=meters")))
                    .contains("were imported", "key_bytes");
            assertThat(importingWithTimers(stateOfOne(false), "--id=refused", "--same-key-bytes=meters")
                            .failsInOneLine())
                    .contains("key_bytes");

            importingWithTimers(stateOfOne(true), "--id=again", "--same-key-bytes=meters")
                    .succeeds();
            upAgain(second, kafka, "--partitions=3", "--param=timers=yes");
            awaitTotals(kafka, "again", 2, 2);
        }
    }

    /** On a busy machine a warning of a stall may come first. */
    private static String refusalOf(Run run) {
        assertThat(run.exitCode()).as(run.output()).isNotZero();
        return run.output().lines().toList().getLast();
    }

    /** Gives each meter the total 1. */
    private Path stateOfOne(boolean hasSendersBytes) throws Exception {
        String line = "{\"type\":\"value\",\"stage\":\"meters\",\"key\":%s,%s\"state\":\"total\",\"value\":1}\n";
        String lines = IntStream.range(0, METERS)
                .mapToObj(OTHER::formatted)
                .map(key -> line.formatted(
                        key,
                        hasSendersBytes
                                ? "\"key_bytes\":\"" + Base64.getEncoder().encodeToString(key.getBytes(UTF_8)) + "\","
                                : ""))
                .collect(Collectors.joining());
        return Files.writeString(directory.resolve("ones.jsonl"), lines);
    }

    private void goOnFromAnExport(TestCluster first, TestCluster second, StockKafka kafka) throws Exception {
        importing(exportOf(first), "--id=again", "--partitions=3", "--start=exported")
                .succeeds();
        upAgain(second, kafka, "--partitions=3");
    }

    private Path exportOf(TestCluster cluster) throws Exception {
        String taken =
                cluster.run("savepoint", "take").succeeds().lines().toList().getLast();
        return Files.writeString(
                directory.resolve("state.jsonl"),
                Run.tidewater(withCode("savepoint", "export", taken)).succeeds());
    }

    private Run importing(Path file, Object... options) {
        return Run.tidewater(withCode(Stream.concat(Stream.of("savepoint", "import", file), Stream.of(options))
                .toArray()));
    }

    private Run importingWithTimers(Path file, String... options) {
        return importing(
                file,
                Stream.concat(Stream.of("--partitions=3", "--start=earliest", "--param=timers=yes"), Stream.of(options))
                        .toArray());
    }

    private void upAgain(TestCluster cluster, StockKafka kafka, String... options) {
        Stream<String> own = Stream.of(
                "--bootstrap=" + kafka.bootstrap(),
                "--from-savepoint=again",
                "--name=again",
                "--param=out=again",
                "--spares=0");
        up(cluster, Stream.concat(own, Stream.of(options)).toArray());
    }

    private StockKafka up(TestCluster cluster, Object... options) {
        cluster.upCold(withCode(Stream.concat(Stream.of(options), Stream.of("--workers=1", "--worker-heap=256m"))
                        .toArray()))
                .succeeds();
        return new StockKafka(cluster.status().bootstrap());
    }

    private Object[] withCode(Object... arguments) {
        return Stream.concat(Stream.of(arguments), codeAndStore.stream()).toArray();
    }

    private static void send(StockKafka kafka, String... spellings) throws Exception {
        try (KafkaProducer<byte[], byte[]> producer = kafka.producer()) {
            for (String spelling : spellings) {
                for (int unit = 0; unit < METERS; unit++) {
                    producer.send(new ProducerRecord<>(
                                    "meters", spelling.formatted(unit).getBytes(UTF_8), new byte[] {'1'}))
                            .get();
                }
            }
        }
    }

    private static void awaitTotals(StockKafka kafka, String topic, int first, int last) {
        List<String> expected = IntStream.range(0, METERS)
                .boxed()
                .flatMap(unit -> IntStream.rangeClosed(first, last).mapToObj(total -> unit + "=" + total))
                .toList();
        awaitRecords(kafka, topic, expected);
    }

    private static void awaitRecords(StockKafka kafka, String topic, List<String> expected) {
        assertThat(await().atMost(Run.PATIENCE).until(() -> kafka.read(topic), all -> all.size() >= expected.size()))
                .map(record -> new String(record.key(), UTF_8) + "=" + new String(record.value(), UTF_8))
                .containsExactlyInAnyOrderElementsOf(expected);
    }
}
