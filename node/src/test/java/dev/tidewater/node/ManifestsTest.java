package dev.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.node.setup.Endpoint;
import dev.tidewater.node.setup.Overrides;
import io.kubernetes.client.openapi.models.V1ContainerPort;
import io.kubernetes.client.openapi.models.V1NetworkPolicy;
import io.kubernetes.client.openapi.models.V1PodDisruptionBudget;
import io.kubernetes.client.openapi.models.V1PodTemplateSpec;
import io.kubernetes.client.openapi.models.V1Service;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** That the manifests agree with each other and with the config file, which no schema can tell. */
class ManifestsTest {
    private static Manifests manifests;
    private static Map<?, ?> config;

    @BeforeAll
    static void read() throws IOException {
        manifests = Manifests.read();
        config = Manifests.yaml("tidewater.yaml");
    }

    @Test
    void aMisspeltFieldWouldBeNoticed() throws IOException {
        String text = Files.readString(Manifests.DIRECTORY.resolve("workers.yaml"));

        assertThatThrownBy(() -> Manifests.parse(text.replace("failureThreshold", "failureTreshold")))
                .hasMessageContaining("failureTreshold");
    }

    @Test
    void aWorkerIsNotKilledBeforeItHasHadItsTimeToDrain() {
        Duration drain = Duration.parse("PT" + ((Map<?, ?>) config.get("worker")).get("drain-timeout"));

        assertThat(manifests.worker().getSpec().getTerminationGracePeriodSeconds())
                .isGreaterThan(drain.toSeconds() + 5);
    }

    @Test
    void aWorkerPlansForLessDiskThanItsPodAsksFor() {
        var pod = manifests.worker().getSpec();
        var request =
                pod.getContainers().getFirst().getResources().getRequests().get("ephemeral-storage");

        assertThat(Overrides.bytes((String) ((Map<?, ?>) config.get("worker")).get("disk-bytes")))
                .hasValue(request.getNumber().longValueExact() * 9 / 10);
        assertThat(pod.getVolumes().getLast().getEmptyDir().getSizeLimit()).isEqualTo(request);
    }

    @Test
    void everyControllerInTheConfigHasAPodAndAService() {
        List<String> names = manifests.controllerNames();

        assertThat(config.get("controllers"))
                .isEqualTo(
                        names.stream().map(name -> name + ":" + port("listen")).toList());
        for (String name : names) {
            assertThat(manifests.all(V1Service.class)).anySatisfy(service -> {
                assertThat(service.getMetadata().getName()).isEqualTo(name);
                assertThat(service.getSpec().getSelector()).containsEntry("statefulset.kubernetes.io/pod-name", name);
                assertThat(service.getSpec().getPorts().getFirst().getPort()).isEqualTo(port("listen"));
            });
        }
    }

    @Test
    void everyPodHasOneBudgetAndThePolicyOpensThePortsThatItUses() {
        var policy = manifests.all(V1NetworkPolicy.class).getFirst().getSpec();
        for (V1PodTemplateSpec pod : List.of(manifests.worker(), manifests.controller())) {
            Map<String, String> labels = pod.getMetadata().getLabels();
            assertThat(manifests.all(V1PodDisruptionBudget.class))
                    .filteredOn(budget ->
                            budget.getSpec().getSelector().getMatchLabels().equals(labels))
                    .hasSize(1);
            assertThat(labels).containsAllEntriesOf(policy.getPodSelector().getMatchLabels());
            assertThat(pod.getSpec().getContainers().getFirst().getPorts())
                    .map(V1ContainerPort::getContainerPort)
                    .containsExactly(port("listen"), port("http"));
        }
        assertThat(policy.getIngress().stream().flatMap(rule -> rule.getPorts().stream()))
                .map(open -> open.getPort().getIntValue())
                .containsExactly(port("listen"), port("http"));
        assertThat(policy.getEgress().stream().flatMap(rule -> rule.getPorts().stream()))
                .map(open -> open.getPort().getIntValue())
                .contains(port("listen"), port("bootstrap"));
    }

    private static int port(String key) {
        return Endpoint.parse((String) config.get(key)).port();
    }
}
