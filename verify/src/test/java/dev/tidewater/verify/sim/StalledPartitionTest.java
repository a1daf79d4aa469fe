package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.controller.autoscale.Scaling;
import dev.tidewater.engine.controller.autoscale.Schedule;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.SaveStatus;
import dev.tidewater.engine.protocol.Wait;
import dev.tidewater.engine.worker.GracefulShutdown;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.ports.SimPartition;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One output partition stalls, and only the results that go to it wait. */
class StalledPartitionTest extends StagedStall {
    private enum Change {
        NONE,
        MOVE,
        FAILOVER
    }

    @ParameterizedTest
    @CsvSource({"NONE, 100", "MOVE, 300", "FAILOVER, 1000"})
    void theWorkersOtherRangesHardlyWait(Change change, long limitMillis) {
        startUnderLoad();
        Runnable end = stall();

        make(change);
        pass(14);
        end.run();
        pass(3);

        assertThat(takeLongestWaitOfOthersMillis()).isLessThan(limitMillis);
        assertReached(CoverageMark.RANGE_BLOCKED_BY_ITS_OUTPUT);
        assertEveryCountOnceAndInOrder();
    }

    @Test
    void onlyTheRangeThatWritesThereStopsAndTheJournalIsStillTrimmed() {
        startUnderLoad();
        Runnable end = stall();
        pass(20);
        List<RangeStatus> before = blockedRanges();

        pass(100);

        assertThat(before).extracting(range -> range.range().partition()).containsOnly(STALLED.index());
        assertThat(blockedRanges().getFirst().offset())
                .isEqualTo(before.getFirst().offset());
        assertThat(cluster.kafka().partitions(Cluster.TOPICS.journal()))
                .allMatch(journal -> journal.extent().end() - journal.extent().start() < 1_500);
        assertOthersKeepUp();
        end.run();
        assertEveryCountOnceAndInOrder();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 30, 1_000})
    void resultsKeepTheirOrderThroughAChainOfSplitsMergesAndMoves(long gapMillis) {
        startUnderLoad();
        Runnable end = stall();

        for (Command command : List.of(
                new Command.Merge(Optional.of(0L)),
                new Command.Split(Optional.of("p0")),
                new Command.Rescale(3),
                new Command.Merge(Optional.of(0L)),
                new Command.Rescale(1),
                new Command.Rescale(3),
                new Command.Rescale(1))) {
            operator.client().command(command, _ -> {});
            world.timeline().runFor(gapMillis * MILLIS);
        }
        pass(3);
        operator.client().command(new Command.Rescale(1), _ -> {});
        pass(3);

        assertThat(takeLongestWaitOfOthersMillis()).isLessThan(1_000);
        assertReached(CoverageMark.OUTPUTS_INHERITED);
        end.run();
        assertEveryCountOnceAndInOrder();
    }

    @Test
    void aSuccessorThatIsFencedStillWaitsForTheOwnerBeforeIt() {
        startUnderLoad();
        Runnable end = stall();
        Machine first = drainTheOwner();
        restartTheOwner();
        assertOthersKeepUp();

        Runnable reconnect = world.weather().holdBackRequests(first.host());
        end.run();
        pass(3);
        reconnect.run();

        assertReached(CoverageMark.FINISHER_HELD_OUTPUTS);
        assertEveryCountOnceAndInOrder();
    }

    @Test
    void anOldOwnerThatAloneCannotReachThePartitionIsFencedAndPublishedFor() {
        Set<Machine> cutOff = new HashSet<>();
        cluster.tap((machine, ports) -> LogTap.around(
                ports,
                (_, arguments) -> !(cutOff.contains(machine)
                        && arguments != null
                        && arguments[arguments.length - 1] instanceof Consumer<?>
                        && arguments[0] instanceof Partition partition
                        && partition.withoutId().equals(STALLED))));
        startUnderLoad();
        cutOff.add(owner());
        pass(1);

        drainTheOwner();
        pass(5);

        assertReached(CoverageMark.OUTPUTS_INHERITED, CoverageMark.STALLED_WORKER_FENCED);
        assertThat(oldestUnansweredNanos(true)).isLessThan(200 * MILLIS);
        assertThat(takeLongestWaitOfOthersMillis()).isLessThan(300);
        assertEveryCountOnceAndInOrder();
    }

    @Test
    void successorsGoOnWithNoControllerOnceTheOldOwnerHasPublished() {
        startUnderLoad();
        Runnable end = stall();
        order(new Command.Drain(owner().workerId()));
        world.timeline().runUntil(() -> world.coverage().count(CoverageMark.OUTPUTS_INHERITED) > 0, SECONDS);
        cluster.controllers().forEach(Machine::kill);

        end.run();
        pass(5);

        assertThat(oldestUnansweredNanos(true)).isLessThan(200 * MILLIS);
        cluster.controllers().forEach(cluster::boot);
        assertEveryCountOnceAndInOrder();
    }

    @Test
    void soDoLaterOwnersLongAfterTheirStateHasLanded() {
        startUnderLoad();
        Runnable end = stall();
        drainTheOwner();
        drainTheOwner();
        pass(10);
        cluster.controllers().forEach(Machine::kill);

        end.run();
        pass(10);

        assertThat(oldestUnansweredNanos(true)).isLessThan(200 * MILLIS);
        cluster.controllers().forEach(cluster::boot);
        assertEveryCountOnceAndInOrder();
    }

    @Test
    void nobodyIsFencedForAPartitionThatHasTooFewReplicas() {
        startUnderLoad();
        Runnable end = cluster.kafka().stalls().loseReplicas(STALLED);
        pass(1);

        drainTheOwner();
        pass(30);

        assertThat(world.coverage().count(CoverageMark.STALLED_WORKER_FENCED)).isZero();
        end.run();
        assertEveryCountOnceAndInOrder();
    }

    /** A follower that has died stays in sync for a while. The leader takes a batch meanwhile, which it then cannot replicate. */
    @Test
    void norForOneWhoseFollowerHasDied() {
        startUnderLoad();
        Runnable resume = cluster.kafka().stallReplicationOf(STALLED);
        pass(1);
        Runnable end = cluster.kafka().stalls().loseReplicas(STALLED);
        pass(1);

        drainTheOwner();
        pass(30);
        long fences = world.coverage().count(CoverageMark.STALLED_WORKER_FENCED);
        end.run();
        resume.run();

        assertEveryCountOnceAndInOrder();
        assertThat(fences).isZero();
    }

    @Test
    void aReleasedWorkerIsDismissedOnlyOnceItsResultsAreOutAndNobodyIsFenced() {
        startUnderLoad();
        Runnable end = stall();

        List<Machine> drained = List.of(drainTheOwner(), drainTheOwner());
        pass(30);

        assertThat(drained).noneMatch(Machine::retired);
        assertThat(world.coverage().count(CoverageMark.STALLED_WORKER_FENCED)).isZero();
        assertThat(problems()).anyMatch(problem -> problem.contains("holds back its results for counts-0"));
        end.run();
        assertEveryCountOnceAndInOrder();
        assertThat(drained).allMatch(Machine::retired);
    }

    @Test
    void aWorkerThatIsStoppedLeavesItsResultsToTheControllerWhenItsTimeIsUp() {
        startUnderLoad();
        Runnable end = stall();
        List<GracefulShutdown.Outcome> outcomes = new ArrayList<>();

        owner().terminate(Duration.ofSeconds(10), outcomes::add);
        pass(15);

        assertThat(outcomes).containsExactly(GracefulShutdown.Outcome.OUT_OF_TIME);
        assertThat(takeLongestWaitOfOthersMillis()).isLessThan(300);
        end.run();
        assertEveryCountOnceAndInOrder();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void unfinishedTermsOutlastARestartOfEverything(boolean gracefully) {
        startUnderLoad();
        Runnable end = stall();
        restartTheOwner();
        restartTheOwner();
        // The control log is restated and trimmed meanwhile, and so are the journals.
        pass(80);

        if (gracefully) {
            cluster.workers().forEach(worker -> worker.terminate(Duration.ofMinutes(3), _ -> {}));
            pass(10);
            assertThat(cluster.workers()).noneMatch(Machine::alive);
        }
        restart(cluster.machines());
        pass(30);

        assertOthersKeepUp();
        assertReached(CoverageMark.UNFINISHED_TERM_TAKEN_OVER);
        assertThat(problems())
                .anyMatch(problem -> problem.matches("the failover of w\\d is blocked for counts-0. .*"))
                .noneMatch(problem -> problem.contains("ranges are down"));
        end.run();
        assertEveryCountOnceAndInOrder();
    }

    @Test
    void recordsThatWereCommittedWithNoFloorNeedNoOperatorThoughTheirWorkerDiesAndThePartitionIsEmpty() {
        startUnderLoad();
        cluster.workers().forEach(worker -> worker.terminate(Duration.ofMinutes(3), _ -> {}));
        pass(10);
        SimPartition partition = cluster.kafka().partitions(OUTPUT).get(STALLED.index());
        partition.trim(partition.extent().end());
        Runnable end = stall();
        cluster.workers().forEach(cluster::boot);
        pass(5);
        assertOthersKeepUp();

        restartTheOwner();
        end.run();
        world.timeline()
                .runUntil(() -> partition.writtenEnd() > partition.extent().start(), 10 * SECONDS);
        // The next leader must find the first batch by its records, from the floor that this one chose.
        cluster.controllers().forEach(Machine::kill);
        pass(2 * SimPartition.PRODUCER_EXPIRY_MILLIS / 1_000);
        cluster.controllers().forEach(cluster::boot);

        assertReached(CoverageMark.COMMITTED_WITHOUT_A_FLOOR, CoverageMark.FINISHER_FOUND_A_FLOOR);
        assertEveryCountOnceAndInOrder();
    }

    @ParameterizedTest
    @CsvSource({"MOVE, false", "FAILOVER, false", "MOVE, true", "FAILOVER, true"})
    void aSavepointIsCutOnlyOnceTheInheritedResultsAreOut(Change change, boolean stop) {
        startUnderLoad();
        Runnable end = stall();
        // The successor has no result of its own to wait for.
        endLoad();
        make(change);
        pass(3);

        operator.client().saves(new Request.Save(1, "", stop), _ -> {});
        pass(15);
        assertThat(phaseOfTheSavepoint()).isEqualTo(SaveStatus.Phase.CUTTING);

        end.run();
        pass(30);
        assertThat(phaseOfTheSavepoint()).isEqualTo(SaveStatus.Phase.DONE);
        assertThat(oldestUnansweredNanos(true)).isZero();
    }

    @Test
    void theScheduleIsFollowed() {
        Schedule schedule = Schedule.parse(List.of("00:01=3", "12:00=2"), ZoneOffset.UTC, Duration.ZERO);
        cluster.operate(
                new Scaling(false, Optional.of(schedule), Optional.empty(), false, Duration.ofSeconds(10)),
                Duration.ZERO);
        startUnderLoad();
        Runnable end = stall();

        pass(55);

        assertThat(status().workers()).hasSize(3).allMatch(worker -> worker.role() == JobStatus.Role.ACTIVE);
        assertThat(takeLongestWaitOfOthersMillis()).isLessThan(300);
        end.run();
        assertEveryCountOnceAndInOrder();
    }

    private void make(Change change) {
        switch (change) {
            case NONE -> {}
            case MOVE -> drainTheOwner();
            case FAILOVER -> owner().kill();
        }
    }

    private List<RangeStatus> blockedRanges() {
        return status().ranges().stream()
                .filter(range -> range.waitsFor().equals(Optional.of(Wait.OUTPUTS)))
                .toList();
    }

    private SaveStatus.Phase phaseOfTheSavepoint() {
        List<Result<Response.Saves>> answers = new ArrayList<>();
        operator.client().saves(new Request.DescribeSaves(), answers::add);
        pass(1);
        return ((Result.Ok<Response.Saves>) answers.getFirst())
                .value()
                .latest()
                .getLast()
                .phase();
    }
}
