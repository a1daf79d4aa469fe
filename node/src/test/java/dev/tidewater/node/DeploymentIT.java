package dev.tidewater.node;

import static dev.tidewater.node.Kubelet.files;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.adapters.tls.Membership;
import dev.tidewater.adapters.tls.Pem;
import dev.tidewater.adapters.transport.FreePorts;
import dev.tidewater.adapters.transport.MutualTls;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.node.Kubelet.Pod;
import dev.tidewater.node.document.Status;
import dev.tidewater.node.remote.RemoteJob;
import dev.tidewater.node.security.Caller;
import dev.tidewater.node.security.Defences;
import dev.tidewater.node.security.Protection;
import dev.tidewater.node.security.Secrets;
import dev.tidewater.node.setup.Endpoint;
import io.kubernetes.client.openapi.models.V1Container;
import io.kubernetes.client.openapi.models.V1Probe;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.apache.kafka.common.config.ConfigResource;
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

/** The job as deploy/ describes it, with every lock on, and strangers at its doors. Each test goes on from the last. */
@EnabledOnOs(value = OS.LINUX, disabledReason = "each pod needs a loopback address of its own")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class DeploymentIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static final Deque<AutoCloseable> TO_CLOSE = new ArrayDeque<>();
    private static Manifests manifests;
    private static Secrets secrets;
    private static Secrets forged;
    private static GuardedKafka kafka;
    private static Kubelet kubelet;
    private static HttpClient http;
    private static RemoteJob job;
    private static Load load;
    private static int peerPort;
    private static int httpPort;
    private static Pod controller;
    private static Pod worker;

    @BeforeAll
    static void start() throws Exception {
        manifests = Manifests.read();
        secrets = Kubelet.newSecrets(directory.resolve("real"));
        forged = Kubelet.newSecrets(directory.resolve("forged"));
        kafka = closing(new GuardedKafka(directory.resolve("kafka"), secrets));
        S3Server s3 = closing(new S3Server(directory.resolve("s3")));
        peerPort = FreePorts.reserve();
        httpPort = FreePorts.reserve();
        Map<?, ?> config = Manifests.yaml("tidewater.yaml");
        String text = Files.readString(Manifests.DIRECTORY.resolve("tidewater.yaml"))
                .replace(":7000", ":" + peerPort)
                .replace(":8000", ":" + httpPort)
                .replace((String) config.get("bootstrap"), kafka.jobAddress())
                .replace((String) config.get("store"), s3.location())
                .replace("partitions: 40", "partitions: 4\n  replicas: 1");
        kubelet = closing(new Kubelet(directory.resolve("pods")));
        kubelet.put("metering-config", Map.of("tidewater.yaml", text));
        kubelet.putSecrets(secrets);

        SSLContext trust = SSLContext.getInstance("TLS");
        trust.init(null, new TrustManager[] {Membership.trusting(Pem.certificates(read(Secrets.AUTHORITIES)))}, null);
        http = closing(HttpClient.newBuilder().sslContext(trust).build());
        kafka.admitTheJob();
        load = new Load(kafka.stock());
        for (String name : manifests.controllerNames()) {
            controller = kubelet.start(name, manifests.controller().getSpec());
        }
        worker = kubelet.start("worker-a", manifests.worker().getSpec());
        job = new RemoteJob(List.of(url(controller)), Caller.with(secrets));
    }

    @AfterAll
    static void stop() throws Exception {
        while (!TO_CLOSE.isEmpty()) {
            TO_CLOSE.pop().close();
        }
    }

    @Test
    @Order(1)
    void thePodsPassTheirProbesWithoutATokenAndTheJobStartsByItself() {
        awaitProbes(controller, manifests.controller().getSpec().getContainers().getFirst());
        awaitProbes(worker, manifests.worker().getSpec().getContainers().getFirst());
        awaitWorkers("worker-a");
    }

    @Test
    @Order(2)
    void kafkaKnowsEverySettingThatWeRecommend() throws Exception {
        try (var admin = kafka.stock().admin()) {
            ConfigResource broker = new ConfigResource(ConfigResource.Type.BROKER, "1");
            var known = admin.describeConfigs(List.of(broker)).all().get().get(broker);

            // Kafka hides the value of a setting that it does not know, in case it is a password.
            assertThat(GuardedKafka.recommendedSettings().stringPropertyNames())
                    .allSatisfy(
                            name -> assertThat(known.get(name).value()).as(name).isNotNull());
        }
    }

    @Test
    @Order(3)
    void aRolloutAndThenAKillLeaveEveryAnswerRight() throws Exception {
        Pod old = worker;
        load.during(() -> {
            worker = kubelet.start("worker-b", manifests.worker().getSpec());
            Pod doomed = kubelet.start("worker-c", manifests.worker().getSpec());
            for (Pod pod : List.of(worker, doomed)) {
                awaitProbes(pod, manifests.worker().getSpec().getContainers().getFirst());
            }
            ProcessHandle.of(old.run().pid()).orElseThrow().destroy();

            assertThat(old.run().succeeds()).contains("Drained in");
            awaitWorkers("worker-b", "worker-c");

            doomed.run().close();
            awaitWorkers("worker-b");
        });
    }

    @Test
    @Order(4)
    void aStrangerCannotFetchStateReadOrGiveOrdersOnThePeersPort() throws Exception {
        Status before = job.status(Run.PATIENCE);
        Map<Request, String> attempts = Map.of(
                new Request.Fetch(new Epoch(1), List.of()), peerAddress(worker),
                new Request.Read("meter-1".getBytes(UTF_8), true), peerAddress(worker),
                new Request.Order(1, new Command.Split(Optional.empty())), peerAddress(pod(before.controller())));
        try (Peer plain = new Peer(Optional.empty());
                Peer impostor = new Peer(tlsOf(forged));
                Peer member = new Peer(tlsOf(secrets))) {
            List<CompletableFuture<Boolean>> answers = new ArrayList<>();
            for (Peer stranger : List.of(plain, impostor)) {
                attempts.forEach(
                        (request, node) -> answers.add(stranger.isAnswered(node, request, Duration.ofSeconds(1))));
            }
            assertThat(answers).map(CompletableFuture::join).containsOnly(false);
            assertThat(job.status(Run.PATIENCE).plan().number())
                    .isEqualTo(before.plan().number());

            // The very same requests do get through with the right certificate.
            attempts.forEach((request, node) -> assertThat(
                            member.isAnswered(node, request, Run.PATIENCE).join())
                    .isTrue());
            await().atMost(Run.PATIENCE)
                    .until(() -> job.status(Run.PATIENCE).plan().number()
                            > before.plan().number());
        }
    }

    /** It has even the job's Kafka password and its store's keys. */
    @Test
    @Order(5)
    void aWorkerWithAnotherAuthoritysCertificateCannotJoin() throws IOException {
        kubelet.put("metering-tls", files(forged, Secrets.AUTHORITIES, Secrets.CHAIN, Secrets.KEY));
        try (Run stranger =
                kubelet.start("stranger", manifests.worker().getSpec()).run()) {
            await().atMost(Run.PATIENCE).until(stranger::output, text -> text.contains("TLS failed"));

            assertThat(job.status(Run.PATIENCE).workersAndSpares())
                    .map(Status.Worker::id)
                    .containsExactly("worker-b");
        }
    }

    @Test
    @Order(6)
    void overHttpAStrangerCanDoNothingAndAReaderCannotOperate() throws Exception {
        String reader = read(Secrets.READ_TOKENS).strip();
        String guess = files(forged, Secrets.OPERATE_TOKENS)
                .get(Secrets.OPERATE_TOKENS)
                .strip();
        for (Pod pod : List.of(controller, worker)) {
            for (String path : List.of("/v1/keys/meter-1", "/v1/status", "/v1/scene", "/v1/trends", "/metrics")) {
                assertThat(send(request(pod, path, guess)).statusCode())
                        .as(path)
                        .isEqualTo(401);
                await(path)
                        .atMost(Run.PATIENCE)
                        .pollDelay(Duration.ZERO)
                        .until(() -> send(request(pod, path, reader)).statusCode() == 200);
            }
            assertThat(send(request(pod, "/v1/scan?name=any", guess)).statusCode())
                    .isEqualTo(401);
            assertThat(send(request(pod, "/v1/scan?name=any", reader)).statusCode())
                    .isEqualTo(403);
            for (String path : List.of("/v1/rescale", "/v1/repartition", "/v1/mend")) {
                assertThat(send(post(request(pod, path, guess))).statusCode()).isEqualTo(401);
                assertThat(send(post(request(pod, path, reader))).statusCode()).isEqualTo(403);
            }
        }
    }

    @Test
    @Order(7)
    void commandsNeedOnlyTheAuthorityAndAToken() throws IOException {
        Path own = Files.createDirectories(directory.resolve("reader"));
        for (String file : List.of(Secrets.AUTHORITIES, Secrets.READ_TOKENS)) {
            Files.writeString(own.resolve(file), read(file));
        }
        String url = url(controller);
        Run get = Run.tidewater("get", "meter-1", "--url", url, "--secrets", own);
        Run rescale = Run.tidewater("rescale", 2, "--url", url, "--secrets", own);
        Run misled = Run.tidewater("get", "meter-1", "--url", url, "--secrets", forged.directory());
        Run clear = Run.tidewater("get", "meter-1", "--url", url.replace("https", "http"), "--secrets", own);

        assertThat(get.succeeds()).contains("digest");
        assertThat(rescale.failsInOneLine()).contains("may only read");
        assertThat(misled.failsInOneLine()).contains("cannot trust");
        assertThat(clear.failsInOneLine()).contains("in the clear");
    }

    @Test
    @Order(8)
    void noSecretIsInALogAnAnswerOrACommandLine() throws Exception {
        String operator = read(Secrets.OPERATE_TOKENS).strip();
        List<String> shown = new ArrayList<>();
        for (Pod pod : List.of(controller, worker)) {
            shown.add(Files.readString(Path.of("/proc/" + pod.run().pid() + "/cmdline")));
            for (String path : List.of("/v1/status", "/v1/scene", "/metrics", "/nowhere")) {
                shown.add(send(request(pod, path, operator)).body());
            }
        }
        kubelet.pods().forEach(pod -> shown.add(pod.run().output()));
        shown.add(Run.tidewater(
                        "up",
                        "--job=metering",
                        "--workers=1",
                        "--dir=" + directory.resolve("never"),
                        "--store=s3://id:" + S3Server.SECRET + "@state/metering")
                .failsInOneLine());

        assertThat(String.join("\n", shown))
                .contains("DEBUG", "--config=")
                .doesNotContain(
                        operator,
                        read(Secrets.READ_TOKENS).strip(),
                        read(Secrets.KEY).lines().toList().get(1).substring(48),
                        GuardedKafka.PASSWORD,
                        S3Server.SECRET);
    }

    private static void awaitProbes(Pod pod, V1Container container) {
        for (V1Probe probe :
                List.of(container.getStartupProbe(), container.getLivenessProbe(), container.getReadinessProbe())) {
            assertThat(probe.getHttpGet().getScheme()).isEqualTo("HTTPS");
            URI uri = URI.create(url(pod) + probe.getHttpGet().getPath());
            await().atMost(Run.PATIENCE)
                    .ignoreExceptionsInstanceOf(IOException.class)
                    .until(() -> send(HttpRequest.newBuilder(uri)).statusCode() == 200);
        }
    }

    private static void awaitWorkers(String... ids) {
        await().atMost(Run.PATIENCE).untilAsserted(() -> {
            Status status = job.status(Run.PATIENCE);
            assertThat(status.workers()).map(Status.Worker::id).containsExactly(ids);
            assertThat(status.running() && status.plan().finished()).isTrue();
        });
    }

    private static Optional<MutualTls> tlsOf(Secrets own) {
        Endpoint any = new Endpoint(Endpoint.LOOPBACK, 0);
        return Defences.raise(new Protection(Optional.of(own), false, Optional.empty()), any, any)
                .peers();
    }

    private static String read(String file) throws IOException {
        return files(secrets, file).get(file);
    }

    private static Pod pod(String advertised) {
        return kubelet.pods().stream()
                .filter(pod -> advertised.startsWith(pod.name() + ":"))
                .findFirst()
                .orElseThrow();
    }

    private static String peerAddress(Pod pod) {
        return pod.address() + ":" + peerPort;
    }

    private static String url(Pod pod) {
        return "https://" + pod.address() + ":" + httpPort;
    }

    private static HttpRequest.Builder request(Pod pod, String path, String token) {
        return HttpRequest.newBuilder(URI.create(url(pod) + path)).header("Authorization", "Bearer " + token);
    }

    private static HttpRequest.Builder post(HttpRequest.Builder request) {
        return request.header("Content-Type", "application/json").POST(BodyPublishers.ofString("{\"workers\":2}"));
    }

    private static HttpResponse<String> send(HttpRequest.Builder request) throws Exception {
        return http.send(request.timeout(Run.PATIENCE).build(), BodyHandlers.ofString());
    }

    private static <T extends AutoCloseable> T closing(T resource) {
        TO_CLOSE.push(resource);
        return resource;
    }
}
