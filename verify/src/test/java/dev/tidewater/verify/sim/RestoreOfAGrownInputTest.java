package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.JobSchema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A job starts from a savepoint of one that had followed its input from one partition to two. */
class RestoreOfAGrownInputTest extends StagedSavepoints {
    private final List<String> refusals = new ArrayList<>();

    @Test
    void aLossInTheAddedPartitionIsRefusedUntilItIsAccepted() throws IOException {
        startOneWorker();
        cluster.kafka().grow(INPUT, 2);
        String key = Stream.iterate("k", it -> it + "k")
                .filter(it -> scenario.partitionOf(it, 2) == 1)
                .findFirst()
                .orElseThrow();
        send(key, "count");
        pass(30);
        assertThat(counts()).isEqualTo(upTo(1));
        SavepointId id = save().id();
        endTheJob();
        send(key, "count");
        send(key, "count");
        pass(2);
        cluster.kafka().partitions(INPUT).get(1).trim(2);

        startFrom(id, false);
        assertThat(refusals.toString()).contains("in-1: offsets 1 to 1 were deleted unread", "--skip-lost-input");

        endTheJob();
        startFrom(id, true);
        assertThat(counts()).containsExactly(2L);
        assertThat(problems()).isEmpty();

        cluster.kafka().recreate(INPUT, 2);
        pass(60);
        assertThat(problems()).anyMatch(problem -> problem.contains("has 2 partitions as before"));
    }

    private void startFrom(SavepointId id, boolean skipLostInput) {
        JobSchema schema = JobSchema.of(cluster.job(), List.of());
        cluster.startFrom(new Origin(id, schema, "", false, false, skipLostInput, true, false, refusals::add));
        rescaleToOne();
        pass(30);
    }
}
