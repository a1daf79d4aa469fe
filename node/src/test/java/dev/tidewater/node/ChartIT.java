package dev.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.adapters.transport.FreePorts;
import dev.tidewater.node.document.Status;
import dev.tidewater.node.remote.RemoteJob;
import dev.tidewater.node.security.Caller;
import dev.tidewater.node.security.Secrets;
import io.kubernetes.client.openapi.models.V1ConfigMapVolumeSource;
import io.kubernetes.client.openapi.models.V1Container;
import io.kubernetes.client.openapi.models.V1Deployment;
import io.kubernetes.client.openapi.models.V1DownwardAPIVolumeFile;
import io.kubernetes.client.openapi.models.V1NetworkPolicy;
import io.kubernetes.client.openapi.models.V1PodSpec;
import io.kubernetes.client.openapi.models.V1PodTemplateSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** deploy/chart, with the real Helm and a real control plane. The pods that Kubernetes creates run as local processes. */
class ChartIT {
    private static final Path CHART = Manifests.DEPLOY.resolve("chart");
    private static final String EXAMPLE = "--values=" + CHART.resolve("metering.yaml");
    private static final String FIXED_SIZE = "--set=config.controller.schedule=null";

    private final Path helm = ControlPlane.find("kubernetes-helm", "helm");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    /** So what {@link DeploymentIT} and {@link ManifestsTest} show of those holds for the chart too. */
    @Test
    void withoutAPolicyItHasThePodsOfThePlainManifestsAndNoScaler() throws IOException {
        Manifests plain = Manifests.read();
        Manifests chart = render(EXAMPLE, FIXED_SIZE, "--set=image=tidewater");

        assertThat(withAConfigMap(chart.worker())).isEqualTo(plain.worker().getSpec());
        assertThat(withAConfigMap(chart.controller()))
                .isEqualTo(plain.controller().getSpec());
        assertThat(chart.all(V1Deployment.class)).hasSize(1);
        assertThat(configOf(render(EXAMPLE, FIXED_SIZE).controller())).contains("use-all-workers: true");
        assertThat(configOf(render(EXAMPLE, FIXED_SIZE).worker())).contains("disk-bytes: 36864MiB");
    }

    @Test
    void theNetworkPolicyOpensThePortsOfKafkaAndTheStore() throws IOException {
        Manifests chart = render(
                EXAMPLE,
                FIXED_SIZE,
                "--set=config.bootstrap={a:9096,b:9098}",
                "--set-literal=config.store=s3://state/metering?endpoint=http://minio:9000&region=r");

        assertThat(chart.all(V1NetworkPolicy.class).getFirst().getSpec().getEgress().stream()
                        .flatMap(rule -> rule.getPorts().stream()))
                .map(open -> open.getPort().getIntValue())
                .contains(9096, 9098, 9000)
                .doesNotContain(9093);
    }

    @Test
    void badValuesAreRefusedByName() {
        Map<String, String> refusals = Map.of(
                "workers.spare=2", "spare",
                "workers.diskGiB=0", "diskGiB",
                "config.store=null", "store",
                "config.bootstrap=kafka", "HOST:PORT",
                "config.controller.use-all-workers=true", "sets 'use-all-workers' itself");
        refusals.forEach((setting, words) -> {
            Run run = helm("template", EXAMPLE, "--set=" + setting);

            assertThat(run.exitCode()).as(setting).isNotZero();
            assertThat(run.output()).contains(words);
        });
    }

    @Test
    @EnabledOnOs(value = OS.LINUX, disabledReason = "each pod needs a loopback address of its own")
    void thePodsFollowTheJobOverThreeZonesAndOnlyAReleasedWorkersPodIsDeleted() throws Exception {
        Secrets secrets = Kubelet.newSecrets(directory.resolve("secrets"));
        try (ControlPlane cluster = new ControlPlane(directory.resolve("cluster"));
                GuardedKafka kafka = new GuardedKafka(directory.resolve("kafka"), secrets);
                S3Server s3 = new S3Server(directory.resolve("s3"));
                Kubelet kubelet = new Kubelet(directory.resolve("pods"))) {
            cluster.start();
            for (String node : List.of("a1", "a2", "a3", "a4", "a5", "b1", "c1")) {
                cluster.addNode(node, node.substring(0, 1));
            }
            String values = "--values=" + writeValues(kafka, s3);
            helm("install", values, cluster.kubeconfig()).succeeds();
            Manifests chart = render(values);
            int httpPort = FreePorts.reserve();
            int peerPort = FreePorts.reserve();
            for (V1PodTemplateSpec pod : List.of(chart.controller(), chart.worker())) {
                String config = configOf(pod).replace(":7000", ":" + peerPort).replace(":8000", ":" + httpPort);
                String role = pod.getMetadata().getLabels().get("role");
                kubelet.put(role, Map.of("tidewater.yaml", config));
                mountConfigFrom(role, pod);
            }
            kubelet.putSecrets(secrets);
            kafka.admitTheJob();
            String url = "https://" + Kubelet.address(1) + ":" + httpPort;
            kubelet.start("metering-controller-0", chart.controller().getSpec());
            Run scaler = kubelet.start("scaler", scalerOf(chart, cluster, url)).run();
            RemoteJob job = new RemoteJob(List.of(url), Caller.with(secrets));
            Workers workers = new Workers(cluster, kubelet, chart.worker().getSpec(), job, scaler);

            List<String> all = workers.awaitSize(3);
            assertThat(job.status().workers())
                    .map(worker -> worker.zone().orElseThrow())
                    .containsExactlyInAnyOrder("a", "b", "c");

            // Left to itself, Kubernetes deletes the pod that has been ready for the shortest time.
            String oldest = all.getFirst();
            workers.markReady(oldest, Instant.now().minus(Duration.ofDays(365)));
            new Load(kafka.stock()).during(() -> {
                Run.tidewater("repartition", "drain", oldest, "--url", url, "--secrets", secrets.directory())
                        .succeeds();

                assertThat(workers.awaitSize(2)).isEqualTo(all.subList(1, 3));
            });

            helm("upgrade", values, cluster.kubeconfig(), "--set=network.egressPorts={8081}")
                    .succeeds();
            assertThat(cluster.get("deployment/metering-worker", "{.spec.replicas}"))
                    .containsExactly("2");

            cluster.kubectl("delete", "rolebinding", "metering-scaler").succeeds();
            assertThat(scaler.exitCode()).isNotZero();
            assertThat(scaler.output()).contains("403", "the service account needs");
        }
    }

    /** Plays the kubelet for the workers' pods. */
    private record Workers(ControlPlane cluster, Kubelet kubelet, V1PodSpec spec, RemoteJob job, Run scaler) {
        /** Waits until so many pods are left and are the job's workers, and returns their names in order. */
        List<String> awaitSize(int count) {
            await().atMost(Run.PATIENCE).untilAsserted(() -> {
                List<String> pods = startNewPods();
                Status status = job.status(Run.PATIENCE);
                assertThat(pods).as(scaler::output).hasSize(count);
                assertThat(status.workersAndSpares()).map(Status.Worker::id).containsExactlyInAnyOrderElementsOf(pods);
                assertThat(status.activeWorkers()).isEqualTo(count);
                assertThat(status.running() && status.plan().finished()).isTrue();
            });
            return startNewPods();
        }

        void markReady(String pod, Instant since) {
            String status = """
                    {"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": "True", "lastTransitionTime": "%s"}]}}
                    """.formatted(since.truncatedTo(ChronoUnit.SECONDS));
            cluster.kubectl("patch", "pod", pod, "--subresource=status", "--patch=" + status)
                    .succeeds();
        }

        /** Returns the pods that have a node and are not being deleted. */
        private List<String> startNewPods() {
            String fields = "{range .items[?(@.metadata.labels.role=='worker')]}{.metadata.name},"
                    + "{.metadata.labels.topology\\.kubernetes\\.io/zone},{.metadata.deletionTimestamp} {end}";
            List<String> names = new ArrayList<>();
            for (String line : cluster.get("pods", fields)) {
                String[] pod = line.split(",", -1);
                if (pod.length == 3 && !pod[1].isEmpty() && pod[2].isEmpty()) {
                    names.add(pod[0]);
                    if (kubelet.pods().stream()
                            .noneMatch(started -> started.name().equals(pod[0]))) {
                        start(pod[0], pod[1]);
                    }
                }
            }
            return names;
        }

        private void start(String pod, String zone) {
            try {
                kubelet.start(pod, spec, zone);
            } catch (IOException e) {
                throw new AssertionError(e);
            }
            markReady(pod, Instant.now());
        }
    }

    /** There are no Services here, and no kubelet mounts its account. */
    private static V1PodSpec scalerOf(Manifests chart, ControlPlane cluster, String url) throws IOException {
        V1PodSpec pod = chart.deployed("metering-scaler").getSpec();
        V1Container scaler = pod.getContainers().getFirst();
        scaler.getArgs().replaceAll(argument -> argument.replace("https://metering.tidewater.svc:8000", url));
        scaler.addArgsItem("--api-server=" + cluster.url());
        scaler.addArgsItem("--account=" + cluster.mountAccount(pod.getServiceAccountName()));
        return pod;
    }

    /** The schedule has asked for three workers since an hour ago. */
    private Path writeValues(GuardedKafka kafka, S3Server s3) throws IOException {
        LocalTime now = LocalTime.now(ZoneOffset.UTC).truncatedTo(ChronoUnit.MINUTES);
        return Files.writeString(directory.resolve("values.yaml"), """
                image: tidewater
                controllers: {replicas: 1}
                workers: {spares: 0}
                config:
                  job: metering
                  bootstrap: "%s"
                  store: "%s"
                  controller: {partitions: 4, replicas: 1, schedule: "%s=3,%s=1"}
                """.formatted(
                        kafka.jobAddress(), s3.location(), now.minusHours(1), now.plusHours(6)));
    }

    /** What a kubelet would write into the pod's config file: the annotation that its volume names. */
    static String configOf(V1PodTemplateSpec pod) {
        V1DownwardAPIVolumeFile file = pod.getSpec()
                .getVolumes()
                .getFirst()
                .getDownwardAPI()
                .getItems()
                .getFirst();
        assertThat(file.getPath()).isEqualTo("tidewater.yaml");
        String annotation = file.getFieldRef().getFieldPath().replaceFirst("metadata.annotations\\['(.*)']", "$1");
        return pod.getMetadata().getAnnotations().get(annotation);
    }

    private static V1PodSpec withAConfigMap(V1PodTemplateSpec pod) {
        mountConfigFrom("metering-config", pod);
        return pod.getSpec();
    }

    private static void mountConfigFrom(String configMap, V1PodTemplateSpec pod) {
        pod.getSpec()
                .getVolumes()
                .getFirst()
                .downwardAPI(null)
                .configMap(new V1ConfigMapVolumeSource().name(configMap));
    }

    private Manifests render(String... options) throws IOException {
        return new Manifests(Manifests.parse(helm("template", options).succeeds()));
    }

    /** It sees neither the developer's clusters nor their settings for Helm. */
    private Run helm(String command, String... options) {
        return helm(helm, directory, command, options);
    }

    /** It uses no cluster, cache or settings but those in the directory. */
    static Run helm(Path helm, Path directory, String command, String... options) {
        String own = directory.resolve("helm").toString();
        Stream<Object> release = Stream.of(command, "metering", CHART, "--namespace=" + ControlPlane.NAMESPACE);
        return new Run(
                Map.of("KUBECONFIG", own + "/none", "KUBECACHEDIR", own, "XDG_CACHE_HOME", own, "XDG_CONFIG_HOME", own),
                helm,
                Stream.concat(release, Stream.of(options)).toArray());
    }
}
