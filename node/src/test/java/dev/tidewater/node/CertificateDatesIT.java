package dev.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.node.security.DevelopmentSecrets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateDatesIT {
    @TempDir
    Path directory;

    @Test
    void aNodeWithinItsCertificatesDatesWaitsForKafka() {
        assertThat(firstWordsWith(Instant.now().plusSeconds(3600))).contains("Waiting");
    }

    /** A node cannot tell this from a clock that is ahead. */
    @Test
    void aNodePastItsCertificatesDatesWaitsToo() {
        String output = firstWordsWith(Instant.now().minusSeconds(60));

        assertThat(output).contains("Waiting");
    }

    private String firstWordsWith(Instant expiry) {
        Path secrets = DevelopmentSecrets.write(directory.resolve("secrets"), "dev", List.of(), expiry)
                .directory();
        try (Run worker = new Run(
                Map.of("TIDEWATER_WORKER_OPTS", "-Xmx256m"),
                Run.HOME.resolve("tidewater"),
                "worker",
                "--job=metering",
                "--id=w1",
                "--dir=" + directory.resolve("w1"),
                "--warm-up=0",
                "--bootstrap=127.0.0.1:1",
                "--controllers=127.0.0.1:1",
                "--store=" + directory.resolve("store"),
                "--listen=127.0.0.1:0",
                "--http=127.0.0.1:0",
                "--secrets=" + secrets)) {
            await().atMost(Run.PATIENCE)
                    .until(() -> worker.output().contains("Waiting")
                            || ProcessHandle.of(worker.pid()).isEmpty());
            return worker.output();
        }
    }
}
