package dev.tidewater.engine.worker.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.worker.commit.CommitScheduler.Intake;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CommitSchedulerTest {
    private static final Intake FINISHED = new Intake(false, 0);

    private final CommitScheduler cadence = new CommitScheduler(Duration.ofNanos(100), false, 0);

    @Test
    void aFinishedRoundIsCommittedAtOnce() {
        cadence.onAdvanced(90);

        assertThat(cadence.dueNanos(FINISHED, 10)).isEqualTo(90);
    }

    @Test
    void aStragglerIsWaitedForOnlyAQuarterOfAnIntervalAndThenGetsItsOwnCommit() {
        cadence.onAdvanced(100);
        cadence.onAdvanced(120);
        assertThat(cadence.dueNanos(new Intake(true, 0), 10)).isEqualTo(125);

        cadence.onSealed(125, 10, 1);
        cadence.onAdvanced(130);
        assertThat(cadence.dueNanos(FINISHED, 11)).isEqualTo(175);
    }

    @Test
    void aCommitGrowsOnlyWhileItIsSmallBesideTheBacklog() {
        cadence.onSealed(0, 1000, 1);
        cadence.onAdvanced(1);

        assertThat(cadence.dueNanos(new Intake(true, 8000), 1999)).isEqualTo(400);
        assertThat(cadence.dueNanos(new Intake(true, 8000), 2000)).isEqualTo(50);
    }

    @Test
    void hopsAreQuickOnlyWhileCommitsPublishFewBatches() {
        CommitScheduler hopping = new CommitScheduler(Duration.ofMillis(25), true, 0);
        IntStream.range(0, 100).forEach(_ -> hopping.onSealed(0, 0, 4 * 200_000));
        hopping.onAdvanced(1);
        assertThat(hopping.dueNanos(FINISHED, 1)).isEqualTo(2_000_000);

        hopping.onSealed(0, 0, 960 * 200_000);
        hopping.onAdvanced(1);
        assertThat(hopping.dueNanos(FINISHED, 1)).isEqualTo(12_500_000);
        assertThat(hopping.hopNanos()).isEqualTo(hopping.roundNanos());
    }

    @Test
    void readersAloneCauseOneCommitAnInterval() {
        assertThat(cadence.dueNanos(FINISHED, 0)).isEqualTo(100);
    }
}
