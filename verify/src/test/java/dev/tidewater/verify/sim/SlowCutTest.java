package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.protocol.SaveStatus;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.world.Timeline;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A savepoint is slow to be cut or copied, so the job has long left the checkpoints in it behind. */
class SlowCutTest extends StagedJob {
    private static final int TIMEOUT_SECONDS = 30;

    SlowCutTest() {
        super(Scenario.ofFleet(8, patientAndQuickToCollect()));
    }

    @Test
    void whatTheEarlyCheckpointsNeedIsNotCollectedMeanwhile() {
        startAndServeEveryKey();
        keepBusy(3);
        String slow = operator.status().orElseThrow().workers().stream()
                .filter(worker -> !worker.ranges().isEmpty())
                .findFirst()
                .orElseThrow()
                .info()
                .id();
        Runnable resume = cluster.workers().stream()
                .filter(machine -> slow.equals(machine.workerId()))
                .findFirst()
                .orElseThrow()
                .loop()
                .pause();

        operator.client().save("", _ -> {});
        keepBusy(TIMEOUT_SECONDS * 2 / 3);
        assertThat(awaitSavepoint(_ -> true))
                .matches(
                        save -> save.phase() == SaveStatus.Phase.CUTTING
                                && save.problem().isEmpty(),
                        "is still in its first attempt");
        resume.run();

        assertItCompletes();
    }

    @Test
    void norIsWhatThePartsNeedWhileTheyCannotBeCopied() {
        startAndServeEveryKey();
        keepBusy(3);
        Runnable mend = cluster.store().refuse(name -> name.startsWith("savepoint."));

        operator.client().save("", _ -> {});
        keepBusy(TIMEOUT_SECONDS * 2 / 3);
        assertThat(awaitSavepoint(_ -> true).phase()).isEqualTo(SaveStatus.Phase.COPYING);
        mend.run();

        assertItCompletes();
    }

    private void assertItCompletes() {
        SaveStatus ended = awaitSavepoint(
                save -> save.phase() == SaveStatus.Phase.DONE || save.phase() == SaveStatus.Phase.FAILED);
        assertThat(ended.phase()).as(ended.problem()).isEqualTo(SaveStatus.Phase.DONE);
    }

    private void keepBusy(int seconds) {
        for (int second = 0; second < seconds; second++) {
            senders.touchEveryKey();
            world.timeline().runFor(Timeline.SECONDS);
        }
    }

    private static Settings patientAndQuickToCollect() {
        Settings usual = Settings.DEFAULTS;
        Duration snapshotAge = Duration.ofSeconds(2);
        Duration collectionInterval = Duration.ofMillis(500);
        return new Settings(
                usual.commitInterval(),
                usual.commitBytes(),
                usual.cacheBytes(),
                usual.snapshotJournalBytes(),
                snapshotAge,
                usual.blockBytes(),
                usual.transferChunkBytes(),
                0,
                usual.moveDeadline(),
                Duration.ofSeconds(TIMEOUT_SECONDS),
                collectionInterval,
                usual.callTimeout());
    }
}
