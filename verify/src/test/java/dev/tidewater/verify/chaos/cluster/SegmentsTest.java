package dev.tidewater.verify.chaos.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentsTest {
    @Test
    void aProducersLastBatchIsFoundAmongThoseOfOthers(@TempDir Path partition) throws IOException {
        try (FileRecords segment = FileRecords.open(partition.resolve("100.log").toFile())) {
            for (long offset = 100; offset < 104; offset++) {
                segment.append(MemoryRecords.withIdempotentRecords(
                        offset, Compression.NONE, offset % 2, (short) 0, 0, 0, new SimpleRecord(new byte[1])));
            }
        }

        assertThat(Segments.endOfLastBatch(partition, 0)).isEqualTo(103);
        assertThat(Segments.endOfLastBatch(partition, 2)).isZero();
    }
}
