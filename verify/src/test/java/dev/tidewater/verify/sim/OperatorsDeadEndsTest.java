package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.StagedCounts.INPUT;
import static dev.tidewater.verify.sim.StagedResults.RESULTS;
import static dev.tidewater.verify.sim.StagedResults.TEXT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidewater.api.Codec;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.spi.KeyLayout;
import dev.tidewater.engine.KnownBug;
import dev.tidewater.engine.storage.savepoint.Catalog;
import dev.tidewater.engine.storage.schema.KeyLayouts;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.jobs.Spellings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An operator's steps must either work, or be refused with advice that does. */
class OperatorsDeadEndsTest {
    private static final ValueSpec<String> LAST = new ValueSpec<>("last", TEXT);

    private final List<String> refusals = new ArrayList<>();

    @Test
    void belowLevelFourASourceMayGainItsFirstState() {
        assertGoesOnOrIsRefused(afterGainingAState("key"));
    }

    /** {@link FirstStateTest} has level 4. */
    @Test
    void alsoIfItsSendersSpellKeysUnlikeItsCodec() {
        StagedResults job = afterGainingAState("KEY");

        KnownBug.expectFailure("UW2a", "is not spelt as", () -> assertGoesOnOrIsRefused(job));
    }

    @Test
    void aRekeyedFunctionThatGainsATimerIsToldTheWayThatWorksForEverySender() {
        KeyLayouts rekeyed = new KeyLayouts(Map.of(INPUT, KeyLayout.REKEYED), true);
        Job withTimer = Job.reading(INPUT, Spellings.ANY_CASE, TEXT)
                .eventTime(EventTime.ofRecords(Duration.ZERO))
                .keeping(LAST)
                .onTimer((_, _, _) -> {})
                .process((_, value, context) -> context.state(LAST).set(value));

        Throwable refusal = catchThrowable(() -> rekeyed.applyTo(withTimer, List.of()));

        assertThat(refusal).hasMessageContainingAll("byKey()", "Only if every sender spells keys exactly");
    }

    @Test
    void aJobThatIsDownAndGetsAnotherGraphIsToldToStartItsOldCodeAndUpgrade() {
        StagedResults job = new StagedResults(passingOn(TEXT, false)) {};
        job.startOneWorker();
        Job next = passingOn(TEXT, false).then(Job.reading("more", TEXT, TEXT).process((_, _, _) -> {}));
        job.cluster.kafka().grow("more", 1);

        job.cluster.overhearControllers((_, message) -> {
            if (message.toString().contains("its code is not the job's")) {
                refusals.add(message.toString());
            }
        });

        job.whileAway(job.cluster.controllers(), () -> {
            job.cluster.workers().forEach(Machine::kill);
            deploy(job, next);
        });

        assertThat(refusals).isNotEmpty();
        assertThat(refusals.getFirst()).contains("upgrade");
    }

    @Test
    void aSavepointCompletesBesideABlockedRecord() throws IOException {
        assertThat(savepointsBesideABlockedRecord(TEXT)).isOne();
    }

    @Test
    void alsoInARekeyedStage() throws IOException {
        long complete = savepointsBesideABlockedRecord(Spellings.ANY_CASE);

        KnownBug.expectFailure(
                "CT8",
                "complete savepoints",
                () -> assertThat(complete).as("complete savepoints").isOne());
    }

    private StagedResults afterGainingAState(String key) {
        StagedResults job = new StagedResults(passingOn(Spellings.ANY_CASE, false)) {};
        job.cluster.pinFeatureLevel(3);
        job.startOneWorker();
        job.write(INPUT, key, "before");
        job.pass(5);
        job.whileAway(job.cluster.machines(), () -> deploy(job, passingOn(Spellings.ANY_CASE, true)));
        job.write(INPUT, key, "after");
        job.pass(30);
        return job;
    }

    private void assertGoesOnOrIsRefused(StagedResults job) {
        if (refusals.isEmpty()) {
            assertThat(job.healthyResults(2)).containsExactly("before", "after");
        }
    }

    private void deploy(StagedResults job, Job next) {
        job.cluster.deployEach(_ -> new Cluster.Build(next, "next", refusals::add), (_, why) -> refusals.add(why));
    }

    private static long savepointsBesideABlockedRecord(Codec<String> keys) throws IOException {
        StagedResults job =
                new StagedResults(Job.reading(INPUT, keys, TEXT).keeping(LAST).process((_, value, context) -> {
                    if (value.equals("throw")) {
                        throw new IllegalStateException("it was told to");
                    }
                    context.state(LAST).set(value);
                })) {};
        job.startOneWorker();
        job.write(INPUT, "key", "sound");
        job.write(INPUT, "key", "throw");
        job.pass(30);
        assertThat(job.problems().toString()).contains("it was told to");
        job.operator.client().save("", _ -> {});
        job.pass(120);
        return new Catalog(job.cluster.store().connect("operator"))
                .list().stream().filter(listed -> listed.manifest().isPresent()).count();
    }

    private static Job passingOn(Codec<String> keys, boolean hasState) {
        Pipeline pipeline = new Pipeline();
        Flow<String, String> readings = pipeline.from(Job.reading(INPUT, keys, TEXT));
        if (hasState) {
            readings = readings.byKey().reduce("once", (_, reading) -> reading);
        }
        readings.keyBy(_ -> "account", TEXT, TEXT)
                .reduce("last", (_, reading) -> reading)
                .to(RESULTS);
        return pipeline.job();
    }
}
