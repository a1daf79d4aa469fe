package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.JoinWaitsTest.ROWS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.ports.SimPartition;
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
    void growTheTable() {
        cluster.kafka().setTombstoneRetentionMillis(1000 * TOMBSTONE_SECONDS);
        startOneWorker();
        setRow(1);
        lookUp();
        cluster.kafka().grow(ROWS, 2);
    }

    @Test
    void anEventSeesARowThatWentToTheNewPartitionBeforeTheJobHadNoticedThat() {
        setRow(2);
        lookUp();

        assertRight(2);
        assertThat(problems()).isEmpty();
    }

    @Test
    void aYoungGapInTheNewPartitionIsPassedLongAfterTheGrowth() {
        pass(2 * TOMBSTONE_SECONDS);
        compactDuringAnOutageOf(1);

        assertRight(2);
        assertThat(problems()).isEmpty();
    }

    @Test
    void aGapThereThatMayHaveHeldATombstoneBlocksTheTable() {
        compactDuringAnOutageOf(TOMBSTONE_SECONDS);

        assertRight(1);
        assertThat(problems()).anyMatch(problem -> problem.contains("may have missed a deletion"));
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
        Entry record = new Entry(Codecs.STRING.encode(key), Codecs.STRING.encode("" + row), List.of());
        partitionOfTheKey().produce(List.of(record), world.timeline().wallMillis(), 0);
    }

    private SimPartition partitionOfTheKey() {
        return cluster.kafka().partitions(ROWS).getLast();
    }

    private void lookUp() {
        send(key, "look up");
        pass(5);
    }
}
