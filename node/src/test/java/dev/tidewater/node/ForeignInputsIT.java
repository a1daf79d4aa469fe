package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidewater.adapters.transport.FreePorts;
import dev.tidewater.api.Output;
import dev.tidewater.api.Partitioner;
import dev.tidewater.codecs.JsonCodec;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.node.document.Status;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Inputs unlike those of Kafka's plain Java producer, read by a job in a jar that brings its own Jackson. The transacted and
 * the compacted topic have one partition each, so that the test knows at which offset their ranges change hands.
 */
class ForeignInputsIT {
    private static final List<String> COMPRESSIONS = List.of("none", "gzip", "snappy", "lz4", "zstd");
    private static final List<String> KEYS =
            IntStream.range(0, 40).mapToObj(i -> "clé-" + i).toList();
    private static final int PIPED_PARTITIONS = 3;
    private static final int TRANSACTED = PIPED_PARTITIONS;
    private static final int COMPACTED = TRANSACTED + 1;

    @TempDir
    Path directory;

    /** By input topic and key. */
    private final Map<String, Map<String, List<String>>> expected = new TreeMap<>();

    private StockKafka kafka;

    @Test
    void kcatTransactionsAndCompactionGiveEachRecordOnceAcrossRescales() throws Exception {
        assumeTrue(
                Stream.of(System.getenv("PATH").split(":")).anyMatch(bin -> Files.isExecutable(Path.of(bin, "kcat"))),
                "kcat is not installed");
        int port = FreePorts.reserve();
        kafka = new StockKafka("127.0.0.1:" + port);
        try (Run _ = startBroker(port);
                Admin admin = kafka.admin();
                var one = transactional("one");
                var two = transactional("two");
                TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
            createTopics(admin);
            assertThatKcatPartitionsBy(Partitioner.CRC32, "consistent_random", admin);
            assertThatKcatPartitionsBy(Partitioner.MURMUR2, "murmur2_random", admin);
            assertThatKcatPartitionsBy(Partitioner.FNV1A, "fnv1a", admin);
            one.initTransactions();
            two.initTransactions();

            pipeInEachCompression("before");
            commit(one, "transacted", "first");
            abort(one, "transacted", "aborted");
            commit(one, "transacted", "second");
            long openAt = end(admin, "transacted");
            begin(one, "transacted", "open, and then aborted");
            begin(two, "transacted", "committed behind the open one");
            two.commitTransaction();
            overwriteUntilCompacted(two, "early", 0);

            cluster.upCold(upArguments()).succeeds();
            awaitEchoes();
            cluster.awaitStatus(
                    status -> rangesOf(status, TRANSACTED).getFirst().offset() == openAt);

            // The new ranges begin at the first record of a transaction that is still open.
            cluster.run("rescale", 2, "--wait").succeeds();
            String range = rangesOf(cluster.status(), TRANSACTED).getFirst().range();
            cluster.run("repartition", "split", range, "--wait").succeeds();
            pipeInEachCompression("after");
            awaitEchoes();
            one.abortTransaction();
            expect("transacted", "committed behind the open one");
            begin(one, "transacted", "open across a failure");
            awaitEchoes();

            // The checkpoint's offset is compacted away while nobody reads.
            long stoppedAt = end(admin, "compacted");
            awaitOffset(cluster, COMPACTED, stoppedAt);
            cluster.kill("w1");
            cluster.kill("w2");
            overwriteUntilCompacted(two, null, stoppedAt);
            cluster.upCold("--workers=1", "--spares=0").succeeds();
            awaitEchoes();
            one.commitTransaction();
            expect("transacted", "open across a failure");
            abort(one, "transacted", "aborted at the end");
            awaitEchoes();

            awaitOffset(cluster, TRANSACTED, end(admin, "transacted"));
            awaitOffset(cluster, COMPACTED, end(admin, "compacted"));
            awaitEchoes();
            assertThat(cluster.status().problems()).isEmpty();
            assertThat(cluster.run("get", "unseen").succeeds())
                    .as("a read by the job's own hash")
                    .contains("number");
            assertThat(kafka.read("rejects")).isEmpty();
            assertThat(compressionsOnDisk()).containsExactlyInAnyOrderElementsOf(COMPRESSIONS);
            requireWholeCopiesOf("piped");
            assertThat(kafka.read("compacted-copies"))
                    .filteredOn(copy -> copy.value() == null)
                    .as("tombstones")
                    .hasSameSizeAs(KEYS);
        }
    }

    private void requireWholeCopiesOf(String topic) {
        List<String> originals = kafka.read(topic).stream()
                .map(in -> "kcat %s-%d@%d %d".formatted(topic, in.partition(), in.offset(), in.timestamp()))
                .toList();
        List<ConsumerRecord<byte[], byte[]>> copies = kafka.read(topic + "-copies");
        assertThat(copies)
                .extracting(copy -> String.join(
                        " ", header(copy, "from"), header(copy, "origin"), header(copy, Output.EVENT_TIME_HEADER)))
                .containsExactlyInAnyOrderElementsOf(originals);
        assertThat(copies)
                .extracting(copy -> copy.partition() + " " + header(copy, Output.ID_HEADER))
                .doesNotHaveDuplicates();
    }

    private static String header(ConsumerRecord<?, ?> record, String name) {
        return new String(record.headers().lastHeader(name).value(), UTF_8);
    }

    private void pipeInEachCompression(String label) throws IOException {
        for (String compression : COMPRESSIONS) {
            String value = label + " " + compression.repeat(20);
            pipe("-t piped -H from=kcat -z " + compression, value);
            expect("piped", value);
        }
    }

    private void assertThatKcatPartitionsBy(Partitioner partitioner, String setting, Admin admin) throws Exception {
        int partitions = 7;
        admin.createTopics(List.of(new NewTopic(setting, partitions, (short) 1)))
                .all()
                .get();
        pipe("-t " + setting + " -X partitioner=" + setting, "any");
        assertThat(kafka.read(setting))
                .hasSameSizeAs(KEYS)
                .allMatch(record -> record.partition()
                        == Keys.partition(partitioner, record.key(), 0, record.key().length, partitions));
    }

    private void pipe(String options, String value) throws IOException {
        Path lines = Files.write(
                directory.resolve("lines"),
                KEYS.stream().map(key -> key + ":" + value).toList());
        String all = "-P -K: " + options + " -b " + kafka.bootstrap() + " -l";
        new Run(
                        Path.of("kcat"),
                        Stream.concat(Stream.of(all.split(" ")), Stream.of(lines))
                                .toArray())
                .succeeds();
    }

    /** Leaves a gap at an offset, a record for each key, and then nothing but a transaction's marker. */
    private void overwriteUntilCompacted(KafkaProducer<String, String> producer, String last, long from) {
        begin(producer, "compacted", "overwritten");
        producer.commitTransaction();
        commit(producer, "compacted", last);
        abort(producer, "compacted", "aborted");
        await().atMost(Run.PATIENCE).until(() -> kafka.read("compacted").size() == KEYS.size());
        assertThat(kafka.read("compacted").getFirst().offset()).isGreaterThan(from + KEYS.size());
    }

    private void commit(KafkaProducer<String, String> producer, String topic, String value) {
        begin(producer, topic, value);
        producer.commitTransaction();
        expect(topic, value);
    }

    private static void abort(KafkaProducer<String, String> producer, String topic, String value) {
        begin(producer, topic, value);
        producer.abortTransaction();
    }

    private static void begin(KafkaProducer<String, String> producer, String topic, String value) {
        producer.beginTransaction();
        KEYS.forEach(key -> producer.send(new ProducerRecord<>(topic, key, value)));
        producer.flush();
    }

    private void expect(String topic, String value) {
        for (String key : KEYS) {
            List<String> echoes =
                    expected.computeIfAbsent(topic, _ -> new TreeMap<>()).computeIfAbsent(key, _ -> new ArrayList<>());
            echoes.add("{\"number\":%d,\"value\":%s}"
                    .formatted(echoes.size() + 1, value == null ? null : '"' + value + '"'));
        }
    }

    private void awaitEchoes() {
        expected.forEach((topic, byKey) -> {
            int count = byKey.values().stream().mapToInt(List::size).sum();
            Map<String, List<String>> found = new TreeMap<>();
            for (ConsumerRecord<byte[], byte[]> record : await().atMost(Run.PATIENCE)
                    .until(() -> kafka.read(topic + "-echoes"), all -> all.size() >= count)) {
                found.computeIfAbsent(new String(record.key(), UTF_8), _ -> new ArrayList<>())
                        .add(new String(record.value(), UTF_8));
            }
            assertThat(found).as(topic).isEqualTo(byKey);
        });
    }

    private static void awaitOffset(TestCluster cluster, int partition, long offset) {
        cluster.awaitStatus(status -> status.running()
                && rangesOf(status, partition).stream()
                        .allMatch(range -> range.offset() >= offset && range.lag() == 0));
    }

    private static List<Status.Range> rangesOf(Status status, int partition) {
        return status.workers().stream()
                .flatMap(worker -> worker.ranges().stream())
                .filter(range -> range.partition() == partition)
                .toList();
    }

    /** A transaction's marker is written after its end is acknowledged, so this waits until none is open. */
    private static long end(Admin admin, String topic) throws Exception {
        TopicPartition partition = new TopicPartition(topic, 0);
        await().atMost(Run.PATIENCE)
                .until(
                        () -> admin
                                .describeProducers(List.of(partition))
                                .partitionResult(partition)
                                .get()
                                .activeProducers()
                                .stream()
                                .allMatch(producer ->
                                        producer.currentTransactionStartOffset().isEmpty()));
        return admin.listOffsets(Map.of(partition, OffsetSpec.latest()))
                .partitionResult(partition)
                .get()
                .offset();
    }

    /** librdkafka silently sends a batch uncompressed if it doubts that the broker could read it. */
    private Set<String> compressionsOnDisk() throws IOException {
        Set<String> found = new HashSet<>();
        try (Stream<Path> files = Files.walk(directory.resolve("kafka"))) {
            for (Path segment : files.filter(file -> file.toString().matches(".*/piped-\\d+/\\d+\\.log"))
                    .toList()) {
                ByteBuffer batches = ByteBuffer.wrap(Files.readAllBytes(segment));
                for (int at = 0; at < batches.limit(); at += 12 + batches.getInt(at + 8)) {
                    found.add(COMPRESSIONS.get(batches.getShort(at + 21) & 7));
                }
            }
        }
        return found;
    }

    private Run startBroker(int port) throws IOException {
        return Run.tidewater(
                "broker",
                "--dir=" + directory.resolve("kafka"),
                "--port=" + port,
                "--controller-port=" + FreePorts.reserve(),
                "--set=log.flush.interval.messages=" + Long.MAX_VALUE,
                "--set=log.cleaner.backoff.ms=50",
                "--set=transaction.state.log.num.partitions=1");
    }

    private static void createTopics(Admin admin) throws Exception {
        Map<String, String> compaction =
                Map.of("cleanup.policy", "compact", "segment.ms", "1", "min.cleanable.dirty.ratio", "0");
        admin.createTopics(List.of(
                        new NewTopic("piped", PIPED_PARTITIONS, (short) 1),
                        new NewTopic("transacted", 1, (short) 1),
                        new NewTopic("compacted", 1, (short) 1).configs(compaction)))
                .all()
                .get();
    }

    private KafkaProducer<String, String> transactional(String id) {
        return new KafkaProducer<>(
                Map.of(
                        "bootstrap.servers",
                        kafka.bootstrap(),
                        "transactional.id",
                        id,
                        "transaction.timeout.ms",
                        600_000),
                new StringSerializer(),
                new StringSerializer());
    }

    private Object[] upArguments() throws IOException {
        Path jar = JobJar.write(directory.resolve("echo.jar"), Echo.class);
        Stream<String> libraries = Stream.of(Files.readString(Run.HOME.resolve("codecs/target/classpath.txt"))
                        .split(":"))
                .filter(library -> library.contains("/jackson-"));
        String codecs = JsonCodec.class
                .getProtectionDomain()
                .getCodeSource()
                .getLocation()
                .getPath();
        return Stream.concat(
                        Stream.of(
                                "--bootstrap=" + kafka.bootstrap(),
                                "--workers=1",
                                "--spares=1",
                                "--partitions=2",
                                "--worker-heap=256m",
                                "--jar=" + jar,
                                "--jar=" + codecs),
                        libraries.map(library -> "--jar=" + library))
                .toArray();
    }
}
