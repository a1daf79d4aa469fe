package dev.tidewater.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tidewater.bench.engine.Processes;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A control is of use only if it tells faults apart. The test freezes the broker, and then the scenario a worker. */
class RelayIT {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Duration FREEZE = Duration.ofSeconds(3);

    @Test
    @Timeout(300)
    void aFrozenBrokerShowsInTheRelayAndAFrozenWorkerDoesNot(@TempDir Path scratch) throws Exception {
        Path cluster = scratch.resolve("cluster");
        ProcessBuilder bench = new ProcessBuilder(
                        System.getProperty("tidewater.home") + "/tidewater", "bench", "failover", "--silent")
                .redirectErrorStream(true);
        bench.command().addAll(List.of("--meters=600", "--history=24", "--rate=1000", "--peak=2", "--partitions=4"));
        bench.command().addAll(List.of("--warm-up=2s", "--steady=15s", "--window=3s", "--tail=1s", "--bill=0"));
        bench.command().addAll(List.of("--patience=60s", "--worker-heap=256m", "--dir=" + cluster, "--out=" + scratch));
        bench.environment().put("TIDEWATER_NO_BUILD", "1");
        bench.environment().put("TIDEWATER_TOOL_OPTS", "-Xms256m -XX:SoftMaxHeapSize=256m");

        StringBuilder printed = new StringBuilder();
        Process process = bench.start();
        try (BufferedReader output = process.inputReader()) {
            for (String line = output.readLine(); line != null; line = output.readLine()) {
                printed.append(line).append('\n');
                if (line.contains("Measuring steady latency")) {
                    freezeBroker(cluster);
                }
            }
            assertThat(process.waitFor()).as("%s", printed).isZero();
        } finally {
            process.destroy();
            process.waitFor();
        }
        System.out.println(printed);

        JsonNode stretches =
                JSON.readTree(scratch.resolve("report.json").toFile()).get("relay");
        JsonNode frozenBroker = stretches.get(0);
        assertThat(frozenBroker.get("relay_worst_p99_ms").asDouble()).isGreaterThan(FREEZE.toMillis() * 0.9);
        JsonNode frozenWorker = stretches.get(1);
        assertThat(frozenWorker.get("relay_then_p99_ms").asDouble())
                .isPositive()
                .isLessThan(frozenWorker.get("worst_p99_ms").asDouble() / 2);
        assertThat(printed).containsPattern("events/s .* relay p99 +\\d+\\.\\d ms");
    }

    private static void freezeBroker(Path cluster) throws IOException, InterruptedException {
        long pid = JSON.readTree(cluster.resolve("cluster.json").toFile())
                .get("processes")
                .valueStream()
                .filter(process -> process.get("kind").asText().equals("broker"))
                .findFirst()
                .orElseThrow()
                .get("pid")
                .asLong();
        Processes.run(List.of(
                "sh", "-c", "kill -STOP %d && sleep %d; kill -CONT %d".formatted(pid, FREEZE.toSeconds(), pid)));
    }
}
