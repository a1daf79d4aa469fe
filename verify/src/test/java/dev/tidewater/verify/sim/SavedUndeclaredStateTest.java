package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.storage.savepoint.Catalog;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SavedUndeclaredStateTest extends StagedCounts {
    SavedUndeclaredStateTest() {
        super(countingIn(Codecs.LONG));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aJobFromASavepointIsHeldToTheLayoutOfItsUndeclaredState(int partitions) throws IOException {
        startAndCountTwo();
        operator.client().save("", _ -> {});
        pass(20);
        SavepointId id = new Catalog(cluster.store().connect("operator"))
                .list()
                .getFirst()
                .id();
        cluster.machines().forEach(Machine::losePower);
        pass(20);
        List.of(Cluster.TOPICS.control(), Cluster.TOPICS.journal()).forEach(cluster.kafka()::empty);
        cluster.store().names().removeIf(name -> !name.startsWith("savepoint."));
        cluster.kafka().grow(INPUT, partitions);

        Job other = countingIn(Codecs.KAFKA_LONG);
        cluster.deploy(() -> new Cluster.Build(other, "other", Assertions::fail), (_, why) -> Assertions.fail(why));
        cluster.startFrom(new Origin(id, JobSchema.of(other, List.of()), false, Assertions::fail).allowingRepeats());
        rescaleToOne();
        count(1);
        pass(10);

        assertThat(problems().toString()).contains("refuses this code the state 'count'");
        assertThat(counts()).isEqualTo(upTo(2));
    }

    private static Job countingIn(Codec<Long> codec) {
        ValueSpec<Long> spec = new ValueSpec<>("count", codec);
        return Job.reading(INPUT, Codecs.STRING, Codecs.STRING).writing(COUNTS).process((key, _, context) -> {
            long count = context.state(spec).orElse(0L) + 1;
            context.state(spec).set(count);
            context.emit(COUNTS, key, count);
        });
    }
}
