package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidewater.adapters.snapshots.OpenStore;
import dev.tidewater.adapters.snapshots.Stores;
import dev.tidewater.adapters.tls.Authority;
import dev.tidewater.adapters.tls.Identity;
import dev.tidewater.adapters.tls.Membership;
import dev.tidewater.adapters.tls.Pem;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.savepoint.Catalog;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.node.local.LocalCluster;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.security.DevelopmentSecrets;
import dev.tidewater.node.security.Secrets;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The known bugs of {@code up} and its commands, on one cluster with {@code --secrets}. Those that spoil it come last. */
@EnabledOnOs(OS.LINUX)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class LocalClusterBugsIT {
    private static final Instant NEXT_MONTH = Instant.now().plus(Duration.ofDays(30));
    private static final int PARTITIONS = 3;
    private static final int KEYS = 60;
    private static final int NOBODY = 65_534;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static Authority authority;
    private static Identity member;
    private static Path jar;
    private static TestCluster cluster;
    private static String bootstrap;

    @BeforeAll
    static void up() throws Exception {
        authority = new Authority(NEXT_MONTH);
        member = authority.issue(List.of("dev" + Membership.SUFFIX, "localhost", "127.0.0.1"), NEXT_MONTH);
        Path secrets = DevelopmentSecrets.write(directory.resolve("secrets"), "dev", List.of(), NEXT_MONTH)
                .directory();
        Files.writeString(secrets.resolve(Secrets.AUTHORITIES), Pem.of(member.authorities()));
        Files.writeString(secrets.resolve(Secrets.CHAIN), Pem.of(member.chain()));
        Files.writeString(secrets.resolve(Secrets.KEY), Pem.of(member.key()));
        jar = JobJar.write(directory.resolve("labelling.jar"), Labelling.class);
        cluster = new TestCluster(directory.resolve("grid"));

        // The shell spells the euro sign, since this JVM may have no locale that could.
        inShell(
                        "umask 022; LC_ALL=C.UTF-8 \"$@\" --param=label=$'\\xe2\\x82\\xac'",
                        "up",
                        "--jar=" + jar,
                        "--workers=1",
                        "--spares=0",
                        "--partitions=" + PARTITIONS,
                        "--worker-heap=256m",
                        "--set=failure-timeout=10s",
                        "--unflushed",
                        "--secrets=" + secrets)
                .succeeds();
        bootstrap = cluster.record().bootstrap();
        assertThat(labelsOfNewKeys("first")).containsExactly("€");
    }

    @AfterAll
    static void down() {
        cluster.close();
    }

    @Test
    @Order(1)
    void otherUsersCannotEnterTheClustersDirectory() throws IOException {
        Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(cluster.directory());

        assertThat(permissions).doesNotContain(PosixFilePermission.OTHERS_EXECUTE);
    }

    @Test
    @Order(1)
    void aRecordThatAnotherUserPlantedIsRefused() throws IOException {
        assumeTrue(Files.getAttribute(directory, "unix:uid").equals(0), "only root can give a file away");
        Path planted = Files.createDirectory(directory.resolve("planted"));
        Path record = Files.copy(cluster.directory().resolve("cluster.json"), planted.resolve("cluster.json"));
        Files.setAttribute(record, "unix:uid", NOBODY);
        Files.setAttribute(planted, "unix:uid", NOBODY);

        assertThatThrownBy(() -> new LocalCluster(planted).blueprint()).isInstanceOf(ProblemException.class);
    }

    @Test
    @Order(1)
    void anArgumentThatIsNotUtf8IsRefused() {
        Run get = inShell("\"$@\" $'z\\xe4hler'", "get");

        assertThat(get.exitCode()).isEqualTo(2);
        assertThat(get.output()).contains("is not UTF-8");
    }

    @Test
    @Order(1)
    void itsKafkaTurnsAwayACertificateWithoutTheMemberName() throws Exception {
        Identity printer = authority.issue(List.of("printer.example"), NEXT_MONTH);
        assertThat(topicsSeenBy(member)).contains("lines");

        assertThat(isAnswered(member)).isTrue();

        assertThat(isAnswered(printer)).isFalse();
    }

    @Test
    @Order(1)
    void aJobWithNoViewDoesNotTellAReaderToTryAgain() {
        Run get = cluster.run("get", "first-0");
        int code = get.exitCode();
        assertThat(get.output()).contains("view");

        assertThat(code).isOne();
    }

    @Test
    @Order(1)
    void aDeadLetterKeepsItsRecordsHeaders() throws Exception {
        ProducerRecord<String, String> bad = new ProducerRecord<>("lines", "key", "bad");
        bad.headers().add("trace-id", "abc".getBytes(UTF_8));
        bad.headers().add("binary", new byte[] {(byte) 0xff, 0, (byte) 0x80}).add("nothing", null);
        send(List.of(bad));
        var letter = read("rejects", "key", 1).getFirst();
        List<String> headers =
                Stream.of(letter.headers().toArray()).map(Header::key).toList();
        assertThat(headers).contains("offset");

        assertThat(headers).contains("trace-id");
        assertThat(letter.headers().lastHeader("binary").value()).containsExactly(0xff, 0, 0x80);
        assertThat(letter.headers().lastHeader("nothing").value()).isNull();
        assertThat(letter.value()).isEqualTo("bad");
    }

    @Test
    @Order(1)
    void upDoesNotCreateAMisspeltInputOnSomebodyElsesKafka() throws Exception {
        try (TestCluster guest = new TestCluster(directory.resolve("guest"))) {
            Run up = Run.tidewater(
                    "up",
                    "--dir=" + guest.directory(),
                    "--jar=" + jar,
                    "--name=guest",
                    "--param=input=lnies",
                    "--bootstrap=" + bootstrap,
                    "--kafka-config=" + cluster.directory().resolve("kafka.properties"),
                    "--workers=1",
                    "--spares=0",
                    "--partitions=" + PARTITIONS,
                    "--worker-heap=256m");
            assertThat(up.failsInOneLine()).contains("lnies", "--create-input");
        }
        Set<String> topics = topicsSeenBy(member);

        assertThat(topics).doesNotContain("lnies");
    }

    @Test
    @Order(1)
    void aShardThatRunsLaterStartsWhereTheImportBegan() throws Exception {
        Path store = directory.resolve("imports");
        Path nothing = Files.createFile(directory.resolve("nothing.jsonl"));
        long records = recordsIn("lines");
        Run refused = importShard(nothing, store, 0, "latest");
        assertThat(refused.exitCode()).isNotZero();
        Path offsets = Files.write(
                directory.resolve("offsets.csv"),
                refused.output()
                        .lines()
                        .filter(line -> line.startsWith("lines,"))
                        .toList());
        for (int shard = 0; shard < 2; shard++) {
            importShard(nothing, store, shard, offsets).succeeds();
            labelsOfNewKeys("after-shard-" + shard);
        }
        Run.tidewater("savepoint", "finish-import", "late", "--store=" + store).succeeds();

        assertThat(sumOfOffsets(store, "late"))
                .as("the records that the import passes over")
                .isEqualTo(records);
    }

    private static Run importShard(Path file, Path store, int shard, Object start) throws IOException {
        return Run.tidewater(
                "savepoint",
                "import",
                file,
                "--jar=" + jar,
                "--store=" + store,
                "--partitions=" + PARTITIONS,
                "--start=" + start,
                "--id=late",
                "--shard=" + shard + "/2",
                "--bootstrap=" + bootstrap,
                "--kafka-config=" + cluster.directory().resolve("kafka.properties"));
    }

    @Test
    @Order(2)
    void aRunningClusterDoesNotPretendThatItsBrokerHasBegunToFlush() throws IOException {
        Run up = cluster.upCold("--unflushed=false");
        int code = up.exitCode();
        assertThat(up.output()).contains("--unflushed", "tidewater down");
        assertThat(cluster.record().blueprint().unflushed()).isTrue();
        List<String> flushing = Files.readAllLines(cluster.directory().resolve("kafka/server.properties")).stream()
                .filter(line -> line.startsWith("log.flush.interval.messages="))
                .toList();

        if (code == 0) {
            assertThat(flushing).containsExactly("log.flush.interval.messages=1");
        }
    }

    @Test
    @Order(3)
    void aWorkerThatIsStartedWithNoLocaleGetsTheClustersParameters() throws Exception {
        inShell("unset LANG LC_ALL LC_CTYPE; \"$@\"", "rescale", "2", "--wait").succeeds();
        Set<String> labels = labelsOfNewKeys("second");

        assertThat(labels).containsExactly("€");
    }

    @Test
    @Order(4)
    void aWorkerTakesNoParameterFromTheShellThatRescales() throws Exception {
        inShell("LC_ALL=C.UTF-8 TIDEWATER_PARAM=suffix=-stray \"$@\"", "rescale", "3", "--wait")
                .succeeds();
        Set<String> labels = labelsOfNewKeys("third");

        assertThat(labels).doesNotContain("€-stray");
    }

    @Test
    @Order(5)
    void aRefusedUpgradeCreatesNoTopic() throws Exception {
        Run upgrade = inShell("LC_ALL=C.UTF-8 \"$@\"", "upgrade", "--param=stages=2", "--param=input=other-lines");
        assertThat(upgrade.exitCode()).isOne();
        assertThat(upgrade.output()).contains("stage");
        Set<String> topics = topicsSeenBy(member);

        assertThat(topics).doesNotContain("more-lines");

        inShell("LC_ALL=C.UTF-8 \"$@\"", "upgrade", "--param=rejects=other-rejects")
                .succeeds();
        assertThat(topicsSeenBy(member)).contains("other-rejects");
    }

    @Test
    @Order(6)
    void itsKafkaFollowsAChangeOfAuthority() throws Exception {
        Identity next = new Authority(NEXT_MONTH)
                .issue(List.of("dev" + Membership.SUFFIX, "localhost", "127.0.0.1"), NEXT_MONTH);
        Path secrets = directory.resolve("secrets");

        Files.writeString(secrets.resolve(Secrets.AUTHORITIES), Pem.of(next.authorities()));
        Files.writeString(secrets.resolve(Secrets.CHAIN), Pem.of(next.chain()));
        Files.writeString(secrets.resolve(Secrets.KEY), Pem.of(next.key()));

        assertThat(topicsSeenBy(next)).contains("lines");
        Identity thief = new Identity(member.key(), member.chain(), next.authorities());
        assertThat(isAnswered(thief)).isFalse();
    }

    /** The script is given the whole command as its arguments. */
    private static Run inShell(String script, String name, String... options) {
        Stream<Object> command =
                Stream.of("-c", script, "-", Run.HOME.resolve("tidewater"), name, "--dir=" + cluster.directory());
        return new Run(
                Map.of("TIDEWATER_WARM_UP", "0"),
                Path.of("bash"),
                Stream.concat(command, Stream.of(options)).toArray());
    }

    /** There are enough of them for every worker to have some. */
    private static Set<String> labelsOfNewKeys(String prefix) throws Exception {
        List<ProducerRecord<String, String>> records = new ArrayList<>();
        for (int i = 0; i < KEYS; i++) {
            records.add(new ProducerRecord<>("lines", prefix + "-" + i, "line"));
        }
        send(records);
        return read("lines-labels", prefix, KEYS).stream()
                .map(ConsumerRecord::value)
                .collect(Collectors.toSet());
    }

    private static void send(List<ProducerRecord<String, String>> records) throws Exception {
        try (var producer = new KafkaProducer<>(as(member), new StringSerializer(), new StringSerializer())) {
            for (ProducerRecord<String, String> record : records) {
                producer.send(record).get();
            }
        }
    }

    private static List<ConsumerRecord<String, String>> read(String topic, String prefix, int count) throws Exception {
        List<ConsumerRecord<String, String>> records = new ArrayList<>();
        try (var consumer = new KafkaConsumer<>(as(member), new StringDeserializer(), new StringDeserializer())) {
            List<TopicPartition> partitions = consumer.partitionsFor(topic).stream()
                    .map(partition -> new TopicPartition(topic, partition.partition()))
                    .toList();
            consumer.assign(partitions);
            consumer.seekToBeginning(partitions);
            await().atMost(Run.PATIENCE).pollInSameThread().until(() -> {
                consumer.poll(Duration.ofMillis(100)).forEach(records::add);
                records.removeIf(record -> !record.key().startsWith(prefix));
                return records.size() >= count;
            });
        }
        return records;
    }

    private static long recordsIn(String topic) throws Exception {
        try (var consumer = new KafkaConsumer<>(as(member), new StringDeserializer(), new StringDeserializer())) {
            List<TopicPartition> partitions = IntStream.range(0, PARTITIONS)
                    .mapToObj(index -> new TopicPartition(topic, index))
                    .toList();
            return consumer.endOffsets(partitions).values().stream()
                    .mapToLong(Long::longValue)
                    .sum();
        }
    }

    private static long sumOfOffsets(Path location, String savepoint) throws IOException {
        try (OpenStore store = Stores.open(location.toString())) {
            return new Catalog(store)
                    .find(new SavepointId(savepoint)).orElseThrow().manifest().orElseThrow().parts().stream()
                            .mapToLong(Checkpoint::offset)
                            .sum();
        }
    }

    private static Set<String> topicsSeenBy(Identity identity) throws Exception {
        try (Admin admin = Admin.create(as(identity))) {
            return admin.listTopics().names().get();
        }
    }

    /** Kafka's client cannot tell a broker that closes the connection from a slow one. Here a slow one fails the test. */
    private static boolean isAnswered(Identity identity) throws Exception {
        short version = 9;
        byte[] request = Utils.toArray(MetadataRequest.Builder.allTopics()
                .build(version)
                .serializeWithHeader(new RequestHeader(ApiKeys.METADATA, version, "asker", 1)));
        try (DefaultSslEngineFactory tls = new DefaultSslEngineFactory()) {
            tls.configure(new AdminClientConfig(as(identity)).values());
            try (Socket socket = tls.sslContext()
                    .getSocketFactory()
                    .createSocket(Utils.getHost(bootstrap), Utils.getPort(bootstrap))) {
                socket.setSoTimeout(60_000);
                DataOutputStream out = new DataOutputStream(socket.getOutputStream());
                out.writeInt(request.length);
                out.write(request);
                return socket.getInputStream().read() >= 0;
            } catch (ConnectException notListening) {
                throw notListening;
            } catch (SSLException | SocketException closed) {
                return false;
            }
        }
    }

    private static Map<String, Object> as(Identity identity) throws Exception {
        return new HashMap<>(Map.of(
                "bootstrap.servers",
                bootstrap,
                "security.protocol",
                "SSL",
                "ssl.keystore.type",
                "PEM",
                "ssl.keystore.key",
                Pem.of(identity.key()),
                "ssl.keystore.certificate.chain",
                Pem.of(identity.chain()),
                "ssl.truststore.type",
                "PEM",
                "ssl.truststore.certificates",
                Pem.of(identity.authorities())));
    }
}
