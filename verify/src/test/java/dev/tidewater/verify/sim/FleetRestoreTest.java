package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.storage.savepoint.Catalog;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.verify.sim.cluster.Cluster;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a start from an import costs must not grow with the job's output partitions, or with its workers. */
class FleetRestoreTest extends StagedCounts {
    @BeforeEach
    void leaveASavepointThatAccountsForNoOutput() throws IOException {
        startAndCountTwo();
        SavepointId id = saveAndLoseTheJob();
        Catalog catalog = new Catalog(cluster.store().connect("operator"));
        Savepoint saved = catalog.find(id).flatMap(Catalog.Entry::manifest).orElseThrow();
        cluster.store().names().remove(id.instance() + ".manifest");
        catalog.publish(new Savepoint(
                id, saved.job(), "", 0, saved.inputs(), saved.writers(), saved.parts(), Optional.empty()));
        cluster.kafka().recreate(COUNTS.topic(), 1);
        cluster.startFrom(new Origin(id, JobSchema.of(cluster.job(), List.of()), false, Assertions::fail));
    }

    @Test
    void allOutputPartitionsAreFoundEmptyTogether() {
        cluster.kafka().recreate(COUNTS.topic(), 4_000);
        cluster.controllers().forEach(cluster::boot);
        long begun = world.timeline().now();

        world.timeline()
                .runUntil(
                        () -> cluster.store().names().stream().anyMatch(name -> name.endsWith(".claim")), 60 * SECONDS);

        assertThat(world.timeline().now() - begun).isLessThan(SECONDS);
    }

    @Test
    void onlyAFewWorkersOfOneBuildTryItOnTheState() {
        Set<Long> tried = new HashSet<>();
        Set<Long> admitted = new HashSet<>();
        cluster.overhearControllers((_, message) -> {
            switch (message) {
                case Message.Trial trial when !trial.samples().isEmpty() -> tried.add(trial.nonce());
                case Message.Assignment assignment ->
                    admitted.add(assignment.admission().nonce());
                default -> {}
            }
        });
        cluster.deploy(
                () -> new Cluster.Build(cluster.job(), "next", Assertions::fail), (_, why) -> Assertions.fail(why));
        cluster.controllers().forEach(cluster::boot);
        pass(5);

        cluster.ensureWorkers(40);
        cluster.workers().forEach(cluster::boot);
        pass(10);

        assertThat(admitted).hasSize(40);
        assertThat(tried).hasSizeBetween(1, 20);
    }
}
