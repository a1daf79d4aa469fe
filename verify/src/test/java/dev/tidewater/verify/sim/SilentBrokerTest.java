package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.KnownBug;
import dev.tidewater.engine.port.OutputRecords.Entry;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A broker that has none of the job's partitions is silent, so only the question that is put to every broker fails. */
class SilentBrokerTest extends StagedCounts {
    private static final int PARTITIONS = 2;

    private boolean silent;

    @BeforeEach
    void start() {
        cluster.kafka().grow(INPUT, PARTITIONS);
        cluster.tap((_, ports) -> LogTap.around(ports, (method, _) -> !(silent && method.equals("exists"))));
        startOneWorker();
        silent = true;
    }

    @Test
    void aBadRecordInItsOwnPartitionHoldsUpNothing() {
        send(keyOf(0), "bad");
        countIn(0);

        assertRight(1);
        assertThat(deadLetters()).isOne();
    }

    @Test
    void aMisplacedRecordHoldsUpNoOtherPartition() {
        misplaceARecordInTheFirstPartition();
        countIn(1);

        assertRight(1);
    }

    @Test
    void aMisplacedRecordHoldsUpNoOtherKey() {
        misplaceARecordInTheFirstPartition();
        countIn(0);
        List<Long> duringTheSilence = counts();
        assertThat(deadLetters()).as("while the topic may have grown").isZero();

        silent = false;
        pass(5);

        assertRight(1);
        assertThat(deadLetters()).isOne();
        KnownBug.expectFailure(
                "SK1", "but was: 0", () -> assertThat(duringTheSilence).hasSize(1));
    }

    private void misplaceARecordInTheFirstPartition() {
        Entry record = new Entry(Codecs.STRING.encode(keyOf(1)), Codecs.STRING.encode("count"), List.of());
        only(INPUT).produce(List.of(record), world.timeline().wallMillis(), 0);
        pass(1);
    }

    private void countIn(int partition) {
        send(keyOf(partition), "count");
        pass(2);
    }

    private String keyOf(int partition) {
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "k" + i)
                .filter(key -> scenario.partitionOf(key, PARTITIONS) == partition)
                .findFirst()
                .orElseThrow();
    }

    private long deadLetters() {
        return cluster.kafka().partitions(REJECTS).stream()
                .mapToLong(partition -> partition.extent().end())
                .sum();
    }
}
