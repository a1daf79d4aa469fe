package dev.tidewater.verify.sim;

import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.storage.savepoint.FinishedCopies;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.JobSchema;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

/** A job with a plain join starts from a savepoint. Each result is the row that an event saw, or 0. */
class RestoredJoinTest extends StagedRows {
    RestoredJoinTest() {
        super(JoinWaitsTest.joining());
    }

    @Test
    void aBacklogSeesTheRowsOfItsTimeAfterTheRecordsThatWereReadHaveExpired() {
        SavepointId saved = joinOneAndSave();
        only(INPUT).trim(1);
        sendBacklog();
        restore(saved, false);

        assertHealthyWith(1L, 1L, 2L, 0L);
    }

    @Test
    void soItDoesInAnotherTopic() {
        SavepointId saved = joinOneAndSave();
        cluster.kafka().recreate(INPUT, 2);
        sendBacklog();
        restore(saved, true);

        assertHealthyWith(1L, 1L, 2L, 0L);
    }

    @Test
    void soItDoesIfTheUnreadChangesOfTheTableHaveBeenCopied() throws IOException {
        SavepointId saved = joinOneAndSave();
        cluster.kafka().recreate(ROWS, 2);
        new FinishedCopies(cluster.store().connect("operator"))
                .add(saved, cluster.kafka().idOf(ROWS), nowMillis());
        sendBacklog();
        restore(saved, true);

        assertHealthyWith(1L, 1L, 2L, 0L);
    }

    @Test
    void aTableThatIsNewToTheJobIsLoadedFirst() {
        SavepointId saved = joinOneAndSave();
        cluster.kafka().recreate(ROWS, 1);
        lookUp("bob");
        setRow("bob", 2);
        restore(saved, true);

        assertHealthyWith(1L, 2L);
    }

    @Test
    void soIsTheTableOfAStreamThatHadNotBegunThoughItsOffsetIsNotZero() {
        lookUp("expired");
        only(INPUT).trim(1);
        startOneWorker();
        SavepointId saved = saveAndLoseTheJob();
        lookUp("ann");
        setRow("ann", 1);
        restore(saved, false);

        assertHealthyWith(1L);
    }

    @Test
    void theRetentionThatHeldIsKeptAndAWaitForTheTableIsNoNewLoad() {
        cluster.kafka().setTombstoneRetentionMillis(60_000);
        SavepointId saved = joinOneAndSave();
        setRow("bob", 8);
        setRow("bob", 9);
        only(ROWS).compactByKey();
        long beforeTheChangeMillis = nowMillis() - 1_000;
        setRow("ann", 2);
        cluster.kafka().setTombstoneRetentionMillis(DAY_MILLIS);
        restore(saved, false);
        assertBlockedAtAGap();

        write(INPUT, "ann", 0, beforeTheChangeMillis);
        order(PASS_THE_GAPS);

        assertHealthyWith(1L, 1L);
    }

    private SavepointId joinOneAndSave() {
        startOneWorker();
        setRow("ann", 1);
        lookUp("ann");
        return saveAndLoseTheJob();
    }

    private void sendBacklog() {
        lookUp("ann");
        setRow("ann", 2);
        lookUp("ann");
        setRow("ann", null);
        lookUp("ann");
    }

    private void restore(SavepointId saved, boolean freshInput) {
        cluster.startFrom(new Origin(saved, JobSchema.of(cluster.job(), List.of()), freshInput, Assertions::fail)
                .allowingRepeats());
        cluster.machines().forEach(cluster::boot);
        rescaleToOne();
        pass(10);
    }
}
