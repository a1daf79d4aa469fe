package dev.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The quick tests' sample of {@link LocalClusterIT}. It starts few JVMs, since that is what takes the time on two cores. */
class SmallClusterIT {
    @Test
    void everyAnswerIsRightThroughARescaleAndALostWorker(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
        try (TestCluster cluster = new TestCluster(directory)) {
            cluster.upCold(
                            "--job=metering",
                            "--workers=1",
                            "--spares=1",
                            "--partitions=" + Vectors.PARTITIONS,
                            "--worker-heap=256m")
                    .succeeds();
            Vectors vectors = new Vectors(new StockKafka(cluster.status().bootstrap()));
            vectors.send(vectors.left() / 3);
            vectors.verifyTopics();

            cluster.run("rescale", 2, "--wait").succeeds();
            assertThat(cluster.status().activeWorkers()).isEqualTo(2);
            vectors.send(vectors.left() / 2);

            cluster.kill("w1");
            cluster.wipe("workers/w1");
            vectors.send(vectors.left());

            cluster.awaitStatus(status -> status.running() && status.workers().size() == 1);
            vectors.verifyTopics();
            vectors.verifyReads(cluster.status().http());
        }
    }
}
