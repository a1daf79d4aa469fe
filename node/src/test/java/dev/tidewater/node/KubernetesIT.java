package dev.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Applies deploy/kubernetes to a real control plane. There is no node, so the pods stay pending. */
class KubernetesIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void theManifestsAreAcceptedAndTheirPodsPassTheRestrictedPolicy() throws Exception {
        try (ControlPlane cluster = new ControlPlane(directory)) {
            cluster.start();

            cluster.kubectl("apply", "--validate=strict", "--warnings-as-errors", "-k", Manifests.DIRECTORY)
                    .succeeds();
            cluster.kubectl("scale", "deployment", "metering-worker", "--replicas=5")
                    .succeeds();

            await().atMost(Run.PATIENCE).untilAsserted(() -> {
                assertThat(cluster.get("pods", "{.items[*].spec.serviceAccountName}"))
                        .isEqualTo(Collections.nCopies(7, "metering"));
                assertThat(cluster.get("pdb", "{.items[*].status.expectedPods}"))
                        .as("the pods that each disruption budget selects")
                        .containsExactlyInAnyOrder("2", "5");
            });
        }
    }
}
