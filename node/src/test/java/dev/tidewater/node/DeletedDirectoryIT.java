package dev.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.engine.protocol.PastPlan;
import dev.tidewater.node.document.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Somebody deletes the directories of workers that are running. */
class DeletedDirectoryIT {
    @Test
    void aSpareTakesItsRangesAndAnOwnerGivesThemUp(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
        try (TestCluster cluster = new TestCluster(directory)) {
            cluster.upCold(
                            "--job=metering",
                            "--workers=1",
                            "--spares=1",
                            "--partitions=4",
                            "--worker-heap=256m",
                            "--set=snapshot-age=2s")
                    .succeeds();
            Load load = new Load(new StockKafka(cluster.status().bootstrap()));
            Status before = cluster.awaitStatus(status -> !status.spares().isEmpty());
            String owner = before.workers().getFirst().id();
            String spare = before.spares().getFirst().id();

            load.during(() -> {
                awaitRunsOf(directory, owner);
                vanish(cluster, spare);
                cluster.run("rescale", 2, "--wait", "--timeout=1m").succeeds();
                awaitRunsOf(directory, spare);

                vanish(cluster, owner);
                awaitRunsOf(directory, owner);
                cluster.run("repartition", "drain", owner, "--wait", "--timeout=1m")
                        .succeeds();
            });

            Status status = cluster.awaitStatus(it -> it.health().healthy());
            assertThat(status.history()).extracting(PastPlan::reason).doesNotContain("failover");
        }
    }

    /** A busy worker writes faster than its files could be deleted one by one, so they are first moved away. */
    private static void vanish(TestCluster cluster, String id) throws IOException {
        Files.move(
                cluster.directory().resolve("workers/" + id),
                cluster.directory().resolve("deleted"));
        cluster.wipe("deleted");
    }

    private static void awaitRunsOf(Path directory, String id) {
        await().atMost(Run.PATIENCE).ignoreException(NoSuchFileException.class).until(() -> {
            try (Stream<Path> runs = Files.list(directory.resolve("workers/" + id + "/runs"))) {
                return runs.findAny().isPresent();
            }
        });
    }
}
