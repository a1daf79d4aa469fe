package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.JoinOrder;
import dev.tidewater.engine.storage.savepoint.Catalog;
import dev.tidewater.engine.storage.savepoint.FinishedCopies;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.JobSchema;
import java.io.IOException;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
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
        write(INPUT, "ann", 0, nowMillis() - DAY_MILLIS);
        setRow("ann", 1);
        restore(saved, false);

        assertHealthyWith(1L);
    }

    @Test
    void aStreamThatHadBeenQuietStillSeesTheRowsOfItsTime() {
        setRow("ann", 1);
        startOneWorker();
        SavepointId saved = saveAndLoseTheJob();
        sendBacklog();
        restore(saved, false);

        assertHealthyWith(1L, 2L, 0L);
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

        order(new Remedy.OrderJoin("joined", JoinOrder.STAMPS));
        write(INPUT, "ann", 0, beforeTheChangeMillis);
        order(PASS_THE_GAPS);

        assertHealthyWith(1L, 1L);
    }

    @Test
    void aPartitionThatTheTableHasGainedSinceIsNoFirstLoad() {
        String key = keyIn(1, 2);
        setRow(key, 7);
        SavepointId saved = joinOneAndSave();
        cluster.kafka().grow(ROWS, 2);
        setRow(key, 2);
        lookUp(key);
        setRow(key, null);
        restore(saved, false);

        assertHealthyWith(1L, 2L);
    }

    @Test
    void anImportThatStartsAtTheEarliestRecordsLoadsAGrownTableWhole() throws IOException {
        String key = keyIn(1, 2);
        setRow(key, 1);
        cluster.kafka().grow(ROWS, 2);
        cluster.ensureWorkers(1);
        operator.watch();
        restore(importNothing(), false);
        lookUp(key);

        assertHealthyWith(1L);
    }

    /** A range that waits for its table stands at its own first record, which may lie behind another range's. */
    @Test
    void aStreamHasNotBegunIfOnlySomeRangesOfAPartitionArePastItsStart() throws IOException {
        setRow("other", 1);
        setRow("ann", 1);
        write(INPUT, "ann", 0, nowMillis() - DAY_MILLIS);
        write(INPUT, "ann", 0, nowMillis() - DAY_MILLIS);
        cluster.ensureWorkers(1);
        operator.watch();
        int half = Keys.HASH_LIMIT / 2;

        SavepointId saved = importWith(
                1,
                partition -> List.of(
                        Checkpoint.empty(new Epoch(0), new Range(partition, new Slice(0, half)), 0),
                        Checkpoint.empty(
                                new Epoch(0),
                                new Range(partition, new Slice(half, Keys.HASH_LIMIT)),
                                cluster.job().stages().get(partition).isInternal() ? 0 : 1)));

        cluster.startFrom(
                new Origin(saved, JobSchema.of(cluster.job(), List.of()), false, Assertions::fail).onTheSameInput());
        cluster.machines().forEach(cluster::boot);
        rescaleToOne();

        assertThat(counts()).containsOnly(1L);
    }

    private SavepointId importNothing() throws IOException {
        return importWith(2, partition -> List.of(Checkpoint.empty(new Epoch(0), Range.whole(partition), 0)));
    }

    private SavepointId importWith(int tablePartitions, IntFunction<List<Checkpoint>> partsOf) throws IOException {
        List<Savepoint.Input> inputs = cluster.job().stages().stream()
                .map(stage -> new Savepoint.Input(
                        stage.name(),
                        stage.input(),
                        stage.isInternal(),
                        stage.input().equals(ROWS) ? tablePartitions : 1))
                .toList();
        List<Checkpoint> parts = IntStream.range(
                        0, inputs.stream().mapToInt(Savepoint.Input::partitions).sum())
                .mapToObj(partsOf)
                .flatMap(List::stream)
                .toList();
        SavepointId id = new SavepointId("imported");
        new Catalog(cluster.store().connect("operator"))
                .publish(new Savepoint(id, "", "", 0, inputs, List.of(JobSchema.of(cluster.job(), List.of())), parts));
        return id;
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
}
