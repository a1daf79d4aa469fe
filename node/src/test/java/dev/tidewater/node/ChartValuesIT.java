package dev.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.kubernetes.client.openapi.models.V1NetworkPolicy;
import io.kubernetes.client.openapi.models.V1PodTemplateSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What Helm makes of a user's values, and of a change to them. */
class ChartValuesIT {
    private static final String STORE = "s3://state/job?region=us-east-1";

    private final Path helm = ControlPlane.find("kubernetes-helm", "helm");

    @TempDir
    Path directory;

    @Test
    void aQuotedParameterReachesThePodsAsItWasWritten() throws IOException {
        assertKeptOrRefused(template("param: {tariff: '1.10'}", STORE), "1.10");
    }

    @Test
    void soDoesOneWithoutQuotesUnlessItIsRefused() throws IOException {
        assertKeptOrRefused(template("param: {tariff: 1.10}", STORE), "1.10");
        assertKeptOrRefused(template("worker: {param: {tariff: NO}}", STORE), "NO");
    }

    @Test
    void theSameScheduleReplacesNoWorker() throws IOException {
        assertThat(workersWithAPeakAt("17:00")).isEqualTo(workersWithAPeakAt("17:00"));
    }

    @Test
    void norDoesAnother() throws IOException {
        assertThat(workersWithAPeakAt("17:00")).isEqualTo(workersWithAPeakAt("18:00"));
    }

    @Test
    void norDoesOneOutsideTheControllersSection() throws IOException {
        assertThat(render("schedule: '17:00=32'", STORE).worker())
                .isEqualTo(render("schedule: '18:00=32'\n  savepoint-every: 1h", STORE)
                        .worker());
    }

    /** A pod's template is all that Kubernetes keeps of an earlier release. */
    @Test
    void theOldPodsOfAnUpgradeKeepTheirConfig() throws IOException {
        Manifests old = render("param: {length: 30m}", STORE);

        assertThat(List.of(old.worker(), old.controller())).allSatisfy(pod -> {
            assertThat(ChartIT.configOf(pod)).contains("length: 30m");
            assertThat(pod.getSpec().getVolumes()).allMatch(volume -> volume.getConfigMap() == null);
        });
    }

    @Test
    void theNetworkPolicyOpensPort80ForAStoreThatNamesIt() throws IOException {
        assertThat(portsOpenedFor("http://minio.storage.svc:80")).contains(80);
    }

    @Test
    void andForOneThatImpliesIt() throws IOException {
        assertThat(portsOpenedFor("http://minio.storage.svc")).contains(80);
    }

    private static void assertKeptOrRefused(Run run, String value) {
        if (run.exitCode() == 0) {
            assertThat(run.output()).containsPattern("tariff: \\W*" + Pattern.quote(value));
        } else {
            assertThat(run.output()).contains("tariff");
        }
    }

    private V1PodTemplateSpec workersWithAPeakAt(String time) throws IOException {
        return render("controller: {schedule: '%s=32,23:00=20'}".formatted(time), STORE)
                .worker();
    }

    /** To any address, and not only to the job's own pods or to one block. */
    private List<Integer> portsOpenedFor(String endpoint) throws IOException {
        return render("", "s3://state/job?endpoint=" + endpoint)
                .all(V1NetworkPolicy.class)
                .getFirst()
                .getSpec()
                .getEgress()
                .stream()
                .filter(rule -> rule.getTo() == null || rule.getTo().isEmpty())
                .flatMap(rule -> rule.getPorts().stream())
                .map(open -> open.getPort().getIntValue())
                .toList();
    }

    private Manifests render(String config, String store) throws IOException {
        return new Manifests(Manifests.parse(template(config, store).succeeds()));
    }

    private Run template(String config, String store) throws IOException {
        Path values = Files.writeString(directory.resolve("values.yaml"), """
                image: tidewater
                config:
                  job: metering
                  bootstrap: kafka:9093
                  store: "%s"
                  %s
                """.formatted(store, config));
        return ChartIT.helm(helm, directory, "template", "--values=" + values);
    }
}
