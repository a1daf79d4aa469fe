package dev.tidewater.adapters.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidewater.adapters.tls.Authority;
import dev.tidewater.adapters.tls.Identity;
import dev.tidewater.adapters.tls.Pem;
import dev.tidewater.engine.port.Log.Compression;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.ProducerTrace;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.wire.ByteWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** One broker with no way in but TLS: with a client certificate on one port, with SASL on another, and with SASL at a distance on a third. */
class KafkaSecurityIT {
    private static final String PLAIN = "org.apache.kafka.common.security.plain.PlainLoginModule required ";
    private static final String SCRAM = "org.apache.kafka.common.security.scram.ScramLoginModule required ";
    private static final String PASSWORD = "right-horse";

    /** A broker lets a connection authenticate again only once a second. */
    private static final Duration SESSION = Duration.ofMillis(1500);

    private static final Instant TOMORROW = Instant.now().plus(Duration.ofDays(1));

    private static BrokerProcess broker;
    private static Identity identity;
    private static int saslPort;
    private static int farPort;
    private static SlowLink link;
    private static int jobs;

    @BeforeAll
    static void start(@TempDir Path directory) throws Exception {
        identity = new Authority(TOMORROW).issue(List.of("127.0.0.1"), TOMORROW);
        Path keys = Files.writeString(directory.resolve("keys"), Pem.of(identity.key()) + Pem.of(identity.chain()));
        Path authority = Files.writeString(directory.resolve("authority"), Pem.of(identity.authorities()));
        List<Integer> ports = BrokerProcess.freePorts(5);
        farPort = ports.get(4);
        link = new SlowLink(farPort, ports.get(3));
        saslPort = ports.get(2);
        String listeners =
                "SSL://127.0.0.1:%d,CONTROLLER://127.0.0.1:%d,SASL_SSL://127.0.0.1:%d".formatted(ports.toArray());
        broker = BrokerProcess.startAlone(
                directory.resolve("broker"),
                ports.get(0),
                ports.get(1),
                "listeners=" + listeners + ",FAR://127.0.0.1:" + ports.get(3),
                "advertised.listeners=" + listeners + ",FAR://127.0.0.1:" + farPort,
                "listener.security.protocol.map=SSL:SSL,SASL_SSL:SASL_SSL,FAR:SASL_SSL,CONTROLLER:PLAINTEXT",
                "inter.broker.listener.name=SSL",
                "ssl.client.auth=required",
                "ssl.keystore.type=PEM",
                "ssl.keystore.location=" + keys,
                "ssl.truststore.type=PEM",
                "ssl.truststore.location=" + authority,
                "sasl.enabled.mechanisms=PLAIN,SCRAM-SHA-256,SCRAM-SHA-512",
                "listener.name.sasl_ssl.plain.sasl.jaas.config=" + PLAIN + "user_job=" + PASSWORD + ";",
                "listener.name.sasl_ssl.scram-sha-256.sasl.jaas.config=" + SCRAM + ";",
                "listener.name.sasl_ssl.scram-sha-512.sasl.jaas.config=" + SCRAM + ";",
                "listener.name.far.sasl.enabled.mechanisms=SCRAM-SHA-512",
                "listener.name.far.scram-sha-512.sasl.jaas.config=" + SCRAM + ";",
                "listener.name.far.scram-sha-512.connections.max.reauth.ms=0",
                "connections.max.reauth.ms=" + SESSION.toMillis(),
                "log.flush.interval.messages=" + Long.MAX_VALUE);
        for (ScramMechanism mechanism : List.of(ScramMechanism.SCRAM_SHA_256, ScramMechanism.SCRAM_SHA_512)) {
            setPassword("job", mechanism, PASSWORD);
        }
    }

    @AfterAll
    static void stop() throws IOException {
        link.close();
        broker.close();
    }

    static Stream<Named<Map<String, String>>> members() throws Exception {
        return Stream.of(
                Named.of("a certificate", withCertificate(identity)),
                Named.of("PLAIN", withPassword("PLAIN", PASSWORD)),
                Named.of("SCRAM-SHA-256", withPassword("SCRAM-SHA-256", PASSWORD)),
                Named.of("SCRAM-SHA-512", withPassword("SCRAM-SHA-512", PASSWORD)));
    }

    static Stream<Named<Map<String, String>>> strangers() throws Exception {
        Identity other = new Authority(TOMORROW).issue(List.of("127.0.0.1"), TOMORROW);
        Map<String, String> distrustful = withPassword("PLAIN", PASSWORD);
        distrustful.put("ssl.truststore.certificates", Pem.of(other.authorities()));
        return Stream.of(
                Named.of("a wrong PLAIN password", withPassword("PLAIN", "wrong-horse")),
                Named.of("a wrong SCRAM password", withPassword("SCRAM-SHA-512", "wrong-horse")),
                Named.of("a broker that the client does not trust", distrustful));
    }

    @ParameterizedTest
    @MethodSource("members")
    void everyKindOfCallWorksWith(Map<String, String> config) {
        Topics topics = createTopics(config);
        Partition control = new Partition(topics.control(), 0);
        Partition output = new Partition(topics.control() + "-output", 0);
        try (KafkaLog log = KafkaLog.connect(config, Runnable::run)) {
            KafkaSecurityIT.<Long>eventually(then -> log.append(control, new byte[1], then));
            Records read = eventually(then -> log.read(control, 0, 1 << 20, then));
            long producer = KafkaSecurityIT.<Long>eventually(log::newProducerId);
            KafkaSecurityIT.<Position>eventually(
                    then -> log.publish(output, producer, 0, 1, oneOutput(), Compression.QUICK, log.nowMillis(), then));
            OptionalInt published = KafkaSecurityIT.<ProducerTrace>eventually(
                            then -> log.traceProducer(output, producer, Position.BEGINNING, then))
                    .lastSequence();
            KafkaSecurityIT.<Result.Done>eventually(then -> log.trim(control, 1, then));
            KafkaSecurityIT.<Result.Done>eventually(then -> log.growTopic(topics.journal(), 17, then));

            assertThat(read.count()).isPositive();
            assertThat(published).hasValue(0);
        }
    }

    @ParameterizedTest
    @MethodSource("strangers")
    void bothClientsAreRefusedAndSayWhyWith(Map<String, String> config) {
        try (KafkaLog log = KafkaLog.connect(config, Runnable::run);
                KafkaTopics admin = KafkaTopics.connect(config)) {
            assertThat(call(log::newProducerId)).isInstanceOfSatisfying(Result.Failed.class, failed -> {
                assertThat(failed.fault()).isEqualTo(Result.Fault.DENIED);
                assertThat(failed.detail()).contains("credentials").doesNotContain("horse");
            });
            assertThatThrownBy(() -> admin.requirePresent(new Topics("any"), List.of()))
                    .hasMessageMatching(".*(Authentication|SSL handshake) failed.*")
                    .hasMessageNotContaining("horse");
        }
    }

    @Test
    void theConsumerGroupIsWrittenAsSoonAsARejectedLoginWorks() throws Exception {
        Partition input = new Partition(createTopics(withCertificate(identity)).control(), 0);
        setPassword("mirror", ScramMechanism.SCRAM_SHA_256, PASSWORD);
        GroupOffsets group = new GroupOffsets(withLogin("SCRAM-SHA-256", "mirror", PASSWORD), "group");
        await().atMost(Duration.ofSeconds(40))
                .until(() -> group.write(Map.of(input, 0L)).isEmpty());
        setPassword("mirror", ScramMechanism.SCRAM_SHA_256, "other-horse");
        // Its sessions must end between two writes, as they do in a controller.
        await().pollInterval(SESSION.multipliedBy(2))
                .during(Duration.ofSeconds(5))
                .atMost(Duration.ofSeconds(40))
                .until(() -> group.write(Map.of(input, 0L)).toString().contains("Authentication failed"));

        setPassword("mirror", ScramMechanism.SCRAM_SHA_256, PASSWORD);

        await().atMost(Duration.ofSeconds(40))
                .untilAsserted(() -> assertThat(group.write(Map.of(input, 0L))).isEmpty());
    }

    @Test
    void theBrokerDemandsACertificate() throws Exception {
        try (KafkaLog log = KafkaLog.connect(overTls("SSL", broker.address()), Runnable::run)) {
            assertThat(call(log::newProducerId)).isInstanceOf(Result.Failed.class);
        }
    }

    /** The broker closes a connection that sends a request after its session has ended, which would fail an append. */
    @Test
    void appendsGoOnWithoutAFailureWhileSessionsExpire() throws Exception {
        Map<String, String> config = withPassword("SCRAM-SHA-256", PASSWORD);
        Partition control = new Partition(createTopics(config).control(), 0);
        try (KafkaLog log = KafkaLog.connect(config, Runnable::run)) {
            Consumer<Consumer<Result<Long>>> append = then -> log.append(control, new byte[1], then);
            long offset = eventually(append);
            Instant end = Instant.now().plus(SESSION.multipliedBy(2));
            while (Instant.now().isBefore(end)) {
                assertThat(call(append)).isEqualTo(Result.ok(++offset));
            }
        }
    }

    /** The handshake and the login take eight round trips, which is far longer than a socket may be silent. */
    @Test
    void aDistantBrokerTakesTheFirstAppend() throws Exception {
        Partition control =
                new Partition(createTopics(withCertificate(identity)).control(), 0);
        link.setRoundTrip(Duration.ofMillis(600));
        try (KafkaLog log = KafkaLog.connect(atADistance(), Runnable::run)) {
            assertThat(slowAppend(log, control)).isEqualTo(Result.ok(0L));
        }
    }

    /** By then the client has asked about no topic at all, and that answer takes longer than a leader is waited for. */
    @Test
    void soDoesItIfTheAppendComesDuringTheHandshake() throws Exception {
        Partition control =
                new Partition(createTopics(withCertificate(identity)).control(), 0);
        link.setRoundTrip(Duration.ofMillis(600));
        try (KafkaLog log = KafkaLog.connect(atADistance(), Runnable::run)) {
            Thread.sleep(600);

            assertThat(slowAppend(log, control)).isEqualTo(Result.ok(0L));
        }
    }

    @Test
    void aSilentBrokerFailsAnAppendInSecondsAndALateOneIsThenWaitedFor() throws Exception {
        Partition control =
                new Partition(createTopics(withCertificate(identity)).control(), 0);
        link.setRoundTrip(Duration.ZERO);
        try (KafkaLog log = KafkaLog.connect(atADistance(), Runnable::run)) {
            KafkaSecurityIT.<Long>eventually(then -> log.append(control, new byte[1], then));

            link.setRoundTrip(Duration.ofHours(1));
            assertThat(KafkaSecurityIT.<Long>call(then -> log.append(control, new byte[1], then)))
                    .isInstanceOf(Result.Failed.class);
            link.setRoundTrip(Duration.ofMillis(3000));

            assertThat(slowAppend(log, control)).isInstanceOf(Result.Ok.class);
        }
    }

    @Test
    void aRequestTimeoutThatTheUserGivesIsUsedFromTheStart() throws Exception {
        Partition control =
                new Partition(createTopics(withCertificate(identity)).control(), 0);
        link.setRoundTrip(Duration.ZERO);
        Map<String, String> config = atADistance();
        config.put("request.timeout.ms", "20000");
        try (KafkaLog log = KafkaLog.connect(config, Runnable::run)) {
            KafkaSecurityIT.<Long>eventually(then -> log.append(control, new byte[1], then));
            link.setRoundTrip(Duration.ofMillis(3000));

            assertThat(slowAppend(log, control)).isInstanceOf(Result.Ok.class);
        }
    }

    @Test
    void theFirstAppendAfterAQuietSpellPassesAGatewayThatForgetsQuietConnections() throws Exception {
        Partition control =
                new Partition(createTopics(withCertificate(identity)).control(), 0);
        link.setRoundTrip(Duration.ZERO);
        link.forgetAfter(Duration.ofSeconds(3));
        Map<String, String> config = atADistance();
        config.put("connections.max.idle.ms", "600");
        try (KafkaLog log = KafkaLog.connect(config, Runnable::run)) {
            KafkaSecurityIT.<Long>eventually(then -> log.append(control, new byte[1], then));
            Thread.sleep(4000);

            assertThat(KafkaSecurityIT.<Long>call(then -> log.append(control, new byte[1], then)))
                    .isInstanceOf(Result.Ok.class);
        } finally {
            link.forgetAfter(Duration.ofDays(1));
        }
    }

    @Test
    void aMalformedLoginIsNotQuoted() throws Exception {
        Map<String, String> config = withPassword("PLAIN", "unquoted horse");

        assertThatThrownBy(() -> KafkaLog.connect(config, Runnable::run))
                .hasMessageContaining("sasl.jaas.config")
                .hasMessageNotContaining("horse")
                .hasNoCause();
        assertThatThrownBy(() -> KafkaTopics.connect(config)).hasMessageNotContaining("horse");
    }

    private static void setPassword(String name, ScramMechanism mechanism, String password) throws Exception {
        try (Admin admin = Admin.create(new HashMap<String, Object>(withCertificate(identity)))) {
            var user = new UserScramCredentialUpsertion(name, new ScramCredentialInfo(mechanism, 4096), password);
            admin.alterUserScramCredentials(List.of(user)).all().get();
        }
        try (KafkaLog log = KafkaLog.connect(withLogin(mechanism.mechanismName(), name, password), Runnable::run)) {
            eventually(log::newProducerId);
        }
    }

    private static Topics createTopics(Map<String, String> config) {
        Topics topics = new Topics("job" + jobs++);
        try (KafkaTopics admin = KafkaTopics.connect(config)) {
            admin.createMissing(topics, List.of(topics.control() + "-output"), 1);
        }
        return topics;
    }

    private static Map<String, String> atADistance() throws Exception {
        Map<String, String> config = withPassword("SCRAM-SHA-512", PASSWORD);
        config.put("bootstrap.servers", "127.0.0.1:" + farPort);
        return config;
    }

    private static Result<Long> slowAppend(KafkaLog log, Partition partition) {
        CompletableFuture<Result<Long>> answer = new CompletableFuture<>();
        log.append(partition, new byte[1], answer::complete);
        return answer.orTimeout(60, TimeUnit.SECONDS).join();
    }

    private static byte[] oneOutput() {
        ByteWriter out = new ByteWriter(64);
        OutputRecords.write(out, new OutputRecords.Entry(null, new byte[1], List.of()));
        return out.toArray();
    }

    /** A new topic, user or broker is not ready at once. */
    private static <T> T eventually(Consumer<Consumer<Result<T>>> call) {
        Result<T> result = await().pollDelay(Duration.ZERO).until(() -> call(call), Result.Ok.class::isInstance);
        return ((Result.Ok<T>) result).value();
    }

    private static <T> Result<T> call(Consumer<Consumer<Result<T>>> call) {
        CompletableFuture<Result<T>> answer = new CompletableFuture<>();
        call.accept(answer::complete);
        return KafkaFixture.await(answer);
    }

    private static Map<String, String> withCertificate(Identity client) throws Exception {
        Map<String, String> config = overTls("SSL", broker.address());
        config.put("ssl.keystore.type", "PEM");
        config.put("ssl.keystore.key", Pem.of(client.key()));
        config.put("ssl.keystore.certificate.chain", Pem.of(client.chain()));
        return config;
    }

    private static Map<String, String> withPassword(String mechanism, String password) throws Exception {
        return withLogin(mechanism, "job", password);
    }

    private static Map<String, String> withLogin(String mechanism, String user, String password) throws Exception {
        Map<String, String> config = overTls("SASL_SSL", "127.0.0.1:" + saslPort);
        config.put("sasl.mechanism", mechanism);
        String module = mechanism.equals("PLAIN") ? PLAIN : SCRAM;
        config.put("sasl.jaas.config", module + "username=" + user + " password=" + password + ";");
        return config;
    }

    private static Map<String, String> overTls(String protocol, String address) throws Exception {
        Map<String, String> config = new HashMap<>();
        config.put("bootstrap.servers", address);
        config.put("security.protocol", protocol);
        config.put("ssl.truststore.type", "PEM");
        config.put("ssl.truststore.certificates", Pem.of(identity.authorities()));
        return config;
    }
}
