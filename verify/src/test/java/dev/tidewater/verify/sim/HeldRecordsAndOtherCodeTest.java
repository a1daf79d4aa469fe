package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One of two inputs is offline, so a savepoint has records that wait for their turns. They have passed the saved code's sender, and nothing shows
 * whether other code has moved work between that and their stage.
 */
class HeldRecordsAndOtherCodeTest extends StagedPrices {
    private static final String OTHER = "other";

    private final List<String> refusals = new ArrayList<>();

    HeldRecordsAndOtherCodeTest() {
        super(job());
    }

    @Test
    void theSameCodeFinishesThem() {
        run("first");

        startFrom(saveWithHeldRecords(), "first");

        assertTheyAreFinished();
    }

    @Test
    void otherCodeIsRefused() {
        run("first");

        startFrom(saveWithHeldRecords(), "second");

        assertThat(refusals).isNotEmpty().allMatch(why -> why.endsWith("--same-fields met:held"));
        assertThat(laterResults()).isEmpty();
    }

    @Test
    void unlessAnOperatorVouchesForIt() {
        run("first");

        startFrom(saveWithHeldRecords(), "second", "met:held");

        assertTheyAreFinished();
    }

    @Test
    void orNoneAreHeld() {
        run("first");

        startFrom(saveAndLoseTheJob(), "second");

        assertThat(refusals).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"first", "second"})
    void afterAnUpgradeWasUndoneTheCodeThatRanLastIsTheSame(String build) {
        List.of("first", "second", "first").forEach(this::run);

        startFrom(saveWithHeldRecords(), build);

        assertThat(refusals.isEmpty()).isEqualTo(build.equals("first"));
    }

    private void assertTheyAreFinished() {
        assertThat(refusals).isEmpty();
        assertThat(laterResults()).containsExactly(2L, 3L);
    }

    private void run(String build) {
        cluster.machines().forEach(Machine::kill);
        deploy(build);
        cluster.machines().forEach(cluster::boot);
        pass(30);
    }

    private void deploy(String build) {
        cluster.deployEach(
                _ -> new Cluster.Build(cluster.job(), build, Assertions::fail), (_, why) -> Assertions.fail(why));
    }

    private SavepointId saveWithHeldRecords() {
        Runnable mend = cluster.kafka().takeOffline(OTHER);
        pass(2);
        for (String price : List.of("2", "3")) {
            price("key", price);
            use("key");
        }
        SavepointId saved = saveAndLoseTheJob();
        mend.run();
        assertThat(laterResults()).isEmpty();
        return saved;
    }

    private void startFrom(SavepointId saved, String build, String... words) {
        deploy(build);
        JobSchema schema = JobSchema.of(cluster.job(), List.of()).withSameFields(List.of(words));
        cluster.startFrom(new Origin(saved, schema, build, false, false, false, true, false, refusals::add));
        pass(10);
        if (refusals.isEmpty()) {
            rescaleToOne();
            pass(30);
        }
    }

    private static Job job() {
        Pipeline pipeline = new Pipeline();
        read(INPUT, pipeline)
                .connect(read(OTHER, pipeline))
                .<String>process("met", (_, _, _, out) -> out.accept("event"))
                .join(PRICES, _ -> "key", (_, row) -> priceOf(row))
                .to(COUNTS);
        return pipeline.job();
    }

    private static KeyedFlow<String, String> read(String topic, Pipeline pipeline) {
        return pipeline.from(Job.reading(topic, Codecs.STRING, Codecs.STRING))
                .keyBy(_ -> "key", Codecs.STRING, Codecs.STRING);
    }
}
