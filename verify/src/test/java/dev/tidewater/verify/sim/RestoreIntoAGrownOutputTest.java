package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import java.util.ArrayList;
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
        operator.client().save("", _ -> {});
        pass(30);
        List<Result<Response.Saves>> saves = new ArrayList<>();
        operator.client().saves(new Request.DescribeSaves(), saves::add);
        pass(1);
        SavepointId savepoint = ((Result.Ok<Response.Saves>) saves.getFirst())
                .value().latest().stream().findFirst().orElseThrow().id();
        cluster.machines().forEach(Machine::losePower);
        pass(60);
        cluster.kafka().empty(Cluster.TOPICS.control());
        cluster.kafka().empty(Cluster.TOPICS.journal());
        cluster.store().names().removeIf(name -> !name.startsWith("savepoint."));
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
