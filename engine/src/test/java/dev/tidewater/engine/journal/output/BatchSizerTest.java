package dev.tidewater.engine.journal.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.journal.JournalRecord.OutputBatch;
import dev.tidewater.engine.port.Log.Compression;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.wire.ByteWriter;
import java.time.Duration;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.zip.Deflater;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchSizerTest {
    private static final int RECORDS = 5_000;
    private static final int LIMIT = 2_400;
    private static final long SLOW = Duration.ofSeconds(5).toNanos();
    private static final long QUICK = Duration.ofMillis(5).toNanos();

    private final Random random = new Random(1);
    private final OutputBacklog backlog = new OutputBacklog();
    private final BatchSizer sizer = new BatchSizer(backlog, BatchSizerTest::deflatedBytes);

    @ParameterizedTest
    @ValueSource(ints = {2_000, 5_000, 20_000})
    void behindASlowAnswerEveryBatchIsNearlyFullWhenCompressed(int limit) {
        fill(this::reading);
        for (int batch = 0; batch < 3; batch++) {
            sizer.onAcknowledged(SLOW);
            BatchSizer.Sized next = sizer.next(limit);

            assertThat(next.compression()).isEqualTo(Compression.TIGHT);
            assertThat(deflatedBytes(next.batch())).isBetween(limit * 95 / 100, limit);
            backlog.advanceBy(next.batch().count());
        }
    }

    @Test
    void quickAnswersCostNoTightCompression() {
        fill(this::reading);
        sizer.onAcknowledged(SLOW);
        sizer.onAcknowledged(QUICK);

        assertIsPlainAndFull(sizer.next(LIMIT));
    }

    @Test
    void aBatchFitsThoughItsLaterRecordsDoNotShrink() {
        fill(index -> index < 30 ? new byte[100] : noise());
        sizer.onAcknowledged(SLOW);

        assertThat(deflatedBytes(sizer.next(LIMIT).batch())).isLessThanOrEqualTo(LIMIT);
    }

    @Test
    void aTopicThatRefusesATightBatchGetsFullPlainOnesUntilItsLimitChanges() {
        fill(this::reading);
        sizer.onAcknowledged(SLOW);
        sizer.onRefused(sizer.next(LIMIT));
        sizer.onAcknowledged(SLOW);

        assertIsPlainAndFull(sizer.next(LIMIT));
        assertThat(sizer.next(LIMIT - 100).compression()).isEqualTo(Compression.TIGHT);
    }

    private static void assertIsPlainAndFull(BatchSizer.Sized sized) {
        assertThat(sized.compression()).isEqualTo(Compression.QUICK);
        assertThat(sized.batch().bytes()).isBetween(LIMIT - 100L, (long) LIMIT);
    }

    private byte[] reading(int index) {
        return "{\"events\":%d,\"total_wh\":%d,\"digest\":\"%x\"}"
                .formatted(index, random.nextInt(10_000), random.nextLong())
                .getBytes(UTF_8);
    }

    private byte[] noise() {
        byte[] bytes = new byte[100];
        random.nextBytes(bytes);
        return bytes;
    }

    private void fill(IntFunction<byte[]> values) {
        ByteWriter records = new ByteWriter(256);
        for (int index = 0; index < RECORDS; index++) {
            OutputRecords.write(records, new byte[0], values.apply(index));
        }
        backlog.add(
                new OutputBatch(new Partition("output", 0), 0, RECORDS, records.toArray(), Position.BEGINNING),
                () -> {});
    }

    private static int deflatedBytes(OutputBacklog.Batch batch) {
        try (Deflater deflater = new Deflater()) {
            deflater.setInput(batch.records());
            deflater.finish();
            return deflater.deflate(new byte[2 * batch.records().length]);
        }
    }
}
