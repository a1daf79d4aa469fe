package dev.tidewater.engine.keyspace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.tidewater.engine.port.OutputLog;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SharedLogsLayoutTest {
    @ParameterizedTest
    @CsvSource({"1, 1", "64, 64", "65, 33", "128, 32", "320, 13", "960, 30", "5000, 157"})
    void aStageSharesNoMoreThanItMust(int partitions, int logs) {
        assertThat(SharedLogs.toFit(partitions, OutputLog.KAFKA_BATCHES_PER_SECOND))
                .isEqualTo(new SharedLogs(partitions, logs));
    }

    /** Running jobs have their records there. */
    @Test
    void thePlaceOfAPartitionNeverChanges() {
        assertThat(IntStream.range(0, 7).map(new SharedLogs(7, 3)::logOf)).containsExactly(0, 0, 0, 1, 1, 2, 2);
    }

    @Test
    void theReadersOfALogAreExactlyThePartitionsThatAreWrittenToIt() {
        for (int partitions = 1; partitions <= 40; partitions++) {
            for (int count = 1; count <= partitions; count++) {
                SharedLogs logs = new SharedLogs(partitions, count);
                for (int log : IntStream.range(0, partitions + 1).toArray()) {
                    assertThat(logs.partitionsIn(log).toArray())
                            .hasSizeLessThanOrEqualTo(logs.mostReaders())
                            .isEqualTo(IntStream.range(0, partitions)
                                    .filter(partition -> logs.logOf(partition) == log)
                                    .toArray());
                }
            }
        }
    }

    @Test
    void thereAreNeverMoreLogsThanPartitions() {
        assertThatIllegalArgumentException().isThrownBy(() -> new SharedLogs(3, 4));
    }
}
