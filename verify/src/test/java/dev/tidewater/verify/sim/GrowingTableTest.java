package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.JoinWaitsTest.ROWS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The table of a running join gains a second partition, to which its one key moves. Each result is the row that an event saw. */
class GrowingTableTest extends StagedCounts {
    private static final long TOMBSTONE_SECONDS = 120;

    private final String key = IntStream.iterate(0, number -> number + 1)
            .mapToObj(number -> "k" + number)
            .filter(each -> scenario.partitionOf(each, 2) == 1)
            .findFirst()
            .orElseThrow();

    GrowingTableTest() {
        super(JoinWaitsTest.joining());
    }

    @BeforeEach
    void start() {
        cluster.kafka().setTombstoneRetentionMillis(1000 * TOMBSTONE_SECONDS);
        startOneWorker();
    }

    @Test
    void aBackfillWaitsForTheRowsOfAPartitionThatWasAddedDuringTheFirstLoad() {
        cluster.workers().forEach(Machine::kill);
        setRow(98);
        setRow(99);
        partitionOfTheKey().compactByKey();
        cluster.kafka().grow(ROWS, 2);
        only(INPUT).produce(List.of(entryOf("old event")), world.timeline().wallMillis() - 86_400_000, 0);
        setRow(1);
        cluster.workers().forEach(cluster::boot);
        pass(30);

        assertRight(1);
    }

    @Test
    void anEventSeesARowThatWentToTheNewPartitionBeforeTheJobHadNoticedThat() {
        // The job also looks for a growth now and then, so the growth comes at several times between two looks.
        for (int millis = 0; millis < 2_000; millis += 350) {
            GrowingTableTest run = new GrowingTableTest();
            run.start();
            run.world.timeline().runFor(millis * Timeline.MILLIS);
            run.loadAndGrow();
            run.setRow(2);
            run.lookUp();

            run.assertRight(2);
            assertThat(run.problems()).isEmpty();
        }
    }

    @Test
    void aYoungGapInTheNewPartitionIsPassedLongAfterTheGrowth() {
        loadAndGrow();
        pass(2 * TOMBSTONE_SECONDS);
        compactDuringAnOutageOf(1);

        assertRight(2);
        assertThat(problems()).isEmpty();
    }

    @Test
    void aGapThereThatMayHaveHeldATombstoneBlocksTheTable() {
        loadAndGrow();
        compactDuringAnOutageOf(TOMBSTONE_SECONDS);

        assertRight(1);
        assertThat(problems()).anyMatch(problem -> problem.contains("may have missed a deletion"));
    }

    private void loadAndGrow() {
        setRow(1);
        lookUp();
        cluster.kafka().grow(ROWS, 2);
    }

    private Entry entryOf(String value) {
        return new Entry(Codecs.STRING.encode(key), Codecs.STRING.encode(value), List.of());
    }

    private void compactDuringAnOutageOf(long seconds) {
        cluster.workers().forEach(Machine::kill);
        setRow(99);
        setRow(2);
        pass(seconds);
        partitionOfTheKey().compactByKey();
        cluster.workers().forEach(cluster::boot);
        pass(30);
        lookUp();
    }

    private void setRow(int row) {
        partitionOfTheKey().produce(List.of(entryOf("" + row)), world.timeline().wallMillis(), 0);
    }

    private SimPartition partitionOfTheKey() {
        return cluster.kafka().partitions(ROWS).getLast();
    }

    private void lookUp() {
        send(key, "look up");
        pass(5);
    }
}
