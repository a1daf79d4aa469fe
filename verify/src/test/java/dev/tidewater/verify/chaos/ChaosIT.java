package dev.tidewater.verify.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class ChaosIT {
    /** Sized for two cores. */
    private static final String SMALL = "--seed=1 --meters=500 --rate=200 --reads=50"
            + " --min-workers=1 --max-workers=3 --controllers=2 --partitions=3";

    @Test
    void everyPromiseHoldsThroughAShortStorm(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
        assertThat(run(directory, "--duration=50s")).containsPattern("\n([3-9]|[0-9]{2,}) faults made");
    }

    @Test
    void timersWindowsAndJoinsHoldThroughFaultsAnUpgradeAndASavepoint(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        assertThat(run(directory, "--job=shop", "--duration=12s"))
                .containsPattern("\n([3-9]|[0-9]{2,}) faults made")
                .contains("P9 time", "P10 savepoints", "P11 upgrades");
    }

    static String run(Path directory, String... options) throws Exception {
        Path output = directory.resolve("output");
        String launcher =
                Path.of(System.getProperty("tidewater.home"), "tidewater").toString();
        ProcessBuilder builder = new ProcessBuilder(launcher, "chaos", "--dir=" + directory.resolve("run"));
        builder.command().addAll(List.of(SMALL.split(" ")));
        builder.command().addAll(List.of(options));
        Process chaos = builder.redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            assertThat(chaos.waitFor(15, TimeUnit.MINUTES)).isTrue();
        } finally {
            chaos.destroy();
            System.out.print(Files.readString(output));
        }
        assertThat(Files.readString(output)).endsWith("PASSED\n").doesNotContain("not exercised");
        assertThat(chaos.exitValue()).isZero();
        return Files.readString(output);
    }
}
