package dev.tidewater.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A tiny {@code everyday}, through the launcher. It judges answers and not times, which depend on the machine. */
class EverydayIT {
    @Test
    void growsAndShrinksWithEveryAnswerRightAndLeavesNothingBehind(@TempDir Path scratch) throws Exception {
        Path cluster = scratch.resolve("cluster");
        ProcessBuilder bench =
                new ProcessBuilder(System.getProperty("tidewater.home") + "/tidewater", "bench", "everyday");
        bench.command().addAll(List.of("--meters=600", "--rate=1000", "--workers=2", "--peak=3", "--partitions=4"));
        bench.command().addAll(List.of("--warm-up=1s", "--steady=2s", "--window=3s", "--tail=1s", "--control=1s"));
        bench.command()
                .addAll(List.of(
                        "--bill-all", "--patience=60s", "--worker-heap=768m", "--dir=" + cluster, "--out=" + scratch));
        // This is also the test of a local cluster that has secrets.
        bench.command().add("--secure");
        bench.environment().put("TIDEWATER_TOOL_OPTS", "-Xms256m -XX:SoftMaxHeapSize=256m");

        BenchProcess process = BenchProcess.run(bench, scratch);

        String printed = process.printed();
        assertThat(process.exitCode()).as(printed).isZero();
        assertThat(printed.substring(Math.max(0, printed.length() - 1500)))
                .contains("grow 2 → 3", "shrink 3 → 2", "added p99: ", "steady p99: ", "longest latency: ")
                .containsPattern("answers: all \\d+ right\n$");
        JsonNode recording = new ObjectMapper()
                .readTree(scratch.resolve("report.json").toFile())
                .get("recording");
        assertThat(recording.at("/answers/reads").asLong()).isPositive();
        assertThat(recording.at("/answers/bad_records").asLong()).isPositive();
        assertThat(recording.at("/stretches/2/counters/moved bytes").asLong()).isPositive();
        assertThat(printed).contains("of a plain relay").doesNotContain("the relay failed", "never came back");
        assertThat(cluster).doesNotExist();
    }
}
