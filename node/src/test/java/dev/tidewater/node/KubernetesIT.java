package dev.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.adapters.transport.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Applies deploy/kubernetes to a real API server and controller manager. There is no node, so the pods stay pending. */
class KubernetesIT {
    private static final String NAMESPACE = "tidewater";

    private final Path etcd = find("etcd", "etcd");
    private final Path apiServer = find("kubernetes-server", "kube-apiserver");
    private final Path controllerManager = find("kubernetes-server", "kube-controller-manager");
    private final Path kubectl = find("kubernetes-client", "kubectl");

    private final String etcdUrl = "http://127.0.0.1:" + FreePorts.reserve();
    private final int port = FreePorts.reserve();
    private final String token = UUID.randomUUID().toString();

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void theManifestsAreAcceptedAndTheirPodsPassTheRestrictedPolicy() throws Exception {
        writeKubeconfig();
        try (Run _ = startEtcd();
                Run server = startApiServer()) {
            await().atMost(Run.PATIENCE)
                    .untilAsserted(
                            () -> assertThat(kubectl("get", "--raw=/readyz").exitCode())
                                    .as(server::output)
                                    .isZero());
            try (Run _ =
                    new Run(Map.of(), controllerManager, "--secure-port=0", "--leader-elect=false", kubeconfig())) {
                kubectl("create", "namespace", NAMESPACE).succeeds();
                String policy = "pod-security.kubernetes.io/";
                kubectl("label", "namespace", NAMESPACE, policy + "enforce=restricted", policy + "warn=restricted")
                        .succeeds();

                kubectl("apply", "--validate=strict", "--warnings-as-errors", "-k", Manifests.DIRECTORY)
                        .succeeds();
                kubectl("scale", "deployment", "metering-worker", "--replicas=5")
                        .succeeds();

                await().atMost(Run.PATIENCE).untilAsserted(() -> {
                    assertThat(get("pods", "{.items[*].spec.serviceAccountName}"))
                            .isEqualTo(Collections.nCopies(7, "metering"));
                    assertThat(get("pdb", "{.items[*].status.expectedPods}"))
                            .as("the pods that each disruption budget selects")
                            .containsExactlyInAnyOrder("2", "5");
                });
            }
        }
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
    private String kubeconfig() {
        return "--kubeconfig=" + directory.resolve("kubeconfig");
    }

    private List<String> get(String kind, String path) {
        return List.of(
                kubectl("get", kind, "--output=jsonpath=" + path).succeeds().split(" "));
    }

    private Run kubectl(Object... arguments) {
        return new Run(
                Map.of("KUBECACHEDIR", directory.resolve("cache").toString()),
                kubectl,
                Stream.concat(Stream.of(arguments), Stream.of(kubeconfig())).toArray());
    }

    private static Path find(String condaPackage, String name) {
        return Programs.findOrSkipWith("'micromamba install -c conda-forge " + condaPackage + "' brings it", name);
    }
}
