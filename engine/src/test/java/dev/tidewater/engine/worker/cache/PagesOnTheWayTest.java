package dev.tidewater.engine.worker.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.PackedKey;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.engine.worker.state.Loaded;
import dev.tidewater.engine.worker.state.WorkingSetPart;
import dev.tidewater.engine.worker.state.WriteSet;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Keys step through long maps together and seldom. In between, reads and writes at random places turn the cache over several times. */
class PagesOnTheWayTest {
    private static final MapSpec<Long, String> MAP = new MapSpec<>("map", Codecs.LONG, Codecs.STRING);
    private static final byte[] VALUE = Codecs.STRING.encode("sixteen letters.");
    private static final int KEYS = 1_000;
    private static final int ENTRIES = 3_360;

    private final CacheBudget memory = new CacheBudget(3_300L * KEYS);
    private final RangeCache cache = new RangeCache(memory, (query, _, _, then) -> then.accept(List.of(read(query))));
    private final Prefetches prefetches = new Prefetches(cache, _ -> true, () -> true);
    private final StateAccess access = new StateAccess(new StateAccess.Shared(), this::await);
    private final Random random = new Random(1);
    private long commit;
    private int misses;
    private boolean flushes = true;
    private int keys = KEYS;

    @Test
    void pagesThatAreUsedOnceDoNotPushOutTheReadAheadOfKeysThatWalk() {
        assertThat(missesOfStep(0)).isEqualTo(2 * KEYS);

        for (int step = 1; step < 40; step++) {
            churn(20 * KEYS);
            assertThat(memory.pressure()).isLessThan(1.01);
            assertThat(missesOfStep(step)).as("misses in step %d", step).isLessThan(KEYS / 4);
        }
    }

    @Test
    void readAheadThatIsTooMuchForTheCacheIsCutShortAndNotLost() {
        keys = 2 * KEYS;
        missesOfStep(0);
        for (int step = 1; step < 12; step++) {
            churn(20 * KEYS);
            assertThat(memory.pressure()).isLessThan(1.01);
            assertThat(missesOfStep(step)).as("misses in step %d", step).isLessThan(KEYS / 4);
        }
    }

    @Test
    void readAheadDoesNotPushOutTheCellsThatItsKeysUsedLast() {
        keys = 2 * KEYS;
        missesOfStep(0);
        for (int key = 0; key < keys; key++) {
            call(key, map -> map.put(9_000L, "now"));
            call(key, map -> assertThat(map.get(9_000L)).isNotNull());
        }
        for (int round = 0; round < 3; round++) {
            assertThat(cache.evictor().sweep(Integer.MAX_VALUE)).isTrue();
        }

        misses = 0;
        for (int key = 0; key < keys; key++) {
            call(key, map -> assertThat(map.get(9_000L)).isNotNull());
        }
        assertThat(misses).isLessThan(keys / 10);
    }

    @Test
    void aFlatKeysBriefIsWhatItWouldBeIfTheKeyWereOpened() {
        int compared = 0;
        for (int step = 0; step < 30; step++) {
            missesOfStep(step);
            churn(KEYS / 10);
            for (int index = 0; index < KEYS; index += 5) {
                CachedKey key = cache.open(Codecs.STRING.encode("k" + index));
                access.begin(key, null, false);
                access.state(new ValueSpec<>(index % 2 == 0 ? "before" : "past", Codecs.LONG))
                        .set(1L);
                cache.apply(key, access.writes(), ++commit);
                memory.sweep();
                PackedKey brief = key.flat() == null ? null : memory.workingSets.of(key, 3072, WorkingSetPart.BRIEF);
                if (brief != null) {
                    var _ = key.pages();
                    PackedKey expected = memory.workingSets.of(key, 3072, WorkingSetPart.BRIEF);
                    assertThat(spelt(brief.unpack())).isEqualTo(spelt(expected.unpack()));
                    compared++;
                }
            }
        }
        assertThat(compared).isGreaterThan(5 * KEYS);
    }

    private static List<String> spelt(List<Page> pages) {
        HexFormat hex = HexFormat.of();
        return pages.stream()
                .map(page -> hex.formatHex(page.from()) + " " + hex.formatHex(page.until()) + " "
                        + hex.formatHex(page.cells()))
                .sorted()
                .toList();
    }

    @Test
    void aSmallCacheGivesUpTheEntriesThatMetersHaveWalkedPastAndKeepsWhatTheyNeed() {
        Meters meters = new Meters(KEYS, 1_400);
        for (int quarter = 0; quarter < 24; quarter++) {
            meters.misses = 0;
            meters.passQuarterHour(6);
        }

        assertThat(meters.bytesEach()).isLessThan(1_420);
        assertThat(meters.misses).isLessThan(KEYS / 5);
    }

    @Test
    void keysThatHaveStoppedLoseTheirPagesInTheEnd() {
        missesOfStep(0);

        for (int round = 0; round < 300; round++) {
            assertThat(cache.evictor().sweep(Integer.MAX_VALUE)).isTrue();
        }

        assertThat(missesOfStep(1)).isEqualTo(2 * KEYS);
    }

    @Test
    void theyLeaveRoomForOtherPagesWhenUnflushedWritesTakeHalfTheCache() {
        missesOfStep(0);
        for (int key = 0; key < KEYS; key++) {
            call(key, map -> map.get(1_000L));
            call(key, map -> map.get(2_000L));
        }
        WriteSet unflushed = new WriteSet();
        unflushed.put(CellNames.startOf("value"), new byte[1_600 * KEYS]);
        cache.apply(cache.open(new byte[1]), unflushed, ++commit);
        flushes = false;

        for (int round = 0; round < 10; round++) {
            misses = 0;
            for (int key = 0; key < KEYS / 2; key++) {
                long at = 100 + key;
                call(KEYS + key, map -> map.get(at));
            }
        }

        assertThat(misses).isLessThan(KEYS / 10);
    }

    /** Each key reads on at two places, and at one of them deletes what it has read. */
    private int missesOfStep(long step) {
        misses = 0;
        for (int key = 0; key < keys; key++) {
            call(key, map -> {
                assertThat(map.entries(3_000 + step, 3_001 + step)).hasSize(1);
                map.entries(step, step + 1).forEach(entry -> map.remove(entry.getKey()));
            });
        }
        return misses;
    }

    private void churn(int calls) {
        for (int call = 0; call < calls; call++) {
            long at = 100 + random.nextInt(ENTRIES - 500);
            call(random.nextInt(keys), map -> map.put(at, map.getOrDefault(at, "")));
        }
    }

    private void call(int index, Consumer<MapState<Long, String>> function) {
        CachedKey key = cache.open(Codecs.STRING.encode("k" + index));
        access.begin(key, null, false);
        function.accept(access.state(MAP));
        cache.apply(key, access.writes(), ++commit);
        prefetches.add(key, access.prefetches());
        if (flushes) {
            cache.onFlushed(commit);
        }
        memory.sweep();
    }

    private Loaded await(PageQuery query) {
        misses++;
        List<Loaded> loaded = new ArrayList<>();
        cache.load(cache.open(query.key()), query, false, loaded::add);
        return loaded.getFirst();
    }

    /** Every key has the same entries, whatever was written. */
    private static Page read(PageQuery query) {
        int start = CellNames.startOf("map").length;
        long at = Codecs.LONG.decode(query.from(), start, Long.BYTES);
        at += query.from().length > start + Long.BYTES ? 1 : 0;
        CellWriter cells = new CellWriter();
        for (; query.wants(CellNames.compare(nameOf(at), query.until()) < 0, cells.size()); at++) {
            cells.add(nameOf(at), start + Long.BYTES, VALUE, 0, VALUE.length);
        }
        return new Page(query.from(), nameOf(at), cells.toArray());
    }

    private static byte[] nameOf(long at) {
        return new ByteWriter(16)
                .write(CellNames.startOf("map"))
                .write(Codecs.LONG.encode(at))
                .toArray();
    }
}
