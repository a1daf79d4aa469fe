package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlRecord;
import dev.tidewater.engine.controller.log.LoggedGraph;
import dev.tidewater.engine.controller.starts.InputStarts;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.problem.InputProblem;
import dev.tidewater.engine.protocol.problem.UpgradeProblem;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.jobs.Relay;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class GraphChangeTest {
    private static final Relay.Shape BARE = new Relay.Shape(2, false, false, false, false);
    private static final Relay.Shape FULL = new Relay.Shape(2, true, true, true, true);

    private final StagedRelay job = new StagedRelay();

    @Test
    void recordsOnTheirWayThroughADroppedStageArriveOnce() {
        job.crowd();
        job.holdUp("hop");
        job.changer.begin(BARE);
        job.awaitChange();
        job.awaitEveryResult();
    }

    @Test
    void oldEventsOfANewInputAreLateAtTheirSourceAndNotInAKeptStage() {
        job.changer.begin(FULL);
        job.awaitChange();
        job.awaitEveryResult();

        assertThat(job.cluster.kafka().partitions(Relay.LATE_TOPIC))
                .anyMatch(partition -> partition.extent().end() > 0);
    }

    @Test
    void theOldWorkersHandTheirStateOverAndNoneIsFencedBeforeThat() {
        job.changer.begin(FULL);
        job.awaitChange();
        job.await(
                "the move to land",
                () -> job.status(
                        status -> status.plan().finished() && status.stages().size() == 5));

        assertThat(job.changer.workersOf(1)).isEmpty();
        List<ControlEvent> since = job.decisions.stream()
                .dropWhile(event -> !(event instanceof ControlEvent.GraphChanged))
                .toList();
        assertThat(since).filteredOn(ControlEvent.Planned.class::isInstance).hasSize(1);
        job.awaitEveryResult();
    }

    @Test
    void aRefusalChangesNothingAndItsAdviceWorks() {
        job.changer.give(List.of(), InputStarts.NONE);
        job.changer.begin(BARE);
        String refusal = job.awaitProblem(UpgradeProblem.GRAPH_CHANGE_REFUSED, "--drop");
        job.await(
                "a healthy job",
                () -> job.status(status -> status.problems().stream().allMatch(UpgradeProblem::leavesJobHealthy)));
        job.world.timeline().runFor(5 * Timeline.SECONDS);
        assertThat(job.decisions).noneMatch(ControlEvent.GraphDraining.class::isInstance);

        job.changer.give(
                Pattern.compile("--drop (\\S+)")
                        .matcher(refusal)
                        .results()
                        .map(option -> option.group(1))
                        .toList(),
                InputStarts.NONE);
        job.changer.begin(BARE);
        job.awaitChange();
        job.awaitEveryResult();
    }

    @Test
    void workersWithoutAControllerWaitAndSayWhatToStart() {
        job.changer.begin(BARE);
        Machine controller = job.cluster.controllers().getLast();
        controller.kill();
        job.awaitProblem(
                UpgradeProblem.GRAPH_CHANGE_WAITING, "Start a controller with their code and --graph-version 2");

        job.cluster.boot(controller);
        job.awaitChange();
        job.awaitEveryResult();
    }

    @Test
    void theJobGoesOnIfTheNewControllerDiesBeforeItsClaim() {
        job.when(GraphChangeTest::completesTheDrain, job.cluster.controllers().getLast()::kill);
        job.changer.begin(BARE);
        job.await("the drain", () -> job.decisions.stream().anyMatch(GraphChangeTest::completesTheDrain));
        job.awaitEveryResult();

        assertThat(job.changer.present()).isEqualTo(StagedRelay.FIRST);
    }

    @Test
    void theJobGoesOnIfTheNewControllerDiesBetweenItsClaimAndTheChange() {
        Machine controller = job.cluster.controllers().getLast();
        job.cluster.kafka().observe((partition, _, entry) -> {
            if (partition.topic().equals(Cluster.TOPICS.control())
                    && job.decisions.stream().anyMatch(GraphChangeTest::completesTheDrain)
                    && ControlRecord.FORMAT.decode(entry.value()) instanceof ControlRecord.Claim) {
                controller.kill();
            }
        });
        job.changer.begin(BARE);
        job.await("the claim", () -> !controller.alive());
        job.awaitEveryResult();

        assertThat(job.changer.present()).isEqualTo(StagedRelay.FIRST);
    }

    @Test
    void oldWorkersMayDieWhileTheyStillHoldTheState() {
        job.when(
                ControlEvent.GraphChanged.class::isInstance,
                () -> job.changer.workersOf(1).forEach(Machine::retire));
        job.changer.begin(BARE);
        job.awaitChange();
        job.awaitEveryResult();
    }

    @Test
    void aChangedJobWaitsForItsWorkersAndTheOldOnesStayStopped() {
        job.when(
                ControlEvent.GraphChanged.class::isInstance,
                () -> job.changer.workersOf(2).forEach(Machine::kill));
        job.changer.begin(BARE);
        job.awaitProblem(UpgradeProblem.GRAPH_CHANGING, "start them");
        job.world.timeline().runFor(5 * Timeline.SECONDS);

        job.changer.workersOf(2).forEach(job.cluster::boot);
        job.awaitEveryResult();
    }

    @Test
    void anAddedInputThatHasGrownKeepsItsPartitionsThroughTheNextChange() {
        job.changer.begin(FULL);
        job.awaitChange();
        job.await(
                "the move to land",
                () -> job.status(
                        status -> status.plan().finished() && status.stages().size() == 5));
        job.cluster.kafka().grow(Relay.EXTRAS, 4);
        job.await(
                "the growth",
                () -> job.status(status ->
                        status.plan().finished() && status.plan().reason().contains("4 partitions")));

        job.changer.begin(new Relay.Shape(3, false, false, false, true));
        job.awaitChange();
        job.awaitEveryResult();
    }

    @Test
    void anInputMayGrowInTheMiddleOfADrain() {
        job.when(
                ControlEvent.GraphDraining.class::isInstance,
                () -> job.cluster.kafka().grow(Relay.EVENTS, 6));
        job.changer.begin(FULL);
        job.awaitChange();
        job.awaitEveryResult();
    }

    @Test
    void anInputMayGrowWhileTheOldWorkersStillHaveItsRanges() {
        job.when(ControlEvent.GraphChanged.class::isInstance, () -> {
            job.changer.workersOf(2).forEach(Machine::kill);
            job.cluster.kafka().grow(Relay.EVENTS, 6);
        });
        job.changer.begin(BARE);
        job.awaitChange();
        job.world.timeline().runFor(10 * Timeline.SECONDS);

        job.changer.workersOf(2).forEach(job.cluster::boot);
        job.await("the move to land", () -> job.status(status -> status.plan().finished()));
        // The new workers were away, so they cannot tell that the topic has had no number in between.
        job.awaitProblem(InputProblem.INPUT_GREW, "follow-input");
        job.operator.client().remedy(new Remedy.FollowInput("a-first", List.of()), true, _ -> {});
        job.awaitEveryResult();
    }

    @Test
    void aSavepointOfAChangedJobHasItsPresentStages() {
        job.changer.begin(new Relay.Shape(2, false, true, false, true));
        job.awaitChange();
        job.await(
                "the move to land",
                () -> job.status(status -> status.plan().finished()
                        && status.stages().getFirst().name().equals("a-first")
                        && status.stages().get(1).name().equals(Relay.EXTRAS)));
        job.operator.client().saves(new Request.Save(1, "", false), _ -> {});
        job.await("the savepoint", () -> job.decisions.stream().anyMatch(ControlEvent.SaveEnded.class::isInstance));

        assertThat(job.decisions)
                .filteredOn(ControlEvent.SaveEnded.class::isInstance)
                .singleElement()
                .isEqualTo(new ControlEvent.SaveEnded(Optional.empty()));
    }

    private static boolean completesTheDrain(ControlEvent event) {
        return event instanceof ControlEvent.GraphDraining(Optional<LoggedGraph.Drain> drain)
                && drain.filter(LoggedGraph.Drain::isComplete).isPresent();
    }
}
