package dev.tidewater.engine.worker.broadcast;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Codec;
import dev.tidewater.engine.port.Records;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Keys come and go in waves that do not fit the index, under several spellings, in any partition and with unsteady clocks. */
class RowIndexTest {
    private static final int KEYS = 120;
    private static final long ROOM = 150 * 260;

    /** A sender may put anything after the first byte. */
    private static final Codec<Byte> FIRST_BYTE = new Codec<>() {
        @Override
        public byte[] encode(Byte value) {
            return new byte[] {value};
        }

        @Override
        public Byte decode(byte[] bytes, int offset, int length) {
            return bytes[offset];
        }
    };

    private static final BroadcastTable<Byte, Byte> TABLE = new BroadcastTable<>("table", FIRST_BYTE, FIRST_BYTE);

    private final List<Row<Byte, Byte>> log = new ArrayList<>();
    private int mostPasses;

    @ParameterizedTest
    @CsvSource({"1,1", "2,1", "3,2", "4,2", "5,3", "6,3"})
    void anIndexThatFollowsAndOneThatLoadsBothHaveEachKeysLatestRow(int seed, int partitions) {
        Random random = new Random(seed);
        RowIndex<Byte, Byte> following = load(partitions);
        for (int step = 0; step < 1_500; step++) {
            int key = step / 8 % KEYS + random.nextInt(2);
            boolean deletes = step % 8 > 1;
            boolean isOld = random.nextInt(50) == 0;
            Row<Byte, Byte> row = isOld
                    ? append(random.nextInt(partitions), random.nextInt(KEYS), 0, false, step - 900)
                    : append(random.nextInt(partitions), key, random.nextInt(9), deletes, step + random.nextInt(2));
            if (following.apply(row, false) != RowIndex.Intake.TAKEN) {
                following = load(partitions);
            }

            assertThat(following.rows()).containsExactlyInAnyOrderElementsOf(latestRows());
        }

        assertThat(load(partitions).rows()).containsExactlyInAnyOrderElementsOf(latestRows());
        assertThat(mostPasses > 1).isEqualTo(partitions > 1);
    }

    @Test
    void aRowStillLingersWhenItsKeyHasBeenForgottenUntilItsOwnTombstoneComes() {
        for (int key = 0; key < KEYS; key++) {
            append(0, key, 1, false, key);
            append(0, key, 2, true, key);
        }
        RowIndex<Byte, Byte> index = load(1);
        assertThat(index.keys().count()).isLessThan(KEYS);
        assertThat(index.lingering().count()).isEqualTo(KEYS);

        index.apply(append(0, 0, 1, true, KEYS), false);

        assertThat(index.lingering().count()).isEqualTo(KEYS - 1);
    }

    private RowIndex<Byte, Byte> load(int partitions) {
        RowIndex<Byte, Byte> index = new RowIndex<>(partitions, ROOM);
        int passes = 0;
        do {
            boolean isRepeat = passes++ > 0;
            log.stream()
                    .sorted(Comparator.comparingInt(row -> row.partition))
                    .forEach(row -> assertThat(index.apply(row, isRepeat)).isEqualTo(RowIndex.Intake.TAKEN));
        } while (!index.endPass());
        mostPasses = Math.max(mostPasses, passes);
        return index;
    }

    private List<Row<Byte, Byte>> latestRows() {
        Map<List<?>, Row<Byte, Byte>> lastInPartition = new HashMap<>();
        log.forEach(row -> lastInPartition.put(List.of(row.key(), row.partition), row));
        return lastInPartition.values().stream()
                .sorted(Comparator.comparingLong(row -> 10 * row.timestampMillis + row.partition))
                .collect(Collectors.toMap(Row::key, row -> row, (_, later) -> later))
                .values()
                .stream()
                .filter(row -> !row.isTombstone())
                .toList();
    }

    private Row<Byte, Byte> append(int partition, int key, int spelling, boolean deletes, long millis) {
        long offset = log.size();
        byte[] data = {(byte) key, (byte) spelling, 1};
        int[] two = {2};
        int[] valueLength = {deletes ? -1 : 1};
        Records one = new Records(
                1,
                data,
                new long[] {offset},
                new long[] {millis},
                new int[1],
                two,
                two,
                valueLength,
                offset + 1,
                offset + 1);
        log.add(new Row<>(TABLE, partition, one, 0));
        return log.getLast();
    }
}
