package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.port.Network;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.verify.sim.check.FenceChecker;
import dev.tidewater.verify.sim.check.OwnershipChecker;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.jobs.Ledger;
import dev.tidewater.verify.sim.jobs.LedgerResult;
import dev.tidewater.verify.sim.ports.SimLoop;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Trace;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One way out must not spoil another, nor wait for it. */
class RemediesTogetherTest extends StagedJob {
    private final List<ControlEvent> decided = new ArrayList<>();

    @BeforeEach
    void runTheJob() {
        Trace.silence();
        FenceChecker fences = new FenceChecker(world.coverage(), new OwnershipChecker(world.coverage(), _ -> {}));
        fences.listen(decided::add);
        cluster.kafka().observe(fences);
        cluster.start();
        operator.watch();
        await(
                "all to join",
                () -> status(job -> job.workers().size() == cluster.workers().size()));
        operator.client().command(new Command.Rescale(4), _ -> {});
        await("the job to run", () -> status(job -> job.running() && job.plan().finished()));
    }

    @Test
    void aSkipDoesNotOutliveTheLogThatItWasMeantFor() {
        processSomeInput();
        CallSite next = siteAt(input().extent().end());
        assertThat(order(new Remedy.SkipRecord(next, false, true))).isEqualTo(RemedyAnswer.Kind.APPLIED);
        loseTheInputsTail();
        senders.touchEveryKey();
        senders.touchEveryKey();
        assertThat(input().extent().end()).isGreaterThan(next.offset());

        decided.clear();
        assertThat(order(new Remedy.ResetInput("", true, List.of()))).isEqualTo(RemedyAnswer.Kind.APPLIED);

        assertThat(decided.stream().takeWhile(event -> !(event instanceof ControlEvent.InputChanged)))
                .hasAtLeastOneElementOfType(ControlEvent.RemedySpent.class);
    }

    @Test
    void aWorkerThatIsStuckInADeletedTopicGetsNoRecordOfTheNewOneSkipped() {
        Epoch before = newestEpoch();
        cluster.kafka().recreate(Ledger.INPUT, scenario.partitions());
        awaitProblem("reset-input");
        assertThat(order(new Remedy.ResetInput("", false, List.of()))).isEqualTo(RemedyAnswer.Kind.APPLIED);
        world.timeline().runFor(5 * Timeline.SECONDS);
        Remedy skip = new Remedy.SkipRecord(siteAt(3), false, false);
        Network network = cluster.bind(new SimLoop(world, "stuck"));

        reportStuck(network, before);
        assertThat(order(skip)).isEqualTo(RemedyAnswer.Kind.REFUSED);
        assertThat(operator.status().orElseThrow().problems())
                .map(Problem::text)
                .noneMatch(problem -> problem.contains("skip-record"));

        reportStuck(network, newestEpoch());
        assertThat(order(skip)).isEqualTo(RemedyAnswer.Kind.APPLIED);
    }

    /** The log grows back over the loss, and a job that started from the savepoint could not tell. */
    @Test
    void noSavepointIsTakenOfOffsetsThatKafkaHasLost() {
        processSomeInput();
        loseTheInputsTail();
        operator.client().save("", _ -> {});
        world.timeline().runFor(5 * Timeline.SECONDS);
        assertThat(decided).doesNotHaveAnyElementsOfTypes(ControlEvent.SaveBegun.class);

        assertThat(order(new Remedy.ResetInput("", true, List.of()))).isEqualTo(RemedyAnswer.Kind.APPLIED);
        operator.client().save("", _ -> {});
        await("the savepoint", () -> decided.contains(new ControlEvent.SaveEnded(Optional.empty())));
    }

    /** An output is resumed by fencing its worker, and a lost journal takes no fence. */
    @Test
    void outputsCanBeResumedWhileTheJournalIsReplaced() {
        cluster.kafka()
                .observe((partition, _, entry) ->
                        LedgerResult.decode(partition, entry).ifPresent(exactlyOnce::check));
        processSomeInput();
        List<String> outputs = List.of(Ledger.TOTALS.topic(), Ledger.ENTRIES.topic());
        List<Runnable> cures =
                outputs.stream().map(cluster.kafka()::takeOffline).toList();
        senders.touchEveryKey();
        world.timeline().runFor(20 * Timeline.SECONDS);
        outputs.forEach(topic -> cluster.kafka().recreate(topic, scenario.outputPartitions()));
        cluster.kafka().empty(Cluster.TOPICS.journal());

        cures.forEach(Runnable::run);
        awaitProblem("resume-output");
        awaitProblem("replace-journal");
        world.timeline().runFor(10 * Timeline.SECONDS);

        assertThat(order(resend(outputs.getFirst()))).isEqualTo(RemedyAnswer.Kind.APPLIED);
        assertThat(order(new Remedy.ReplaceJournal())).isEqualTo(RemedyAnswer.Kind.APPLIED);
        world.timeline().runFor(5 * Timeline.SECONDS);
        assertThat(order(resend(outputs.getLast()))).isEqualTo(RemedyAnswer.Kind.APPLIED);

        progress.await("every result", () -> progress.unrest().or(exactlyOnce::missing));
    }

    private void processSomeInput() {
        senders.touchEveryKey();
        world.timeline().runFor(5 * Timeline.SECONDS);
    }

    private static Remedy resend(String topic) {
        return new Remedy.ResumeOutput(topic, Optional.empty(), false, Optional.empty());
    }

    private void reportStuck(Network network, Epoch newest) {
        Message report = new Message.Stuck(
                Cluster.TOPICS.job(),
                "stuck",
                Optional.of(siteAt(3)),
                "a frame",
                Optional.of(newest),
                Optional.empty());
        cluster.controllers()
                .forEach(controller ->
                        network.send(controller.address(0), Network.Lane.URGENT, Message.FORMAT.encode(report)));
        world.timeline().runFor(Timeline.SECONDS);
    }

    private Epoch newestEpoch() {
        return operator.status().orElseThrow().ranges().stream()
                .map(RangeStatus::epoch)
                .max(Epoch::compareTo)
                .orElseThrow();
    }

    private void loseTheInputsTail() {
        input().truncate(0);
        await(
                "the loss to be logged",
                () -> decided.stream()
                        .anyMatch(event -> event instanceof ControlEvent.InputChanged changed
                                && !changed.state().truncated().isEmpty()));
    }

    private SimPartition input() {
        return cluster.kafka().partitions(Ledger.INPUT).getFirst();
    }

    private CallSite siteAt(long offset) {
        return CallSite.ofRecord(cluster.job().stages().getFirst().name(), new Partition(Ledger.INPUT, 0), offset);
    }

    private RemedyAnswer.Kind order(Remedy remedy) {
        List<Result<RemedyAnswer>> answers = new ArrayList<>();
        operator.client().remedy(remedy, true, answers::add);
        await("an answer", () -> !answers.isEmpty());
        return ((Result.Ok<RemedyAnswer>) answers.getFirst()).value().kind();
    }

    private void awaitProblem(String text) {
        await(
                text,
                () -> status(
                        job -> job.problems().stream().map(Problem::text).anyMatch(problem -> problem.contains(text))));
    }

    private boolean status(Predicate<JobStatus> reached) {
        return operator.status().filter(reached).isPresent();
    }
}
