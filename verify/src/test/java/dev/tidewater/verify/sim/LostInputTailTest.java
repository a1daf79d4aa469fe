package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.engine.protocol.SaveStatus;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.jobs.Ledger;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Trace;
import dev.tidewater.verify.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An input loses its tail and grows over the loss, while nobody who had read that tail is there to see it. */
class LostInputTailTest extends StagedJob {
    @BeforeEach
    void processSomeInput() {
        Trace.silence();
        cluster.start();
        operator.watch();
        await(
                "all to join",
                () -> status(job -> job.workers().size() == cluster.workers().size()));
        operator.client().command(new Command.Rescale(4), _ -> {});
        senders.touchEveryKey();
        senders.touchEveryKey();
        awaitTheEndOfTheInput();
    }

    @Test
    void workersThatRestartNoticeItAndGoOnFromWhereTheOperatorSays() {
        cluster.workers().forEach(Machine::losePower);
        long cut = loseTheTailAndGrowOverIt();
        cluster.workers().forEach(cluster::boot);

        awaitBlock();
        resetTo(cut);
        awaitTheEndOfTheInput();
    }

    @Test
    void aLossThatWasSeenButNeverLoggedIsFoundAgain() {
        cluster.controllers().forEach(Machine::losePower);
        loseTheTailAndGrowOverIt();
        world.timeline().runFor(5 * Timeline.SECONDS);
        cluster.workers().forEach(Machine::losePower);
        cluster.machines().forEach(cluster::boot);

        awaitBlock();
    }

    @Test
    void aJobFromASavepointOfBeforeTheLossNoticesIt() {
        operator.client().save("", _ -> {});
        SavepointId savepoint =
                awaitSavepoint(save -> save.phase() == SaveStatus.Phase.DONE).id();
        cluster.machines().forEach(Machine::losePower);
        world.timeline().runFor(2 * World.LONGEST_DELAY_NANOS);
        cluster.kafka().empty(Cluster.TOPICS.control());
        cluster.kafka().empty(Cluster.TOPICS.journal());
        cluster.store().names().removeIf(name -> !name.startsWith("savepoint."));
        long cut = loseTheTailAndGrowOverIt();

        cluster.startFrom(new Origin(savepoint, JobSchema.of(cluster.job(), List.of()), false, why -> {
                    throw new AssertionError(why);
                })
                .allowingRepeats());
        cluster.machines().forEach(cluster::boot);
        world.timeline().runFor(30 * Timeline.SECONDS);
        operator.client().command(new Command.Rescale(4), _ -> {});

        awaitBlock();
        resetTo(cut);
        awaitTheEndOfTheInput();
    }

    @Test
    void aSecondLossIsNoticedThoughNothingWasReadAfterTheFirstWasAccepted() {
        input().electUncleanly(2, (_, _) -> {});
        awaitBlock();
        resetTo(input().extent().end());
        awaitTheEndOfTheInput();

        cluster.workers().forEach(Machine::losePower);
        loseTheTailAndGrowOverIt();
        cluster.workers().forEach(cluster::boot);

        awaitBlock();
    }

    @Test
    void electionsThatLoseNothingBlockNothing() {
        for (int election = 0; election < 3; election++) {
            cluster.workers().forEach(Machine::losePower);
            input().electUncleanly(0, (_, _) -> {});
            input().electUncleanly(0, (_, _) -> {});
            senders.touchEveryKey();
            cluster.workers().forEach(cluster::boot);
            awaitTheEndOfTheInput();
        }
    }

    /** Returns where the new records begin. */
    private long loseTheTailAndGrowOverIt() {
        long read = input().extent().end();
        assertThat(input().electUncleanly(2, (_, _) -> {})).isPositive();
        long cut = input().extent().end();
        senders.touchEveryKey();
        assertThat(input().extent().end()).isGreaterThan(read);
        return cut;
    }

    private void awaitBlock() {
        await(
                "the block",
                () -> status(job -> job.problems().stream()
                        .map(Problem::text)
                        .anyMatch(problem -> problem.contains("reset-input"))));
        world.timeline().runFor(10 * Timeline.SECONDS);
    }

    private void resetTo(long offset) {
        List<Result<RemedyAnswer>> answers = new ArrayList<>();
        Remedy reset = new Remedy.ResetInput("", false, List.of(new InputState.Position(0, offset)));
        operator.client().remedy(reset, true, answers::add);
        await("an answer", () -> !answers.isEmpty());
        assertThat(answers.getFirst().map(RemedyAnswer::kind)).isEqualTo(Result.ok(RemedyAnswer.Kind.APPLIED));
    }

    private void awaitTheEndOfTheInput() {
        world.timeline().runFor(5 * Timeline.SECONDS);
        await("the end of the input", () -> status(job -> job.problems().isEmpty() && isAtTheEnd(job.ranges())));
        world.timeline().runFor(5 * Timeline.SECONDS);
    }

    private boolean isAtTheEnd(List<RangeStatus> ranges) {
        List<Long> offsets = ranges.stream()
                .filter(range -> range.range().partition() == 0)
                .map(RangeStatus::offset)
                .distinct()
                .toList();
        return offsets.equals(List.of(input().extent().end()));
    }

    private SimPartition input() {
        return cluster.kafka().partitions(Ledger.INPUT).getFirst();
    }

    private boolean status(Predicate<JobStatus> reached) {
        return operator.status().filter(reached).isPresent();
    }
}
