package dev.tidewater.peers.engines;

import org.junit.jupiter.params.provider.CsvSource;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each peer, tiny, through the launcher. It judges answers and not times, which depend on the machine. */
class PeersIT {
    @ParameterizedTest
    @CsvSource({"flink,false", "flink-forst,false", "streams,false", "flink,true", "streams,true"})
    void growsShrinksAndSurvivesAKillWithEveryAnswerRight(String engine, boolean accounts, @TempDir Path scratch) throws Exception {
        Path output = scratch.resolve("output.txt");
        ProcessBuilder bench = new ProcessBuilder(
                        System.getProperty("tidewater.home") + "/tidewater", "bench", "grow-shrink-kill")
                .redirectErrorStream(true)
                .redirectOutput(output.toFile());
        bench.command().addAll(List.of("--engine=" + engine, "--accounts=" + accounts, "--bill-all", "--out=" + scratch));
        bench.command().addAll(List.of("--meters=300", "--rate=500", "--workers=2", "--peak=3", "--partitions=6"));
        bench.command().addAll(List.of("--warm-up=1s", "--steady=2s", "--window=3s", "--tail=1s", "--control=0s"));
        bench.environment().put("TIDEWATER_TOOL_OPTS", "-Xms256m -XX:SoftMaxHeapSize=256m");

        Process process = bench.start();
        try {
            assertThat(process.waitFor(10, TimeUnit.MINUTES)).isTrue();
        } finally {
            process.destroy();
            process.waitFor();
        }

        String printed = Files.readString(output);
        assertThat(process.exitValue()).as(printed).isZero();
        assertThat(printed).contains("longest wait after the failure: ").containsPattern("answers: all \\d+ right\n$");
    }
}
