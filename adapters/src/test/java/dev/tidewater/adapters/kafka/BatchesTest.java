package dev.tidewater.adapters.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Log.Compression;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What we build by hand is read back by Kafka's own classes. */
class BatchesTest {
    @ParameterizedTest
    @CsvSource({
        "0, 0, NONE",
        "500, 0, NONE",
        "5000, 0, LZ4",
        "65536, 0, LZ4",
        "5000, 0, ZSTD",
        "4000000, 150000, ZSTD",
        "300000, 150000, LZ4",
        "300000, 300000, NONE"
    })
    void aJournalRecordIsCompressedOnlyIfThatPays(int length, int randomBytes, CompressionType expected) {
        byte[] noise = new byte[randomBytes];
        new Random(1).nextBytes(noise);
        byte[] value = Arrays.copyOf(noise, length);

        RecordBatch batch = onlyBatch(Batches.ofOne(value, compressorFor(expected), 7));

        assertThat(batch.compressionType()).isEqualTo(expected);
        assertThat(batch.hasProducerId()).isFalse();
        assertThat(batch).singleElement().satisfies(record -> {
            assertThat(record.hasKey()).isFalse();
            assertThat(record.timestamp()).isEqualTo(7);
            assertThat(Utils.toArray(record.value())).isEqualTo(value);
        });
    }

    @ParameterizedTest
    @CsvSource({"1, QUICK, NONE", "20000, QUICK, LZ4", "20000, QUICK, ZSTD", "200, TIGHT, GZIP"})
    void outputsKeepTheirOrderAndSequences(int count, Compression asked, CompressionType expected) {
        ByteWriter records = new ByteWriter(256);
        List<String> written = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            OutputRecords.write(records, ("key " + i).getBytes(UTF_8), ("value " + i).getBytes(UTF_8));
            written.add((40 + i) + ": key " + i + " = value " + i);
        }

        RecordBatch batch =
                onlyBatch(Batches.ofOutputs(9, 40, count, records.toArray(), asked, compressorFor(expected), 7));

        assertThat(batch.compressionType()).isEqualTo(expected);
        assertThat(batch.producerId()).isEqualTo(9);
        assertThat(batch)
                .map(record -> record.sequence() + ": " + Utils.utf8(record.key()) + " = " + Utils.utf8(record.value()))
                .isEqualTo(written);
    }

    @Test
    void aBatchOutlivesTheBuildingOfTheNext() {
        MemoryRecords first = Batches.ofOne(new byte[] {1}, Lz4Frames.INSTANCE, 7);
        Batches.ofOne(new byte[] {2}, Lz4Frames.INSTANCE, 7);

        assertThat(onlyBatch(first)).map(record -> record.value().get()).containsExactly((byte) 1);
    }

    @ParameterizedTest
    @CsvSource({"client.id, any, ZSTD", "compression.type, zstd, ZSTD", "compression.type, lz4, LZ4"})
    void zstdIsUsedUnlessTheConfigAsksForLz4(String name, String value, CompressionType expected) {
        try (Compressors compressors = new Compressors(Map.of(name, value))) {

            assertThat(compressors.current().type()).isEqualTo(expected);
        }
    }

    @Test
    void aBrokerThatRefusesZstdIsReportedWithTheSetting() {
        assertThat(Answers.failure("write", Errors.UNSUPPORTED_COMPRESSION_TYPE).toString())
                .contains("compression.type=lz4");
    }

    private static BatchCompressor compressorFor(CompressionType type) {
        return type == CompressionType.ZSTD ? new ZstdFrames() : Lz4Frames.INSTANCE;
    }

    private static RecordBatch onlyBatch(MemoryRecords records) {
        assertThat(records.batches()).hasSize(1);
        RecordBatch batch = records.batches().iterator().next();
        batch.ensureValid();
        return batch;
    }
}
