package dev.tidewater.verify.sim;

import dev.tidewater.api.Job;
import dev.tidewater.engine.storage.savepoint.Catalog;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import java.io.IOException;
import java.util.List;

/** Takes savepoints of the counting job, for a second job to start from. */
abstract class StagedSavepoints extends StagedCounts {
    final Catalog catalog = new Catalog(cluster.store().connect("operator"));

    StagedSavepoints() {}

    StagedSavepoints(Job job) {
        super(job);
    }

    Savepoint save() throws IOException {
        operator.client().save("", _ -> {});
        pass(20);
        return catalog.list().getFirst().manifest().orElseThrow();
    }

    Savepoint saveWithoutTopicIds() throws IOException {
        Savepoint taken = save();
        List<Savepoint.Input> unknown = taken.inputs().stream()
                .map(input -> new Savepoint.Input(input.stage(), input.topic(), input.isInternal(), input.partitions()))
                .toList();
        Savepoint old = new Savepoint(
                taken.id(), taken.job(), taken.label(), taken.takenMillis(), unknown, taken.writers(), taken.parts());
        catalog.publish(old);
        return old;
    }

    void endTheJob() {
        cluster.machines().forEach(Machine::losePower);
        pass(20);
        List.of(Cluster.TOPICS.control(), Cluster.TOPICS.journal(), COUNTS.topic(), REJECTS)
                .forEach(cluster.kafka()::empty);
        cluster.store().names().removeIf(name -> !name.startsWith("savepoint."));
    }
}
