package dev.tidewater.engine.worker.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.PackedKey;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.storage.sst.WorkingSetScan;
import dev.tidewater.engine.worker.state.SavedSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ShardsTest {
    private final CacheBudget memory = new CacheBudget(1 << 30);
    private final KeyTable table = new RangeCache(memory, (_, _, _, _) -> {}).table();
    private final Shards shards = table.shards;

    /** Three keys share each hash, and all hashes crowd into a few slots. */
    @Test
    void eachKeyHasItsOwnPagesWhileOthersComeAndGoAroundIt() {
        Random random = new Random(1);
        Map<Integer, PackedKey> expected = new HashMap<>();
        for (int step = 0; step < 50_000; step++) {
            int number = random.nextInt(600);
            int hash = number / 3 << 6;
            byte[] key = Codecs.STRING.encode("key " + number);
            int slot = table.slotOf(hash, key);
            assertThat(slot != KeyTable.NONE).isEqualTo(expected.containsKey(number));
            PackedKey next = keyWith(key, random);
            if (slot == KeyTable.NONE) {
                table.add(hash, shards.add(hash, next));
                expected.put(number, next);
                continue;
            }
            assertThat(table.packedAt(slot).pages())
                    .isEqualTo(expected.remove(number).pages());
            if (random.nextBoolean()) {
                table.removeAt(slot);
            } else {
                table.replaceAt(slot, next);
                expected.put(number, next);
            }
        }
        expected.forEach((number, key) -> table.removeAt(table.slotOf(number / 3 << 6, key.key())));
        assertThat(memory.usedBytes()).isZero();
    }

    @Test
    void aPlaceThatWasGivenUpNeverNamesAnotherKey() {
        Random random = new Random(1);
        long first = shards.add(1, keyWith(new byte[] {1}, random));
        long second = shards.add(2, keyWith(new byte[] {2}, random));

        for (long place : List.of(first, second)) {
            shards.remove(place);
            assertThatThrownBy(() -> shards.remove(place)).isInstanceOf(IllegalStateException.class);
        }

        assertThat(shards.add(3, keyWith(new byte[] {3}, random))).isNotIn(first, second);
    }

    @Test
    void aRecordThatIsCutShortHasNoPagesAndLeavesItsNeighbourAlone() {
        PackedKey whole = keyWith(new byte[] {1}, new Random(1));
        byte[] cut = Arrays.copyOf(whole.pages(), whole.pages().length - 1);
        table.add(1, shards.add(1, new PackedKey(whole.key(), cut)));
        table.add(2, shards.add(2, new PackedKey(new byte[] {2}, whole.pages())));

        assertThat(table.pagesAt(table.slotOf(1, whole.key()))).isEmpty();
        assertThat(table.pagesAt(table.slotOf(2, new byte[] {2}))).hasSize(1);
    }

    @Test
    void restoredMetersTakeUnderAKilobyteEachAndNeverMissInTheNextQuarterHour() {
        Meters old = new Meters(3_000, 3_300);
        old.passQuarterHour(1);
        old.passQuarterHour(1);
        SavedSet set = new SavedSet(4_096);
        set.save(SavedSet.copyOf(old.cache, 700));
        old.journal = set;
        old.readAgain(3_000);
        Meters heir = new Meters(3_000, 3_300);
        heir.slot = old.slot;

        List<Long> sizes = new ArrayList<>();
        for (WorkingSetScan scan = set.scan(Slice.ALL); SavedSet.restoreSome(scan, 64 << 10, heir.cache); ) {
            sizes.add(heir.bytesEach());
        }
        heir.passQuarterHour(1);

        assertThat(sizes).hasSizeGreaterThan(10).allMatch(bytes -> bytes < 1_000);
        assertThat(heir.misses).isZero();
    }

    private static PackedKey keyWith(byte[] key, Random random) {
        byte[] cells = new byte[1 + random.nextInt(800)];
        random.nextBytes(cells);
        return PackedKey.of(key, List.of(new Page(CellNames.FIRST, CellNames.LAST, cells)));
    }
}
