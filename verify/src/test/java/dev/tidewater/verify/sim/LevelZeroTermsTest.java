package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.wire.FeatureLevels;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.ports.SimPartition;
import org.junit.jupiter.api.Test;

/** This build closes a term that an older one has left with its third result committed and unpublished. */
class LevelZeroTermsTest extends StagedCounts {
    @Test
    void aTermOfLevelZeroLeavesNoResultToItsHeirsSoTheRaiseWaitsForTheOutput() {
        Runnable mendOutput = stopWithAnUnpublishedResultAt(0);

        startThisBuild();
        assertThat(level()).isZero();

        mendOutput.run();
        pass(30);
        count(1);
        assertThat(level()).isPositive();
        assertRight(4);
    }

    @Test
    void itsFloorIsNotTrustedAcrossAnElection() {
        stopWithAnUnpublishedResultAt(0).run();
        emptyAndReassignTheOutput();

        startThisBuild();

        assertRight(2);
        assertThat(problems()).anyMatch(problem -> problem.contains("resume-output"));
    }

    @Test
    void thatOfALaterLevelIs() {
        stopWithAnUnpublishedResultAt(1).run();
        emptyAndReassignTheOutput();

        startThisBuild();

        assertRight(3);
        assertThat(problems()).isEmpty();
    }

    /** Returns what brings the output back. */
    private Runnable stopWithAnUnpublishedResultAt(int level) {
        cluster.installTidewater(_ -> new FeatureLevels(level, level));
        startAndCountTwo();
        Runnable mendOutput = cluster.kafka().takeOffline(COUNTS.topic());
        count(1);
        cluster.machines().forEach(Machine::kill);
        pass(1);
        return mendOutput;
    }

    private void emptyAndReassignTheOutput() {
        SimPartition output = only(COUNTS.topic());
        output.trim(2);
        output.rebuildFromRecords();
    }

    private void startThisBuild() {
        cluster.installTidewater(_ -> FeatureLevels.OF_THIS_BUILD);
        cluster.machines().forEach(cluster::boot);
        pass(60);
    }

    private int level() {
        return operator.status().orElseThrow().features().orElseThrow().level();
    }
}
