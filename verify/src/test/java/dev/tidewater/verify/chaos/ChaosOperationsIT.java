package dev.tidewater.verify.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A few of the quick operations on each supported version of Kafka. All of them take ten minutes for each job. */
class ChaosOperationsIT {
    @Test
    void outputsSurvivePurgesLimitsAndReassignmentsOnKafka39(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
        String operations = "--operation=purged-output,small-batches,huge-record,reassignment,trimmed-input";
        assertThat(ChaosIT.run(directory, "--kafka=3.9", "--duration=10s", operations))
                .contains("purged-output=", "huge-record=");
    }

    @Test
    void aChangedInputBlocksTheJobUntilTheOperatorActsOnKafka44(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        String operations = "--operation=recreated-input,doubled-partitions";
        assertThat(ChaosIT.run(directory, "--kafka=4.4", "--duration=5s", operations))
                .contains("recreated-input alone=1", "doubled-partitions alone=1", "P15 operations");
    }
}
