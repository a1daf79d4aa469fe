package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An output loses the count 2 in an unclean election, while no record is on its way. */
class CutBackOutputTest extends StagedCounts {
    @BeforeEach
    void start() {
        startAndCountTwo();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void eitherRemedyIsEnough(boolean acceptsTheLoss) {
        loseTheSecond();
        count(2);
        pass(10);
        assertThat(counts()).containsExactly(1L);

        apply(
                acceptsTheLoss
                        ? new Remedy.AcceptLoss()
                        : new Remedy.ResumeOutput(COUNTS.topic(), Optional.empty(), false, Optional.empty()));

        assertThat(problems()).isEmpty();
        assertThat(counts()).containsExactly(1L, 3L, 4L);
    }

    @Test
    void aLossThatWasAcceptedBeforeTheNextResultBlocksNothing() {
        loseTheSecond();
        pass(10);
        apply(new Remedy.AcceptLoss());

        count(1);
        pass(10);

        assertThat(problems()).isEmpty();
        assertThat(counts()).containsExactly(1L, 3L);
    }

    @Test
    void aWorkerWhoseFloorIsTooHighGoesOnByItselfAndTheLossIsStillReported() {
        restart(cluster.workers());
        pass(10);
        loseTheSecond();

        count(1);
        pass(20);

        assertThat(counts()).containsExactly(1L, 3L);
        assertThat(problems()).singleElement().asString().contains("are gone from counts-0", "accept-loss");
    }

    @Test
    void aRecordThatWasWrittenBelowTheFloorOfItsCommitIsNotTakenForUnwritten() {
        restart(cluster.workers());
        pass(10);
        loseTheSecond();
        send("key", "count");
        SimPartition output = only(COUNTS.topic());
        world.timeline().runUntil(() -> output.writtenEnd() == 2, 10 * Timeline.SECONDS);

        cluster.machines().forEach(Machine::losePower);
        pass(1);
        output.trim(2);
        output.rebuildFromRecords();
        cluster.machines().forEach(cluster::boot);
        pass(60);

        assertThat(counts()).containsExactly(1L, 3L);
        assertThat(problems()).anyMatch(problem -> problem.contains("resume-output"));
    }

    private void loseTheSecond() {
        assertThat(only(COUNTS.topic()).electUncleanly(1, (_, _) -> {})).isOne();
    }

    private void apply(Remedy remedy) {
        assertThat(order(remedy).kind()).isEqualTo(RemedyAnswer.Kind.APPLIED);
    }
}
