package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.controller.autoscale.LoadPolicy;
import dev.tidewater.engine.controller.autoscale.Scaling;
import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.controller.storage.ControlCopies;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.SaveStatus;
import dev.tidewater.engine.storage.savepoint.Catalog;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.jobs.Tallies;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Weather;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The checker of the results throws at any that is repeated, whichever job publishes it. */
class StopAtSavepointTest extends StagedTallies {
    private final List<String> refusals = new ArrayList<>();

    @Test
    void aStopOutlastsEveryNodeAndTheNextJobRepeatsNothing() {
        senders.start();
        world.timeline().runFor(Timeline.SECONDS);
        SavepointId id = complete(begin(true));
        long published = published();

        cluster.machines().forEach(Machine::losePower);
        cluster.machines().forEach(cluster::boot);
        world.timeline().runFor(20 * Timeline.SECONDS);

        assertThat(operator.status().orElseThrow().running()).isTrue();
        assertThat(problems()).contains("has stopped for good at savepoint " + id);
        assertThat(published()).isEqualTo(published);
        senders.pause(true);
        assertThat(startFrom(originOf(id))).isEmpty();
        serveEveryKey();
    }

    @Test
    void aNoteOfTheStopThatTheStoreLosesIsWrittenAgain() {
        complete(begin(true));
        assertThat(cluster.store().names().removeIf(name -> name.contains(".stopped.")))
                .isTrue();

        world.timeline().runFor(30 * Timeline.SECONDS);

        assertThat(cluster.store().names()).anyMatch(name -> name.contains(".stopped."));
    }

    @Test
    void aStopOutlastsTheRecoveryOfTheControlLogFromAnOlderCopy() {
        SavepointId id = begin(true);
        while (!cluster.store().names().contains("savepoint." + id + ".manifest")) {
            world.timeline().runFor(10 * Timeline.MILLIS);
        }
        cluster.machines().forEach(Machine::losePower);
        long published = published();
        senders.touchEveryKey();
        world.timeline().runFor(Timeline.SECONDS);

        cluster.kafka().empty(Cluster.TOPICS.control());
        cluster.store().names().stream()
                .filter(ControlCopies::isCopy)
                .forEach(copy -> cluster.recover(copy.split("\\.", 2)[0]));
        cluster.machines().forEach(cluster::boot);
        world.timeline().runFor(60 * Timeline.SECONDS);

        assertThat(published()).as("results that the next job publishes too").isEqualTo(published);
        assertThat(problems()).contains("has stopped for good at savepoint " + id);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 40, 320, 1_000, 1_500, 2_000, 3_000, 5_000})
    void aStopDuringWhichTheJournalIsLostEitherHoldsOrIsUndone(int afterMillis) {
        senders.start();
        world.timeline().runFor(Timeline.SECONDS);
        SavepointId id = begin(true);
        world.timeline().runFor(afterMillis * Timeline.MILLIS);
        cluster.kafka().empty(Cluster.TOPICS.journal());
        await(() -> problems().contains("replace-journal"));

        operator.client().remedy(new Remedy.ReplaceJournal(), true, _ -> {});
        world.timeline().runFor(30 * Timeline.SECONDS);

        senders.pause(true);
        assertThat(problems()).doesNotContain("journal");
        if (phaseOf(id) != SaveStatus.Phase.FAILED) {
            assertThat(problems()).contains("has stopped for good at savepoint " + id);
            assertThat(startFrom(originOf(id))).isEmpty();
        }
        serveEveryKey();
    }

    @Test
    void aJobGoesOnIfItsSavepointFails() {
        Runnable mend = world.weather().raise(Weather.Mishap.STORE_ERROR, 1);
        SavepointId id = begin(true);
        await(() -> phaseOf(id) == SaveStatus.Phase.COPYING);
        senders.touchEveryKey();
        world.timeline().runFor(Timeline.SECONDS);
        assertThat(checker.missingEvent()).isPresent();

        operator.client().saves(new Request.AbandonSave(id), _ -> {});
        mend.run();

        serveEveryKey();
        await(() -> !problems().contains("savepoint"));
    }

    @Test
    void aJobThatHasStoppedCanBeSavedAgainButNotAsAStop() {
        SavepointId first = complete(begin(true));

        assertThat(ask(then -> operator.client().save("", true, then)).refusal().orElseThrow())
                .contains("has stopped for good at savepoint " + first);
        SavepointId second = complete(begin(false));

        assertThat(problems()).contains("has stopped for good at savepoint " + first);
        assertThat(startFrom(originOf(second)).orElseThrow()).contains("--allow-repeats");
    }

    @Test
    void aSavepointOfAJobThatWentOnIsRestoredIntoTheSameOutputsOnlyWithConsent() {
        SavepointId id = complete(begin(false));

        assertThat(startFrom(originOf(id)).orElseThrow())
                .contains("did not stop at it", Tallies.RESULTS, "--allow-repeats");
        assertThat(startFrom(originOf(id).allowingRepeats())).isEmpty();
        serveEveryKey();
    }

    @Test
    void aSecondJobFromTheSameSavepointNeedsConsent() {
        SavepointId id = complete(begin(true));
        assertThat(startFrom(originOf(id))).isEmpty();
        serveEveryKey();

        assertThat(startFrom(originOf(id)).orElseThrow()).contains("has already started from it", "--allow-repeats");
    }

    /** As when the savepoint is a backup, or the other job started from an import of it. */
    @Test
    void soDoesOneThatFindsNoNoteOfTheJobThatTookOver() {
        SavepointId id = complete(begin(true));
        assertThat(startFrom(originOf(id))).isEmpty();
        serveEveryKey();
        cluster.store().names().removeIf(name -> name.endsWith(".heir"));

        assertThat(startFrom(originOf(id)).orElse("it started"))
                .contains(Tallies.RESULTS + " has changed since", "--allow-repeats");
        assertThat(startFrom(originOf(id).allowingRepeats())).isEmpty();
    }

    @Test
    void aStopThatWaitsForTheEndOfAnOutputCanBeGivenUp() {
        // The whole savepoint takes less than one of await's steps. Its marker shows that the copying has begun.
        operator.client().save("", true, _ -> {});
        for (int millis = 0; millis < 120_000 && !hasMarker(); millis++) {
            world.timeline().runFor(Timeline.MILLIS);
        }
        Runnable mend = cluster.kafka().takeOffline(Tallies.RESULTS);
        world.timeline().runFor(10 * Timeline.SECONDS);
        Response.Saves saves = ask(then -> operator.client().saves(new Request.DescribeSaves(), then));
        SavepointId id = saves.latest().getLast().id();
        assertThat(phaseOf(id)).isEqualTo(SaveStatus.Phase.COPYING);

        operator.client().saves(new Request.AbandonSave(id), _ -> {});
        world.timeline().runFor(Timeline.SECONDS);
        mend.run();

        serveEveryKey();
        assertThat(phaseOf(id)).isEqualTo(SaveStatus.Phase.FAILED);
        assertThat(cluster.store().names()).doesNotContain("savepoint." + id + ".manifest");
    }

    @Test
    void aSavepointThatDoesNotNameItsOutputsNeedsConsentForATopicThatHasRecords() throws IOException {
        SavepointId id = complete(begin(false));
        Catalog catalog = new Catalog(cluster.store().connect("operator"));
        Savepoint it = catalog.find(id).orElseThrow().manifest().orElseThrow();
        catalog.publish(new Savepoint(id, it.job(), "", it.takenMillis(), it.inputs(), it.writers(), it.parts()));

        assertThat(startFrom(originOf(id)).orElseThrow())
                .contains(Tallies.RESULTS + " has had records", "--allow-repeats");
    }

    /** The saved job had other outputs, and a job from another of its savepoints has filled this one. */
    @Test
    void aTopicThatSomeOtherJobHasWrittenNeedsConsent() throws IOException {
        SavepointId id = complete(begin(true));
        Catalog catalog = new Catalog(cluster.store().connect("operator"));
        Savepoint it = catalog.find(id).orElseThrow().manifest().orElseThrow();
        Optional<Savepoint.Publisher> elsewhere = Optional.of(new Savepoint.Publisher(List.of("earlier"), true));
        catalog.publish(
                new Savepoint(id, it.job(), "", it.takenMillis(), it.inputs(), it.writers(), it.parts(), elsewhere));

        assertThat(startFrom(originOf(id)).orElse("it started"))
                .contains(Tallies.RESULTS + " has had records", "--allow-repeats");
    }

    @Test
    void aLoadPolicyLeavesAStoppedJobAlone() {
        complete(begin(true));
        String reason = operator.status().orElseThrow().plan().reason();

        LoadPolicy.Limits larger = new LoadPolicy.Limits(scenario.workers() + 1, scenario.workers() + 1, 1);
        cluster.operate(
                new Scaling(false, Optional.empty(), Optional.of(larger), false, Duration.ofSeconds(2)), Duration.ZERO);
        cluster.controllers().forEach(Machine::losePower);
        cluster.controllers().forEach(cluster::boot);
        senders.start();
        world.timeline().runFor(30 * Timeline.SECONDS);

        assertThat(operator.status().orElseThrow().plan().reason()).isEqualTo(reason);
    }

    @Test
    void aStopThatMeetsALaterStageWhichIsBlockedFailsAndTheJobGoesOn() {
        Runnable mend = cluster.kafka()
                .takeOffline(Cluster.TOPICS.inputOf(cluster.job().stages().getLast()));
        senders.touchEveryKey();
        world.timeline().runFor(Timeline.SECONDS);
        SavepointId id = begin(true);
        await(() -> phaseOf(id) == SaveStatus.Phase.FAILED);

        mend.run();
        serveEveryKey();
    }

    @Test
    void aStopThatOutlastsAnOfflineOutputRepeatsNothing() {
        Runnable mend = cluster.kafka().takeOffline(Tallies.RESULTS);
        senders.touchEveryKey();
        world.timeline().runFor(Timeline.SECONDS);
        SavepointId id = begin(true);
        world.timeline().runFor(8 * Timeline.SECONDS);
        mend.run();

        assertThat(startFrom(originOf(complete(id)))).isEmpty();
        serveEveryKey();
    }

    @Test
    void aStopThatMeetsAnOfflineOutputFailsAndTheJobGoesOn() {
        Runnable mend = cluster.kafka().takeOffline(Tallies.RESULTS);
        senders.touchEveryKey();
        world.timeline().runFor(Timeline.SECONDS);
        SavepointId id = begin(true);
        await(() -> phaseOf(id) == SaveStatus.Phase.FAILED);

        mend.run();
        serveEveryKey();
    }

    @Test
    void aFreshInputThatHasLostItsBeginningIsRefused() {
        SavepointId id = complete(begin(true));
        cluster.machines().forEach(Machine::losePower);
        cluster.kafka().recreate(Tallies.INPUT, scenario.partitions());
        senders.touchEveryKey();
        world.timeline().runFor(Timeline.SECONDS);
        cluster.kafka().partitions(Tallies.INPUT).getFirst().trim(1);
        JobSchema schema = JobSchema.of(cluster.job(), List.of());

        assertThat(startFrom(new Origin(id, schema, true, refusals::add)).orElseThrow())
                .contains("tallied-0: offsets 0 to 0 were deleted unread", "--skip-lost-input");
        assertThat(startFrom(new Origin(id, schema, "", true, false, true, false, false, refusals::add)))
                .isEmpty();
    }

    @Test
    void anUnfinishedCopyIsRefusedWhicheverSavepointItWasMadeFor() throws IOException {
        SavepointId first = complete(begin(true));
        SavepointId second = complete(begin(false));
        cluster.machines().forEach(Machine::losePower);
        cluster.kafka().recreate(Tallies.INPUT, scenario.partitions());
        new Catalog(cluster.store().connect("operator"))
                .beginCopy(first, cluster.kafka().idOf(Tallies.INPUT));

        Origin fresh = new Origin(second, JobSchema.of(cluster.job(), List.of()), true, refusals::add);

        assertThat(startFrom(fresh.allowingRepeats()).orElse("it started"))
                .contains("has failed, or still runs", first.text());
    }

    @Test
    void aFreshInputWhoseCopyHasNotFinishedIsRefused() throws IOException {
        SavepointId id = complete(begin(true));
        cluster.machines().forEach(Machine::losePower);
        cluster.kafka().recreate(Tallies.INPUT, scenario.partitions());
        Catalog catalog = new Catalog(cluster.store().connect("operator"));
        Origin fresh = new Origin(id, JobSchema.of(cluster.job(), List.of()), true, refusals::add);

        catalog.beginCopy(id, cluster.kafka().idOf(Tallies.INPUT));
        assertThat(startFrom(fresh).orElse("it started")).contains("has failed, or still runs");
        refusals.clear();
        Origin lenient = new Origin(id, fresh.schema(), "", true, false, true, false, false, refusals::add);
        assertThat(startFrom(lenient).orElse("it started"))
                .as("with --skip-lost-input")
                .contains("has failed, or still runs");

        catalog.finishCopy(id, cluster.kafka().idOf(Tallies.INPUT));
        assertThat(startFrom(fresh)).isEmpty();
    }

    @Test
    void aClaimThatTheStoreHasLostIsMadeAgain() throws IOException {
        SavepointId id = complete(begin(true));
        assertThat(startFrom(originOf(id))).isEmpty();
        serveEveryKey();
        Catalog catalog = new Catalog(cluster.store().connect("operator"));

        assertThat(cluster.store().names().removeIf(name -> name.endsWith(".claim")))
                .isTrue();
        world.timeline().runFor(2 * scenario.settings().collectionInterval().toNanos());

        assertThat(catalog.delete(catalog.find(id).orElseThrow(), false).orElse("deleted"))
                .contains("is still read by");
    }

    @Test
    void aJobOnMorePartitionsNeedsItsSavepointNoLongerEvenBeforeItsFirstPlan() throws IOException {
        SavepointId id = complete(begin(true));
        cluster.machines().forEach(Machine::losePower);
        cluster.kafka().grow(Tallies.INPUT, 2 * scenario.partitions());
        String between = Cluster.TOPICS.inputOf(cluster.job().stages().getLast());
        cluster.kafka().grow(between, 2 * scenario.partitions());
        assertThat(create(originOf(id))).isEmpty();
        world.timeline().runFor(2 * scenario.settings().collectionInterval().toNanos());
        Catalog catalog = new Catalog(cluster.store().connect("operator"));
        assertThat(catalog.delete(catalog.find(id).orElseThrow(), false)).isEmpty();

        cluster.controllers().forEach(Machine::losePower);
        cluster.controllers().forEach(cluster::boot);
        world.timeline().runFor(20 * Timeline.SECONDS);

        assertThat(refusals).isEmpty();
        operator.client().command(new Command.Rescale(scenario.workers()), _ -> {});
        senders.refreshWithin(0);
        world.timeline().runFor(Timeline.SECONDS);
        serveEveryKey();
    }

    private boolean hasMarker() {
        return cluster.store().names().stream().anyMatch(name -> name.endsWith(".pooled"));
    }

    private SavepointId begin(boolean stop) {
        return ask(then -> operator.client().save("", stop, then))
                .latest()
                .getFirst()
                .id();
    }

    private SavepointId complete(SavepointId id) {
        await(() -> phaseOf(id) == SaveStatus.Phase.DONE);
        return id;
    }

    private SaveStatus.Phase phaseOf(SavepointId id) {
        return ask(then -> operator.client().saves(new Request.DescribeSaves(), then))
                .only(id)
                .latest()
                .getFirst()
                .phase();
    }

    private Response.Saves ask(Consumer<Consumer<Result<Response.Saves>>> question) {
        List<Result<Response.Saves>> answers = new ArrayList<>();
        question.accept(answers::add);
        await(() -> !answers.isEmpty());
        return ((Result.Ok<Response.Saves>) answers.getFirst()).value();
    }

    private Origin originOf(SavepointId id) {
        return new Origin(id, JobSchema.of(cluster.job(), List.of()), false, refusals::add);
    }

    private Optional<String> startFrom(Origin origin) {
        Optional<String> refusal = create(origin);
        if (refusal.isEmpty()) {
            operator.client().command(new Command.Rescale(scenario.workers()), _ -> {});
        }
        return refusal;
    }

    /** Replaces the job with a new one, which has no plan yet. Returns why that was refused, if it was. */
    private Optional<String> create(Origin origin) {
        cluster.machines().forEach(Machine::losePower);
        world.timeline().runFor(Timeline.SECONDS);
        cluster.kafka().empty(Cluster.TOPICS.control());
        cluster.kafka().empty(Cluster.TOPICS.journal());
        cluster.store().names().removeIf(name -> !name.startsWith("savepoint."));
        refusals.clear();
        cluster.startFrom(origin);
        await(() -> !refusals.isEmpty()
                || operator.status().filter(this::isNewAndStaffed).isPresent());
        return refusals.stream().findFirst();
    }

    private boolean isNewAndStaffed(JobStatus job) {
        return job.plan().number() == 0
                && job.workers().size() == cluster.workers().size();
    }

    private long published() {
        return cluster.kafka().partitions(Tallies.RESULTS).stream()
                .mapToLong(partition -> partition.extent().end())
                .sum();
    }

    private String problems() {
        return operator.status().orElseThrow().problems().toString();
    }
}
