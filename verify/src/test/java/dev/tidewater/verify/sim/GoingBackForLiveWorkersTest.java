package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.ports.SimPartition;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The journal is lost while the worker runs and the leader does not have its reports. To go back would repeat its results. */
class GoingBackForLiveWorkersTest extends StagedCounts {
    @BeforeEach
    void countAfterASnapshot() {
        startAndCountTwo();
        pass(70);
        count(1);
    }

    @Test
    void aNewLeaderGivesTheWorkersTimeToFindIt() {
        Runnable resume = pauseTheWorkerAndReplaceTheLeader();
        RemedyAnswer first = firstAnswerToGoingBack();
        resume.run();

        assertThat(first.kind()).as(first.text()).isEqualTo(RemedyAnswer.Kind.REFUSED);
        assertThat(first.text()).contains("may still run");
        replaceAndCountOne();
    }

    /** The orders go on after the worker has woken, so they replace the journal. None may go back. */
    @Test
    void alsoIfOrdersOverlap() {
        Runnable resume = pauseTheWorkerAndReplaceTheLeader();
        List<RemedyAnswer> answers = new ArrayList<>();
        for (int tries = 0; tries < 1_000 && answers.isEmpty(); tries++) {
            askToGoBack(answers, () -> {});
            world.timeline().runFor(100 * MILLIS);
        }
        resume.run();
        for (int tries = 0; tries < 100; tries++) {
            askToGoBack(answers, () -> {});
            world.timeline().runFor(100 * MILLIS);
        }

        assertThat(answers.getFirst().kind()).isEqualTo(RemedyAnswer.Kind.REFUSED);
        assertThat(answers.getFirst().text()).contains("may still run");
        assertThat(answers)
                .filteredOn(answer -> answer.kind() == RemedyAnswer.Kind.APPLIED)
                .isNotEmpty()
                .allMatch(answer -> answer.text().contains("Nothing is lost"));
        countOne();
    }

    @Test
    void aWorkerWhoseFenceFoundNoJournalIsNotGivenUp() {
        pauseUntilItIsBeingFenced().run();
        pass(10);

        assertThat(problems()).noneMatch(problem -> problem.contains("--go-back"));
        assertThat(problems()).anyMatch(problem -> problem.contains("Restart the leading controller"));
        assertThat(order(new Remedy.ReplaceJournal(true)).kind()).isEqualTo(RemedyAnswer.Kind.REFUSED);
        restart(cluster.controllers());
        replaceAndCountOne();
    }

    @Test
    void oneThatIsThenStoppedGoesBack() {
        pauseUntilItIsBeingFenced().run();
        pass(10);
        cluster.workers().forEach(Machine::kill);
        pass(10);
        cluster.workers().forEach(cluster::boot);

        goBackAndCountOne();

        assertThat(counts()).containsExactly(1L, 2L, 3L, 3L, 4L);
    }

    private Runnable pauseTheWorkerAndReplaceTheLeader() {
        cluster.kafka().empty(Cluster.TOPICS.journal());
        pass(10);
        Runnable resume = cluster.workers().getFirst().loop().pause();
        restart(cluster.controllers());
        return resume;
    }

    private Runnable pauseUntilItIsBeingFenced() {
        cluster.ensureWorkers(2);
        pass(5);
        Runnable resume = cluster.workers().getFirst().loop().pause();
        pass(1);
        SimPartition journal = only(Cluster.TOPICS.journal());
        long endBeforeTheFence = journal.writtenEnd();
        for (int steps = 0; journal.writtenEnd() == endBeforeTheFence; steps++) {
            assertThat(steps).as("tenths of a millisecond without a fence").isLessThan(600_000);
            world.timeline().runFor(MILLIS / 10);
        }
        cluster.kafka().empty(Cluster.TOPICS.journal());
        pass(5);
        return resume;
    }

    /** That of the first leader that knows of the loss. It asks one at a time, since an order that was still on its way could be applied later. */
    private RemedyAnswer firstAnswerToGoingBack() {
        List<RemedyAnswer> answers = new ArrayList<>();
        AtomicBoolean isAsking = new AtomicBoolean();
        for (int tries = 0; tries < 100_000 && answers.isEmpty(); tries++) {
            if (!isAsking.getAndSet(true)) {
                askToGoBack(answers, () -> isAsking.set(false));
            }
            world.timeline().runFor(MILLIS);
        }
        return answers.getFirst();
    }

    /** Keeps the answer unless the leader knows of no loss. */
    private void askToGoBack(List<RemedyAnswer> answers, Runnable then) {
        operator.client().remedy(new Remedy.ReplaceJournal(true), true, result -> {
            then.run();
            if (result instanceof Result.Ok<RemedyAnswer>(RemedyAnswer answer)
                    && !answer.text().contains("is still the one")) {
                answers.add(answer);
            }
        });
    }

    private void replaceAndCountOne() {
        pass(30);
        RemedyAnswer answer = order(new Remedy.ReplaceJournal(false));
        assertThat(answer.kind()).as(answer.text()).isEqualTo(RemedyAnswer.Kind.APPLIED);
        countOne();
    }

    private void countOne() {
        pass(30);
        count(1);
        pass(10);
        assertThat(problems()).isEmpty();
        assertRight(4);
    }
}
