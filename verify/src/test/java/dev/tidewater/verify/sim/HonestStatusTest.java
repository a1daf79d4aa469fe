package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.controller.autoscale.Scaling;
import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.SaveStatus;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.jobs.Ledger;
import dev.tidewater.verify.sim.ports.SimLoop;
import dev.tidewater.verify.sim.ports.SimTransaction;
import dev.tidewater.verify.sim.world.Weather;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Moments at which the status once said something that was untrue, or nothing of use. */
class HonestStatusTest extends StagedJob {
    @BeforeEach
    void run() {
        startAndServeEveryKey();
    }

    @Test
    void aNewLeaderDoesNotCallAStalledJobHealthy() {
        var _ = cluster.kafka().takeOffline(Ledger.INPUT);
        restartEverything();
        senders.touchEveryKey();

        assertThat(watchFor(20 * SECONDS))
                .isNotEmpty()
                .noneMatch(job -> job.problems().isEmpty());
    }

    @Test
    void aNewLeaderOfAJobThatIsWellSoonSaysSo() {
        cluster.controllers().forEach(Machine::losePower);
        await("no status", () -> operator.status().isEmpty());
        cluster.controllers().forEach(cluster::boot);
        await("a status", () -> operator.status().isPresent());

        world.timeline().runFor(2 * SECONDS);

        assertThat(status().problems()).isEmpty();
    }

    @Test
    void whatIsProcessedButNotCommittedCountsAsLag() {
        long committed = endsOfTheInput();
        var _ = cluster.kafka().takeOffline(Cluster.TOPICS.journal());
        senders.touchEveryKey();
        world.timeline().runFor(SECONDS);

        assertThat(RangeStatus.lagOf(status().ranges())).isEqualTo(endsOfTheInput() - committed);
    }

    @Test
    void theLagOfAnInputThatHasGainedPartitionsIsUnknown() {
        cluster.operate(Scaling.MANUAL.followingGrowth(false), Duration.ZERO);
        cluster.controllers().forEach(Machine::losePower);
        cluster.controllers().forEach(cluster::boot);
        cluster.kafka().grow(Ledger.INPUT, 2 * scenario.partitions());
        senders.sendAfterGrowth(2 * scenario.partitions());
        await(
                "the block",
                () -> status().ranges().stream()
                        .allMatch(range -> range.problem().isPresent()));

        assertThat(watchFor(10 * SECONDS)).allMatch(job -> RangeStatus.lagOf(job.ranges()) == RangeStatus.UNKNOWN);
    }

    @Test
    void aDeadWorkersProblemsAreNotShownAsCurrent() {
        var _ = cluster.kafka().takeOffline(Ledger.ENTRIES.topic());
        senders.touchEveryKey();
        await(
                "a complaint",
                () -> status().problems().stream()
                        .map(Problem::text)
                        .anyMatch(it -> it.matches("w\\S* cannot publish.*")));

        cluster.workers().forEach(Machine::kill);
        cluster.workers().forEach(cluster::boot);
        world.timeline().runFor(30 * SECONDS);

        assertThat(status().problems())
                .map(Problem::text)
                .anyMatch(problem -> problem.contains("the failover of"))
                .noneMatch(problem -> problem.matches("w\\S* cannot publish.*"));
    }

    @Test
    void aSavepointThatWaitsForAnOutputNamesIt() {
        var _ = cluster.kafka().takeOffline(Ledger.ENTRIES.topic());
        senders.touchEveryKey();
        world.timeline().runFor(SECONDS);

        operator.client().save("", _ -> {});

        assertThat(awaitSavepoint(save -> save.phase() == SaveStatus.Phase.FAILED)
                        .problem())
                .contains("cannot publish to " + Ledger.ENTRIES.topic());
    }

    @Test
    void aRestoreThatWaitsForAnOpenTransactionSaysSo() {
        operator.client().save("", _ -> {});
        SaveStatus saved = awaitSavepoint(save -> save.phase() == SaveStatus.Phase.DONE);
        cluster.machines().forEach(Machine::losePower);
        world.timeline().runFor(SECONDS);
        cluster.kafka().empty(Cluster.TOPICS.control());
        cluster.kafka().empty(Cluster.TOPICS.journal());
        cluster.kafka().grow(Ledger.INPUT, 2 * scenario.partitions());
        SimTransaction transaction = new SimTransaction(
                world, cluster.kafka().partitions(Ledger.INPUT).getFirst());
        transaction.send(new OutputRecords.Entry(new byte[1], new byte[1], List.of()));

        cluster.startFrom(
                new Origin(saved.id(), JobSchema.of(cluster.job(), List.of()), false, _ -> {}).allowingRepeats());
        cluster.machines().forEach(cluster::boot);
        world.timeline().runFor(10 * SECONDS);
        List<Result<JobStatus>> answers = new ArrayList<>();
        cluster.connect(new SimLoop(world, "asker")).status(answers::add);
        await("an answer", () -> !answers.isEmpty());

        assertThat(answers.getFirst().toString()).contains("events-0", "an open transaction");
        transaction.abort();
        await("the job to be created", () -> operator.status().isPresent());
    }

    @Test
    void aDeposedLeaderDoesNotTakeWhatItsSuccessorCollectedForLost() {
        List<CoverageMark> seen = new ArrayList<>();
        cluster.witness((_, rare) -> seen.add(rare));
        snapshotUntil(() -> cluster.store().runs().size() >= scenario.partitions());
        Set<String> leader =
                Set.of(cluster.machineAt(status().controller()).orElseThrow().host());
        Set<String> allButTheStore = Stream.concat(
                        Stream.of(Weather.KAFKA), cluster.workers().stream().map(Machine::host))
                .collect(toSet());
        List<String> known = cluster.store().runs();

        var _ = world.weather().cut(leader, allButTheStore);
        var _ = world.weather().cut(allButTheStore, leader);
        snapshotUntil(() -> !cluster.store().runs().containsAll(known));
        world.timeline().runFor(2 * scenario.settings().collectionInterval().toNanos());

        assertThat(seen).contains(CoverageMark.RUN_COLLECTED).doesNotContain(CoverageMark.LOST_RUN_NOTICED);
    }

    private void restartEverything() {
        cluster.machines().forEach(Machine::losePower);
        await("no status", () -> operator.status().isEmpty());
        cluster.machines().forEach(cluster::boot);
    }

    private long endsOfTheInput() {
        return cluster.kafka().partitions(Ledger.INPUT).stream()
                .mapToLong(partition -> partition.extent().end())
                .sum();
    }

    private JobStatus status() {
        return operator.status().orElseThrow();
    }

    private List<JobStatus> watchFor(long nanos) {
        List<JobStatus> seen = new ArrayList<>();
        for (long waited = 0; waited < nanos; waited += 100 * MILLIS) {
            world.timeline().runFor(100 * MILLIS);
            operator.status().ifPresent(seen::add);
        }
        return seen;
    }
}
