package dev.tidewater.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A tiny run of each scenario with a job other than metering. It judges answers and not times. */
class QueriesIT {
    private static final String SMALL_SITE = " --population=2000 --backfill=15s --cache=1MiB";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "nexmark-q3" + SMALL_SITE,
                "nexmark-q5 --size=2s --slide=1s" + SMALL_SITE,
                "nexmark-q8 --size=1s" + SMALL_SITE,
                "nexmark-q11 --gap=2s" + SMALL_SITE,
                "large-key --entries=10000"
            })
    void growsAndShrinksWithEveryAnswerRight(String scenario, @TempDir Path scratch) throws Exception {
        ProcessBuilder bench = new ProcessBuilder(System.getProperty("tidewater.home") + "/tidewater", "bench");
        bench.command().addAll(List.of(scenario.split(" ", -1)));
        bench.command().addAll(List.of("--rate=1000", "--workers=1", "--peak=2", "--partitions=2"));
        bench.command().addAll(List.of("--warm-up=1s", "--steady=1s", "--window=2s", "--tail=0s", "--control=0s"));
        bench.command().addAll(List.of("--patience=60s", "--worker-heap=256m", "--out=" + scratch));
        bench.environment().put("TIDEWATER_TOOL_OPTS", "-Xms256m -XX:SoftMaxHeapSize=256m");

        BenchProcess process = BenchProcess.run(bench, scratch);

        String printed = process.printed();
        assertThat(process.exitCode()).as(printed).isZero();
        assertThat(printed)
                .contains("grow 1 → 2: ", "shrink 2 → 1: ", "added p99: ", "state a worker")
                .containsPattern("answers: all [1-9]\\d* right\n$");
    }
}
