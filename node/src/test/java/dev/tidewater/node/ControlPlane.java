package dev.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.adapters.transport.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;

/** A real etcd, API server, controller manager and scheduler, with one namespace under the restricted pod policy. */
final class ControlPlane implements AutoCloseable {
    static final String NAMESPACE = "tidewater";

    private final Path etcd = find("etcd", "etcd");
    private final Path apiServer = find("kubernetes-server", "kube-apiserver");
    private final Path controllerManager = find("kubernetes-server", "kube-controller-manager");
    private final Path scheduler = find("kubernetes-server", "kube-scheduler");
    private final Path kubectl = find("kubernetes-client", "kubectl");

    private final String etcdUrl = "http://127.0.0.1:" + FreePorts.reserve();
    private final int port = FreePorts.reserve();
    private final String token = UUID.randomUUID().toString();
    private final List<Run> running = new ArrayList<>();
    private final Path directory;

    ControlPlane(Path directory) throws IOException {
        this.directory = Files.createDirectories(directory);
    }

    void start() throws IOException, GeneralSecurityException {
        writeKubeconfig();
        running.add(startEtcd());
        Run server = startApiServer();
        running.add(server);
        await().atMost(Run.PATIENCE)
                .untilAsserted(() -> assertThat(kubectl("get", "--raw=/readyz").exitCode())
                        .as(server::output)
                        .isZero());
        running.add(new Run(
                Map.of(),
                controllerManager,
                "--secure-port=0",
                "--leader-elect=false",
                "--controllers=*,-node-lifecycle-controller",
                kubeconfig()));
        running.add(new Run(Map.of(), scheduler, "--secure-port=0", "--leader-elect=false", kubeconfig()));
        kubectl("create", "namespace", NAMESPACE).succeeds();
        String policy = "pod-security.kubernetes.io/";
        kubectl("label", "namespace", NAMESPACE, policy + "enforce=restricted", policy + "warn=restricted")
                .succeeds();
    }

    private Run startEtcd() {
        String peerUrl = "http://127.0.0.1:" + FreePorts.reserve();
        return new Run(
                Map.of(),
                etcd,
                "--name=test",
                "--data-dir=" + directory.resolve("etcd"),
                "--listen-client-urls=" + etcdUrl,
                "--advertise-client-urls=" + etcdUrl,
                "--listen-peer-urls=" + peerUrl,
                "--initial-advertise-peer-urls=" + peerUrl,
                "--initial-cluster=test=" + peerUrl);
    }

    private Run startApiServer() throws IOException, GeneralSecurityException {
        byte[] secret = KeyPairGenerator.getInstance("RSA")
                .generateKeyPair()
                .getPrivate()
                .getEncoded();
        Path key = Files.writeString(
                directory.resolve("accounts.key"),
                "-----BEGIN PRIVATE KEY-----\n%s\n-----END PRIVATE KEY-----\n"
                        .formatted(Base64.getMimeEncoder().encodeToString(secret)));
        return new Run(
                Map.of(),
                apiServer,
                "--secure-port=" + port,
                "--bind-address=127.0.0.1",
                "--advertise-address=127.0.0.1",
                "--endpoint-reconciler-type=none",
                "--etcd-servers=" + etcdUrl,
                "--cert-dir=" + directory,
                "--token-auth-file="
                        + Files.writeString(directory.resolve("tokens"), token + ",admin,1,system:masters"),
                "--authorization-mode=RBAC",
                "--disable-admission-plugins=TaintNodesByCondition",
                // It copies a node's zone to its pods, and is off by default in this version.
                "--feature-gates=PodTopologyLabelsAdmission=true",
                "--service-cluster-ip-range=192.0.2.0/24",
                "--service-account-issuer=test",
                "--service-account-key-file=" + key,
                "--service-account-signing-key-file=" + key);
    }

    private void writeKubeconfig() throws IOException {
        Files.writeString(directory.resolve("kubeconfig"), """
                apiVersion: v1
                kind: Config
                current-context: test
                contexts: [{name: test, context: {cluster: test, user: admin, namespace: %s}}]
                clusters: [{name: test, cluster: {server: "https://127.0.0.1:%d", certificate-authority: apiserver.crt}}]
                users: [{name: admin, user: {token: "%s"}}]
                """.formatted(NAMESPACE, port, token));
    }

    /** Named in each command, so that none can reach a cluster of the developer's. */
    String kubeconfig() {
        return "--kubeconfig=" + directory.resolve("kubeconfig");
    }

    List<String> get(String kind, String path) {
        return List.of(
                kubectl("get", kind, "--output=jsonpath=" + path).succeeds().split(" "));
    }

    /** It only looks ready to the scheduler. No kubelet stands behind it. */
    void addNode(String name, String zone) throws IOException {
        Path file = Files.writeString(directory.resolve(name + ".yaml"), """
                apiVersion: v1
                kind: Node
                metadata: {name: %s, labels: {kubernetes.io/hostname: %s, topology.kubernetes.io/zone: %s}}
                status:
                  capacity: {cpu: "64", memory: 256Gi, ephemeral-storage: 1Ti, pods: "110"}
                  conditions: [{type: Ready, status: "True"}]
                """.formatted(name, name, zone));
        kubectl("create", "-f", file).succeeds();
    }

    /** The files that Kubernetes would mount for a service account. */
    Path mountAccount(String name) throws IOException {
        Path account = Files.createDirectories(directory.resolve(name));
        Files.writeString(
                account.resolve("token"), kubectl("create", "token", name).succeeds());
        Files.writeString(account.resolve("namespace"), NAMESPACE);
        Files.copy(directory.resolve("apiserver.crt"), account.resolve("ca.crt"));
        return account;
    }

    String url() {
        return "https://127.0.0.1:" + port;
    }

    @Override
    public void close() {
        running.reversed().forEach(Run::close);
    }

    Run kubectl(Object... arguments) {
        return new Run(
                Map.of("KUBECACHEDIR", directory.resolve("cache").toString()),
                kubectl,
                Stream.concat(Stream.of(arguments), Stream.of(kubeconfig())).toArray());
    }

    static Path find(String condaPackage, String name) {
        return Programs.findOrSkipWith("'micromamba install -c conda-forge " + condaPackage + "' brings it", name);
    }
}
