package dev.tidewater.adapters.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.xerial.snappy.Snappy;

/** What a healthy broker cannot be made to send at will. */
class FetchedRecordsTest {
    @Test
    void aBatchCutShortAtAnyByteIsLeftForTheNextRead() {
        ByteBuffer bytes = twoBatches(Compression.NONE);
        for (int length = bytes.limit() / 2; length < bytes.limit(); length++) {
            assertThat(records(decode(bytes.slice(0, length), 1 << 20)))
                    .extracting(Records::count, Records::nextOffset)
                    .containsExactly(1, 1L);
        }
    }

    @Test
    void aFlippedBitIsRefusedRatherThanRead() {
        ByteBuffer bytes = twoBatches(Compression.NONE);
        bytes.put(500, (byte) 1);

        assertThat(decode(bytes, 1 << 20)).isInstanceOfSatisfying(Result.Failed.class, failed -> {
            assertThat(failed.fault()).isEqualTo(Result.Fault.REFUSED);
            assertThat(failed.detail()).contains("topic-0", "corrupt");
        });
    }

    @Test
    void unpackingStopsWellPastTheLimit() {
        ByteBuffer bytes = twoBatches(Compression.gzip().build());

        assertThat(records(decode(bytes, 200)))
                .extracting(Records::count, Records::nextOffset)
                .containsExactly(1, 1L);
        assertThat(records(decode(bytes, 2000)))
                .extracting(Records::count, Records::nextOffset)
                .containsExactly(2, 2L);
    }

    @Test
    void aBatchThatUnpacksWithoutBoundIsRefused() {
        SimpleRecord[] records = new SimpleRecord[(FetchedRecords.MOST_UNPACKED_BATCH_BYTES >> 20) + 1];
        Arrays.fill(records, new SimpleRecord(1, new byte[1 << 20]));
        ByteBuffer bomb =
                MemoryRecords.withRecords(Compression.zstd().build(), records).buffer();

        assertThat(decode(bomb, 1 << 20))
                .isInstanceOfSatisfying(
                        Result.Failed.class,
                        failed -> assertThat(failed.detail()).contains("unpacks to over"));
    }

    /** Zeros are as far as Snappy can shrink anything, and librdkafka frames it differently from Java. */
    @Test
    void theDensestHonestSnappyIsBelieved() throws IOException {
        byte[] bare = Snappy.compress(new byte[1 << 20]);
        ByteBuffer framed = MemoryRecords.withRecords(
                        Compression.snappy().build(), new SimpleRecord(1, new byte[1 << 20]))
                .buffer();

        assertThatNoException().isThrownBy(() -> SnappySizes.check(bare, 0, bare.length));
        assertThat(records(decode(framed, 1 << 20)).valueLengths()).containsExactly(1 << 20);
    }

    private static ByteBuffer twoBatches(Compression compression) {
        ByteBuffer bytes = ByteBuffer.allocate(4096);
        for (long offset = 0; offset < 2; offset++) {
            bytes.put(MemoryRecords.withRecords(offset, compression, new SimpleRecord(1, new byte[1000]))
                    .buffer());
        }
        return bytes.flip();
    }

    private static Result<Records> decode(ByteBuffer bytes, int maxBytes) {
        PartitionData share = new PartitionData().setHighWatermark(2).setRecords(MemoryRecords.readableRecords(bytes));
        return FetchedRecords.decode(new Partition("topic", 0), share, 0, maxBytes);
    }

    private static Records records(Result<Records> result) {
        return ((Result.Ok<Records>) result).value();
    }
}
