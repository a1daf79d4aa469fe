package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.engine.controller.graph.Orders;
import dev.tidewater.engine.controller.starts.InputStarts;
import dev.tidewater.verify.sim.cluster.Cluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A job that looks its events up in a broadcast table exists for a while before it has a worker. */
class FirstLookupsTest extends StagedRows {
    FirstLookupsTest() {
        super(lookingUp());
    }

    @Test
    void anEventThatIsSentAfterTheJobsCreationSeesTheRowOfItsTime() {
        cluster.controllers().forEach(cluster::boot);
        pass(15);
        setRow("ann", 1);
        lookUp("ann");
        setRow("ann", 2);
        startOneWorker();

        assertThat(counts()).hasSize(1);
        assertHealthyWith(1L);
    }

    @Test
    void soItDoesInAJobThatIsCreatedWithAGraphVersion() {
        Orders orders = new Orders("v3", 3, List.of(), InputStarts.NONE);
        cluster.deployEach(_ -> new Cluster.Build(lookingUp(), "v3", _ -> {}, orders), (_, _) -> {});

        anEventThatIsSentAfterTheJobsCreationSeesTheRowOfItsTime();
    }

    private static Job lookingUp() {
        Pipeline pipeline = new Pipeline();
        pipeline.from(Job.reading(INPUT, Codecs.STRING, Codecs.STRING))
                .join(
                        new BroadcastTable<>(ROWS, Codecs.STRING, Codecs.STRING),
                        _ -> "ann",
                        (_, row) -> row.map(Long::parseLong).orElse(0L))
                .to(COUNTS);
        return pipeline.job();
    }
}
