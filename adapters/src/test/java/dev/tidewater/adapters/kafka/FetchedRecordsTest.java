package dev.tidewater.adapters.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.tidewater.adapters.kafka.FetchedRecords.Wanted;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Senders;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.xerial.snappy.Snappy;

/** What a healthy broker cannot be made to send at will. */
class FetchedRecordsTest {
    private static final Partition PARTITION = new Partition("topic", 0);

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
    void eachRecordNamesItsProducer() {
        ByteBuffer bytes = ByteBuffer.allocate(4096);
        long[] producers = {0, 0, RecordBatch.NO_PRODUCER_ID, 9, 0};
        for (int offset = 0; offset < producers.length; offset++) {
            SimpleRecord record = new SimpleRecord(1, new byte[10]);
            MemoryRecords batch = producers[offset] < 0
                    ? MemoryRecords.withRecords(offset, Compression.NONE, record)
                    : MemoryRecords.withIdempotentRecords(
                            offset,
                            Compression.NONE,
                            producers[offset],
                            (short) 0,
                            offset,
                            RecordBatch.NO_PARTITION_LEADER_EPOCH,
                            record);
            bytes.put(batch.buffer());
        }

        Senders senders = records(decode(bytes.flip(), 1 << 20)).senders();

        assertThat(senders.at(2)).isEqualTo(Senders.UNKNOWN);
        assertThat(senders.at(0)).isEqualTo(senders.at(1)).isEqualTo(senders.at(4));
        assertThat(List.of(senders.at(0), senders.at(2), senders.at(3))).doesNotHaveDuplicates();
    }

    @Test
    void aFlippedBitIsRefusedRatherThanRead() {
        ByteBuffer bytes = twoBatches(Compression.NONE);
        bytes.put(500, (byte) 1);

        assertThat(decode(bytes, 1 << 20)).isInstanceOfSatisfying(Result.Failed.class, failed -> {
            assertThat(failed.fault()).isEqualTo(Result.Fault.DAMAGED);
            assertThat(failed.detail()).contains("topic-0", "corrupt");
        });
    }

    @Test
    void theBatchesBeforeADamagedOneAreRead() {
        ByteBuffer bytes = twoBatches(Compression.NONE);
        bytes.put(1500, (byte) 1);

        assertThat(records(decode(bytes, 1 << 20)).nextOffset()).isEqualTo(1);
    }

    @Test
    void unpackingStopsAtTheLimit() {
        ByteBuffer bytes = twoBatches(Compression.gzip().build());

        assertThat(records(decode(bytes, 200)))
                .extracting(Records::count, Records::nextOffset)
                .containsExactly(1, 1L);
        assertThat(records(decode(bytes, 2000)))
                .extracting(Records::count, Records::nextOffset)
                .containsExactly(1, 1L);
        assertThat(records(decode(bytes, 2200)))
                .extracting(Records::count, Records::nextOffset)
                .containsExactly(2, 2L);
    }

    @Test
    void aHardLimitThatFitsNoRecordSaysWhatWould() {
        PartitionData share = shareOf(twoBatches(Compression.zstd().build()));

        Records none = quickly(new Wanted(PARTITION, 0, 200, true), share);
        Records one = quickly(new Wanted(PARTITION, 0, none.nextRecordBytes(), true), share);

        assertThat(none).extracting(Records::count, Records::nextOffset).containsExactly(0, 0L);
        assertThat(one).extracting(Records::count, Records::nextOffset).containsExactly(1, 1L);
    }

    @Test
    void recordsDoNotKeepTheRestOfTheirResponseInMemory() {
        ByteBuffer response =
                ByteBuffer.allocate(1 << 20).put(twoBatches(Compression.NONE)).flip();

        assertThat(records(decode(response, 1 << 20)).data().length).isLessThan(2200);
    }

    /** If each read began at the start of the batch, they would unpack half a terabyte between them. */
    @Test
    @Timeout(60)
    void aBatchOfAGigabyteIsReadInPiecesAndUnpackedOnce() {
        SimpleRecord[] records = new SimpleRecord[1024];
        Arrays.fill(records, new SimpleRecord(1, new byte[1 << 20]));
        PartitionData share = shareOf(batchOf(Compression.zstd().build(), records));

        try (OpenBatches open = new OpenBatches()) {
            for (long offset = 0; offset < records.length; offset++) {
                Wanted wanted = new Wanted(PARTITION, offset, 2 << 20, true);
                Records read = records(
                        FetchedRecords.decodePatiently(wanted, share, open).result());

                assertThat(read.offsets()).containsExactly(offset);
                assertThat(read.nextOffset()).isEqualTo(offset + 1);
                assertThat(read.valueLengths()).containsExactly(1 << 20);
                assertThat(read.data().length).isLessThanOrEqualTo(2 << 20);
            }
        }
        assertThat(FetchedRecords.decodeQuickly(new Wanted(PARTITION, 100, 2 << 20, true), share))
                .isEmpty();
    }

    @Test
    void aFifthPartitionWaitsForAPlaceAndDoesNotUnpackAVeryLargeBatchAgainForEachRead() {
        SimpleRecord[] records = new SimpleRecord[100];
        Arrays.fill(records, new SimpleRecord(1, new byte[1 << 20]));
        PartitionData share = shareOf(batchOf(Compression.zstd().build(), records));

        try (OpenBatches open = new OpenBatches(() -> 0)) {
            for (int partition = 0; partition < 4; partition++) {
                assertThat(readDeep(partition, 98, share, open)).isInstanceOf(Result.Ok.class);
            }
            assertThat(records(readDeep(4, 20, share, open)).offsets()).containsExactly(20);
            assertThat(readDeep(4, 90, share, open))
                    .isInstanceOfSatisfying(
                            Result.Failed.class,
                            failed -> assertThat(failed.fault()).isEqualTo(Result.Fault.UNAVAILABLE));

            assertThat(records(readDeep(0, 99, share, open)).nextOffset()).isEqualTo(100);
            assertThat(records(readDeep(4, 90, share, open)).offsets()).containsExactly(90);
        }
    }

    @Test
    void aPlaceThatComesFreeGoesToThePartitionThatHasWaitedLongest() {
        SimpleRecord[] records = new SimpleRecord[100];
        Arrays.fill(records, new SimpleRecord(1, new byte[1 << 20]));
        PartitionData share = shareOf(batchOf(Compression.zstd().build(), records));

        try (OpenBatches open = new OpenBatches(() -> 0)) {
            for (int partition = 0; partition < 6; partition++) {
                readDeep(partition, 98, share, open);
            }
            readDeep(0, 99, share, open);

            // The first goes straight on to another such batch, and the sixth asks again before the fifth.
            assertThat(readDeep(0, 10, share, open)).isInstanceOf(Result.Ok.class);
            assertThat(readDeep(5, 98, share, open)).isInstanceOf(Result.Failed.class);

            assertThat(records(readDeep(4, 98, share, open)).offsets()).containsExactly(98);
            assertThat(records(readDeep(1, 99, share, open)).offsets()).containsExactly(99);
        }
    }

    @Test
    void rangesThatStandStillInVeryLargeBatchesLoseTheirPlaces() {
        SimpleRecord[] records = new SimpleRecord[100];
        Arrays.fill(records, new SimpleRecord(1, new byte[1 << 20]));
        PartitionData share = shareOf(batchOf(Compression.zstd().build(), records));
        long[] nanos = {0};

        try (OpenBatches open = new OpenBatches(() -> nanos[0])) {
            for (int partition = 0; partition < 5; partition++) {
                readDeep(partition, 90, share, open);
            }
            nanos[0] = Duration.ofSeconds(11).toNanos();

            assertThat(records(readDeep(4, 90, share, open)).offsets()).containsExactly(90);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void openBatchesTakeLittleMemoryOutsideTheHeap() throws IOException {
        SimpleRecord[] records = new SimpleRecord[140];
        Arrays.fill(records, new SimpleRecord(1, new byte[1 << 20]));
        PartitionData share =
                shareOf(withLargestWindow(batchOf(Compression.zstd().build(), records)));
        long whileOpen;
        try (OpenBatches open = new OpenBatches(() -> 0)) {
            for (int partition = 0; partition < 4; partition++) {
                readDeep(partition, 135, share, open);
            }
            whileOpen = residentMebibytes();
        }
        long held = whileOpen - residentMebibytes();

        // The C library need not give freed memory back, and then this run shows nothing.
        assertThat(held).isLessThan(256);
    }

    @Test
    void batchesWithAWideWindowAreOpenOneAtATimeAndEachHasItsTurn() {
        SimpleRecord[] records = new SimpleRecord[100];
        Arrays.fill(records, new SimpleRecord(1, new byte[1 << 20]));
        PartitionData narrow = shareOf(batchOf(Compression.zstd().build(), records));
        PartitionData wide =
                shareOf(withLargestWindow(batchOf(Compression.zstd().build(), records)));

        try (OpenBatches open = new OpenBatches(() -> 0)) {
            assertThat(readDeep(0, 98, wide, open)).isInstanceOf(Result.Ok.class);
            assertThat(readDeep(1, 98, narrow, open)).isInstanceOf(Result.Ok.class);
            assertThat(readDeep(2, 98, wide, open)).isInstanceOf(Result.Failed.class);

            assertThat(records(readDeep(0, 99, wide, open)).offsets()).containsExactly(99);
            assertThat(readDeep(0, 98, wide, open)).isInstanceOf(Result.Failed.class);
            assertThat(records(readDeep(2, 98, wide, open)).offsets()).containsExactly(98);
            assertThat(records(readDeep(2, 99, wide, open)).offsets()).containsExactly(99);
            assertThat(records(readDeep(0, 98, wide, open)).offsets()).containsExactly(98);
        }
    }

    @Test
    void aReaderKeepsItsTurnWhileAnotherReadsTheSamePartitionElsewhere() {
        SimpleRecord[] records = new SimpleRecord[100];
        Arrays.fill(records, new SimpleRecord(1, new byte[1 << 20]));
        ByteBuffer wide = withLargestWindow(batchOf(Compression.zstd().build(), records));
        List<PartitionData> batches = new ArrayList<>();
        for (long baseOffset = 0; baseOffset < 300; baseOffset += 100) {
            ByteBuffer copy =
                    ByteBuffer.allocate(wide.remaining()).put(wide.duplicate()).flip();
            batches.add(shareOf(copy.putLong(0, baseOffset)));
        }

        try (OpenBatches open = new OpenBatches(() -> 0)) {
            assertThat(readDeep(0, 198, batches.get(1), open)).isInstanceOf(Result.Ok.class);
            assertThat(readDeep(0, 98, batches.get(0), open)).isInstanceOf(Result.Failed.class);
            assertThat(records(readDeep(0, 199, batches.get(1), open)).offsets())
                    .containsExactly(199);

            assertThat(readDeep(0, 298, batches.get(2), open)).isInstanceOf(Result.Failed.class);
            assertThat(records(readDeep(0, 98, batches.get(0), open)).offsets()).containsExactly(98);
        }
    }

    @Test
    void aWideWindowCannotHideBehindANarrowFrame() {
        String narrow = "28b52ffd" + "0458" + "02001000" + "09000007" + "00000000";
        String single = "28b52ffd" + "a000000100" + "03000800";
        String wide = "28b52ffd" + "0088" + "010000";
        String wideSingle = "28b52ffd" + "a000000004" + "010000";

        assertThat(isWide(narrow + single + narrow)).isFalse();
        assertThat(List.of(narrow + wide, single + wideSingle, narrow + "28b52ffd00", narrow + "502a4d1800000000"))
                .allMatch(FetchedRecordsTest::isWide);
    }

    private static boolean isWide(String frames) {
        byte[] bytes = HexFormat.of().parseHex(frames);
        return ZstdWindow.isWide(bytes, 0, bytes.length);
    }

    /** As level 22 would, which takes half a minute. The window's size follows the frame's magic number and flags. */
    private static ByteBuffer withLargestWindow(ByteBuffer batch) {
        batch.put(DefaultRecordBatch.RECORD_BATCH_OVERHEAD + 5, (byte) ((27 - 10) << 3));
        CRC32C checksum = new CRC32C();
        checksum.update(batch.duplicate().position(DefaultRecordBatch.CRC_OFFSET + Integer.BYTES));
        return batch.putInt(DefaultRecordBatch.CRC_OFFSET, (int) checksum.getValue());
    }

    private static long residentMebibytes() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/status")).stream()
                        .filter(line -> line.startsWith("VmRSS:"))
                        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                        .sum()
                >> 10;
    }

    private static Result<Records> readDeep(int partition, long offset, PartitionData share, OpenBatches open) {
        Wanted wanted = new Wanted(new Partition("topic", partition), offset, 2 << 20, true);
        return FetchedRecords.decodePatiently(wanted, share, open).result();
    }

    @ParameterizedTest
    @EnumSource(CompressionType.class)
    void aRecordOverTheLimitIsCutShortAndItsNeighboursAreWhole(CompressionType type) {
        byte[] huge = new byte[Log.MAX_RECORD_BYTES + 10];
        byte[] small = {7};
        PartitionData share = shareOf(batchOf(
                Compression.of(type).build(),
                new SimpleRecord(1, small, small),
                new SimpleRecord(1, small, huge),
                new SimpleRecord(1, huge, null),
                new SimpleRecord(1, small, small, new Header[] {new RecordHeader("h", huge)}),
                new SimpleRecord(1, small, small)));

        List<String> seen = new ArrayList<>();
        try (OpenBatches open = new OpenBatches()) {
            while (seen.size() < 5) {
                Wanted wanted = new Wanted(PARTITION, seen.size(), 4096, true);
                Records read = records(FetchedRecords.decodeQuickly(wanted, share)
                        .orElseGet(() -> FetchedRecords.decodePatiently(wanted, share, open))
                        .result());
                assertThat(read.count()).isPositive();
                for (int i = 0; i < read.count(); i++) {
                    Records.Oversized whole = read.oversizedAt(i);
                    seen.add(read.keyLengths()[i] + "+" + read.valueLengths()[i]
                            + (whole == null ? "" : " of " + whole.keyBytes() + "+" + whole.valueBytes()));
                }
            }
        }

        assertThat(seen).containsExactly("1+1", "1+1024 of 1+20971530", "1024+-1 of 20971530+-1", "1+1 of 1+1", "1+1");
    }

    @Test
    void kafkasFramingDoesNotCountTowardsTheLimit() {
        byte[] key = new byte[2000];
        byte[] fitting = new byte[Log.MAX_RECORD_BYTES - key.length];
        byte[] larger = new byte[fitting.length + 1];
        larger[0] = 7;
        PartitionData share =
                shareOf(batchOf(Compression.NONE, new SimpleRecord(1, key, fitting), new SimpleRecord(1, key, larger)));

        try (OpenBatches open = new OpenBatches()) {
            Records first = records(FetchedRecords.decodePatiently(new Wanted(PARTITION, 0, 4096, false), share, open)
                    .result());
            Records second = records(FetchedRecords.decodePatiently(new Wanted(PARTITION, 1, 4096, false), share, open)
                    .result());

            assertThat(first.isOversized(0)).isFalse();
            assertThat(first.valueLengths()[0]).isEqualTo(fitting.length);
            assertThat(second.oversizedAt(0)).isEqualTo(new Records.Oversized(0, key.length, larger.length));
            assertThat(second.data()).hasSize(2 * Records.Oversized.KEPT_BYTES);
            assertThat(second.data()[second.valueStarts()[0]]).isEqualTo((byte) 7);
        }
    }

    @ParameterizedTest
    @EnumSource(CompressionType.class)
    void readsThatStopAnywhereGiveEachCommittedRecordOnceAndUnchanged(CompressionType type) {
        Random random = new Random(1);
        Transactions log = new Transactions(Compression.of(type).build(), random);

        for (boolean keepsItsPlace : new boolean[] {false, true}) {
            List<String> seen = new ArrayList<>();
            try (OpenBatches open = new OpenBatches()) {
                for (long offset = 0; offset < log.end; ) {
                    Wanted wanted = new Wanted(PARTITION, offset, 1 << random.nextInt(6, 17), true);
                    PartitionData share = log.fetch(offset);
                    Records read = keepsItsPlace
                            ? records(FetchedRecords.decodePatiently(wanted, share, open)
                                    .result())
                            : quickly(wanted, share);
                    for (int i = 0; i < read.count(); i++) {
                        int start = read.valueStarts()[i];
                        byte[] value = Arrays.copyOfRange(read.data(), start, start + read.valueLengths()[i]);
                        seen.add(read.offsets()[i] + " " + Arrays.hashCode(value));
                    }
                    offset = read.nextOffset();
                }
            }
            assertThat(seen).isEqualTo(log.committed);
        }
    }

    /** One producer's transactions, of a batch each, with gaps in their offsets as after compaction. */
    private static final class Transactions {
        private static final long PRODUCER = 7;

        final List<String> committed = new ArrayList<>();
        long end;
        private final NavigableMap<Long, ByteBuffer> batchesByLastOffset = new TreeMap<>();
        private final NavigableMap<Long, AbortedTransaction> abortedByMarker = new TreeMap<>();

        Transactions(Compression compression, Random random) {
            for (int transaction = 0; transaction < 30; transaction++) {
                boolean aborts = random.nextBoolean();
                long first = end;
                MemoryRecordsBuilder builder = MemoryRecords.builder(
                        ByteBuffer.allocate(1024), compression, first, PRODUCER, (short) 0, 0, true);
                for (int left = 1 + random.nextInt(20); left > 0; left--) {
                    end += random.nextInt(3);
                    byte[] value = new byte[random.nextInt(random.nextInt(10) == 0 ? 40_000 : 200)];
                    random.nextBytes(value);
                    builder.appendWithOffset(end, new SimpleRecord(1, value));
                    if (!aborts) {
                        committed.add(end + " " + Arrays.hashCode(value));
                    }
                    end++;
                }
                end += random.nextInt(3);
                builder.overrideLastOffset(end - 1);
                batchesByLastOffset.put(end - 1, builder.build().buffer());
                EndTransactionMarker marker =
                        new EndTransactionMarker(aborts ? ControlRecordType.ABORT : ControlRecordType.COMMIT, 0);
                batchesByLastOffset.put(
                        end,
                        MemoryRecords.withEndTransactionMarker(end, 1, -1, PRODUCER, (short) 0, marker)
                                .buffer());
                if (aborts) {
                    abortedByMarker.put(
                            end,
                            new AbortedTransaction().setProducerId(PRODUCER).setFirstOffset(first));
                }
                end++;
            }
        }

        /** As a broker would answer. */
        PartitionData fetch(long offset) {
            List<ByteBuffer> batches = batchesByLastOffset.tailMap(offset).values().stream()
                    .limit(5)
                    .toList();
            ByteBuffer bytes = ByteBuffer.allocate(
                    batches.stream().mapToInt(ByteBuffer::remaining).sum());
            batches.forEach(batch -> bytes.put(batch.duplicate()));
            return shareOf(bytes.flip())
                    .setAbortedTransactions(
                            List.copyOf(abortedByMarker.tailMap(offset).values()));
        }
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

    /** Kafka's own helper would allocate room for them all, unpacked. */
    private static ByteBuffer batchOf(Compression compression, SimpleRecord... records) {
        MemoryRecordsBuilder builder =
                MemoryRecords.builder(ByteBuffer.allocate(1024), compression, TimestampType.CREATE_TIME, 0);
        Arrays.stream(records).forEach(builder::append);
        return builder.build().buffer();
    }

    private static PartitionData shareOf(ByteBuffer bytes) {
        return new PartitionData().setHighWatermark(2).setRecords(MemoryRecords.readableRecords(bytes));
    }

    private static Result<Records> decode(ByteBuffer bytes, int maxBytes) {
        return FetchedRecords.decodeQuickly(new Wanted(PARTITION, 0, maxBytes, false), shareOf(bytes))
                .orElseThrow()
                .result();
    }

    private static Records quickly(Wanted wanted, PartitionData share) {
        return records(FetchedRecords.decodeQuickly(wanted, share).orElseThrow().result());
    }

    private static Records records(Result<Records> result) {
        return ((Result.Ok<Records>) result).value();
    }
}
