package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.JobSchema;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An output gains partitions between a savepoint and the job that starts from it. */
class RestoreIntoAGrownOutputTest extends StagedCounts {
    @Test
    void theNewJobWaitsUntilThePartitionsAreAdopted() {
        restoreAfter(() -> cluster.kafka().grow(COUNTS.topic(), 4));

        assertThat(results()).isEqualTo(2);
        assertThat(problems()).anyMatch(problem -> problem.contains("--adopt-partitions"));

        assertThat(order(new Remedy.AdoptPartitions(COUNTS.topic())).kind()).isEqualTo(RemedyAnswer.Kind.APPLIED);
        pass(30);
        assertThat(results()).isEqualTo(3);
        assertThat(problems()).isEmpty();
    }

    @Test
    void anEmptyOutputMayHaveAnyNumber() {
        restoreAfter(() -> cluster.kafka().recreate(COUNTS.topic(), 4));

        assertThat(results()).isOne();
        assertThat(problems()).isEmpty();
    }

    private long results() {
        return cluster.kafka().partitions(COUNTS.topic()).stream()
                .mapToLong(partition -> partition.extent().end())
                .sum();
    }

    private void restoreAfter(Runnable change) {
        startAndCountTwo();
        SavepointId savepoint = saveAndLoseTheJob();
        change.run();
        count(1);

        cluster.startFrom(new Origin(savepoint, JobSchema.of(cluster.job(), List.of()), false, why -> {
                    throw new AssertionError(why);
                })
                .allowingRepeats());
        cluster.machines().forEach(cluster::boot);
        pass(15);
        rescaleToOne();
    }
}
