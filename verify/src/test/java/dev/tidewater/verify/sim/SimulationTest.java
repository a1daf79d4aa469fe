package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.verify.Main;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class SimulationTest {
    private static final int CORES = Runtime.getRuntime().availableProcessors();

    @BeforeAll
    static void silenceTheEngine() {
        Trace.silence();
    }

    @Test
    void twoThousandSeedsKeepEveryPromiseAndReachEveryRarePath() {
        Campaign campaign = Campaign.run(1, 2_000, CORES, _ -> {});

        assertThat(campaign.failures())
                .extracting(failed -> "seed " + failed.seed() + ": " + failed.failure())
                .isEmpty();
        assertThat(campaign.coverage().missed()).isEmpty();
    }

    @Test
    void aSeedReplaysExactlyAndNoOtherRunsLikeIt() {
        long fingerprint = new Simulation(7).run().fingerprint();

        assertThat(new Simulation(7).run().fingerprint()).isEqualTo(fingerprint);
        assertThat(new Simulation(8).run().fingerprint()).isNotEqualTo(fingerprint);
    }

    /** Identity hashes and the order of {@code Set.of} differ between JVMs, so a leak of either shows only here. */
    @Test
    void seedsReplayExactlyInAnotherJvm() throws Exception {
        long fingerprint = Campaign.run(1, 50, CORES, _ -> {}).fingerprint();

        assertThat(simulateInNewJvm("--seeds=50", "--threads=1")).contains("fingerprint %016x".formatted(fingerprint));
    }

    @Test
    void tracingASeedDoesNotChangeIt() throws Exception {
        long fingerprint = new Simulation(3).run().fingerprint();

        assertThat(simulateInNewJvm("--seed=3", "--trace"))
                .containsPattern("\\d\\.\\d{6} c\\d +INFO ")
                .contains("fingerprint %016x".formatted(fingerprint));
    }

    private static String simulateInNewJvm(String option, String otherOption) throws Exception {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        String classpath = System.getProperty("java.class.path");
        Process process = new ProcessBuilder(
                        java, "-cp", classpath, Main.class.getName(), "simulate", option, otherOption)
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }
}
