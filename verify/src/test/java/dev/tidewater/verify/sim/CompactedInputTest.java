package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.ports.SimTransaction;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A stage that counts events reads a topic that is compacted. */
class CompactedInputTest extends StagedCounts {
    @Test
    void whatWasRemovedBeforeTheJobExistedIsPassedByAnyOwner() {
        count(3);
        only(INPUT).compactByKey();
        startOneWorker();
        restart(cluster.machines());
        count(1);
        pass(60);

        assertRight(2);
        assertThat(problems()).isEmpty();
    }

    @Test
    void whatHasBeenReadMayBeRemoved() {
        startAndCountTwo();
        only(INPUT).compactByKey();
        restart(cluster.workers());
        count(1);
        pass(60);

        assertRight(3);
        assertThat(problems()).isEmpty();
    }

    @Test
    void itCountsUpToTheLossAndGoesOnOnceThatIsGivenUp() {
        startAndCountTwo();
        cluster.workers().forEach(Machine::kill);
        send("other", "count");
        count(3);
        only(INPUT).compactByKey();
        cluster.workers().forEach(cluster::boot);
        pass(60);
        assertThat(counts()).containsExactly(1L, 2L, 1L);

        Remedy reset = new Remedy.ResetInput("", false, List.of(new InputState.Position(0, 5)));
        assertThat(order(reset).kind()).isEqualTo(RemedyAnswer.Kind.APPLIED);
        pass(10);

        assertThat(counts()).containsExactly(1L, 2L, 1L, 3L);
        assertThat(problems()).isEmpty();
    }

    @Test
    void aResetToTheLatestKeepsAllOfATransactionThatIsOpen() {
        startAndCountTwo();
        cluster.workers().forEach(Machine::kill);
        count(3);
        only(INPUT).compactByKey();
        cluster.workers().forEach(cluster::boot);
        pass(60);
        Entry event = new Entry(Codecs.STRING.encode("key"), Codecs.STRING.encode("count"), List.of());
        SimTransaction transaction = new SimTransaction(world, only(INPUT));
        transaction.send(event);
        pass(1);

        assertThat(order(new Remedy.ResetInput("", true, List.of())).kind()).isEqualTo(RemedyAnswer.Kind.APPLIED);
        transaction.send(event);
        transaction.commit();
        pass(10);

        assertRight(4);
        assertThat(problems()).isEmpty();
    }

    @Test
    void aJobFromASavepointIsBlockedByWhatWasRemovedSince() {
        startAndCountTwo();
        SavepointId savepoint = saveAndLoseTheJob();
        // A fetch may end within a longer gap, and the problem then names only its start.
        count(2);
        only(INPUT).compactByKey();

        cluster.startFrom(new Origin(savepoint, JobSchema.of(cluster.job(), List.of()), false, why -> {
                    throw new AssertionError(why);
                })
                .allowingRepeats());
        cluster.machines().forEach(cluster::boot);
        pass(15);
        rescaleToOne();

        assertRight(2);
        assertThat(problems()).anyMatch(problem -> problem.contains("compaction has removed offsets 2 to 2"));
    }
}
