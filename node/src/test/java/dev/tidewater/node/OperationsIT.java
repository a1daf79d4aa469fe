package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.jr.ob.JSON;
import dev.tidewater.engine.protocol.PastPlan;
import dev.tidewater.node.document.Capacity;
import dev.tidewater.node.document.Json;
import dev.tidewater.node.document.Outcome;
import dev.tidewater.node.document.Preview;
import dev.tidewater.node.document.Status;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** A job that is resized as a scheduler would, by starting processes and sending them SIGTERM. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class OperationsIT {
    @TempDir
    static Path directory;

    private static TestCluster cluster;
    private static Path config;

    @BeforeAll
    static void up() throws IOException {
        cluster = new TestCluster(directory.resolve("cluster"));
        cluster.run(
                        "up",
                        "--job=metering",
                        "--workers=1",
                        "--partitions=4",
                        "--unflushed",
                        "--worker-heap=256m",
                        "--controller-option=--use-all-workers")
                .succeeds();
        Status status = cluster.status();
        config = Files.writeString(directory.resolve("grid.yaml"), """
                job: metering
                bootstrap: %s
                controllers: %s
                store: %s
                url: %s
                worker:
                  warm-up: 0
                """.formatted(
                status.bootstrap(), status.controller(), cluster.directory().resolve("store"), status.http()));
    }

    @AfterAll
    static void down() {
        cluster.close();
    }

    @Test
    @Order(1)
    void workersThatStartTogetherOrStopTogetherAreOneLiveRescale() throws Exception {
        new Load(new StockKafka(cluster.status().bootstrap())).during(() -> {
            try (Run second = worker("extra-1");
                    Run third = worker("extra-2")) {
                long grown = awaitRestOn(3).plan().number();

                second.terminate();
                third.terminate();

                assertThat(second.succeeds()).contains("Drained in");
                assertThat(third.succeeds()).contains("Drained in");
                Status status = awaitRestOn(1);
                assertThat(status.plan().number()).isEqualTo(grown + 1);
                assertThat(status.plan().reason()).isEqualTo("2 workers are stopping");
                assertThat(status.history()).extracting(PastPlan::reason).doesNotContain("failover");
                assertThat(status.workers().getFirst().counters().movedBytes()).isPositive();
                assertThat(status.workers().getFirst().counters().twinReads()).isZero();
                assertThat(status.health().healthy()).isTrue();
            }
        });
    }

    @Test
    @Order(2)
    void aRequestForMoreWorkersThanHaveJoinedSaysSoAndIsPublished() throws IOException {
        long plan = cluster.status().plan().number();
        Preview preview =
                documentIn(operate("rescale", 2, "--dry-run", "--json").succeeds(), Preview.class);
        assertThat(preview.moves()).extracting(Preview.Move::to).contains("(new 1)");
        assertThat(cluster.status().plan().number()).isEqualTo(plan);

        String said = operate("rescale", 2, "--wait", "--json").succeeds();

        assertThat(said).contains("The job is 1 worker short of the size that is wanted");
        assertThat(documentIn(said, Outcome.class).missingWorkers()).isOne();
        assertThat(documentIn(get("/v1/capacity"), Capacity.class).wantedMachines())
                .isEqualTo(2);
        assertThat(get("/metrics")).containsPattern("job_wanted_machines 2");
        Run status = operate("status", "--check");
        assertThat(status.exitCode()).isEqualTo(3);
        assertThat(status.output()).contains("NOT healthy", "2 workers are wanted and 1 are at work");
    }

    @Test
    @Order(3)
    @SuppressWarnings("unchecked")
    void theDescriptionOfTheApiAndTheTableOfRoutesAgree() throws IOException {
        String text = get("/v1/openapi.json");
        Map<String, Object> document = JSON.std.mapFrom(text);
        var paths = (Map<String, Map<String, Map<String, Object>>>) document.get("paths");
        var components = (Map<String, Map<String, Object>>) document.get("components");

        paths.forEach((path, operations) -> operations.forEach((method, operation) -> {
            assertThat(operation).as("%s %s is in openapi.yaml", method, path).containsKeys("summary", "operationId");
            assertThat(operation).as("%s %s is served", method, path).containsKey("security");
        }));
        assertThat(paths.get("/v1/rescale").get("post").get("security"))
                .isEqualTo(List.of(Map.of("operateToken", List.of())));
        assertThat(Pattern.compile("#/components/(\\w+)/(\\w+)")
                        .matcher(text)
                        .results()
                        .map(link -> List.of(link.group(1), link.group(2))))
                .isNotEmpty()
                .allSatisfy(link -> assertThat(components.get(link.getFirst())).containsKey(link.getLast()));
    }

    @Test
    @Order(4)
    void theLastWorkerHasNowhereToGoAndDoesNotWaitForItsDeadline() throws IOException {
        ProcessHandle last =
                ProcessHandle.of(cluster.status().workers().getFirst().pid()).orElseThrow();

        last.destroy();

        cluster.awaitStatus(
                status -> status.workers().isEmpty() && last.info().command().isEmpty());
        assertThat(cluster.directory().resolve("logs/w1.log")).content().contains("no worker is left");
    }

    private static Run worker(String id) {
        return operate("worker", "--id", id, "--dir", directory.resolve(id));
    }

    private static Run operate(Object... arguments) {
        Object[] all = Arrays.copyOf(arguments, arguments.length + 1);
        all[arguments.length] = "--config=" + config;
        return Run.tidewater(all);
    }

    private static Status awaitRestOn(int workers) {
        return cluster.awaitStatus(
                status -> status.workers().size() == workers && status.plan().finished());
    }

    private static String get(String path) throws IOException {
        try (InputStream in = URI.create(cluster.status().http() + path).toURL().openStream()) {
            return new String(in.readAllBytes(), UTF_8);
        }
    }

    /** A run's remarks come before its document. */
    private static <T extends Record> T documentIn(String output, Class<T> type) {
        return Json.read(output.substring(output.indexOf('{')).getBytes(UTF_8), type);
    }
}
