package dev.tidewater.broker;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogEndTest {
    @TempDir
    Path log;

    @Test
    void aLaterEpochBeatsALongerLog() {
        assertThat(new LogEnd(3, 10)).isGreaterThan(new LogEnd(2, 99)).isLessThan(new LogEnd(3, 11));
    }

    @Test
    void itIsThatOfTheLastBatchEvenIfTheLastSegmentIsEmpty() throws IOException {
        append(0, twoRecords(0, 1));
        append(2, twoRecords(2, 1));
        append(2, twoRecords(4, 7));
        append(6, new byte[0]);
        assertThat(LogEnd.of(log)).isEqualTo(new LogEnd(7, 6));
    }

    @Test
    void aTornBatchDoesNotCount() throws IOException {
        append(0, twoRecords(0, 1));
        append(0, Arrays.copyOf(twoRecords(2, 2), 70));
        assertThat(LogEnd.of(log)).isEqualTo(new LogEnd(1, 2));
    }

    @Test
    void nothingCountsFromADamagedBatchOn() throws IOException {
        byte[] damaged = twoRecords(2, 2);
        damaged[damaged.length - 2] ^= 1;
        append(0, twoRecords(0, 1));
        append(0, damaged);
        append(0, twoRecords(4, 2));
        assertThat(LogEnd.of(log)).isEqualTo(new LogEnd(1, 2));
    }

    @Test
    void nothingCountsAfterATornSegmentThatKafkaWillCheck() throws IOException {
        append(0, twoRecords(0, 1));
        append(2, twoRecords(2, 1));
        append(2, Arrays.copyOf(twoRecords(4, 1), 70));
        append(6, twoRecords(6, 1));
        assertThat(LogEnd.of(log, 5)).isEqualTo(new LogEnd(1, 4));
        assertThat(LogEnd.of(log, 6)).isEqualTo(new LogEnd(1, 8));
    }

    @Test
    void aLogWhoseRecordsWereAllDeletedKeepsItsPlace() throws IOException {
        append(500, new byte[0]);
        Files.writeString(log.resolve("leader-epoch-checkpoint"), "0\n2\n5 500\n6 520\n");
        assertThat(LogEnd.of(log)).isEqualTo(new LogEnd(5, 500));
    }

    @Test
    void aSnapshotOfTheQuorumCounts() throws IOException {
        append(900, new byte[0]);
        Files.createFile(log.resolve("%020d-%010d.checkpoint".formatted(900, 4)));
        assertThat(LogEnd.of(log)).isEqualTo(new LogEnd(4, 900));
    }

    private void append(long segment, byte[] bytes) throws IOException {
        Files.write(log.resolve("%020d.log".formatted(segment)), bytes, CREATE, APPEND);
    }

    private static byte[] twoRecords(long offset, int epoch) {
        SimpleRecord record = new SimpleRecord(new byte[20]);
        return Utils.toArray(MemoryRecords.withRecords(offset, Compression.NONE, epoch, record, record)
                .buffer());
    }
}
