package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.engine.worker.cache.CacheBudget;
import dev.tidewater.engine.worker.cache.CachedKey;
import dev.tidewater.engine.worker.cache.RangeCache;
import dev.tidewater.engine.worker.state.Loaded;
import dev.tidewater.engine.worker.state.WriteSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An old owner answers fetches from flat keys whose last writes its runs lack. Its loads end late, and in any order. */
class SentPagesTest {
    private static final int KEYS = 200;
    private static final int SLOTS = 400;

    private final Random random = new Random(1);
    private final List<Runnable> loads = new ArrayList<>();
    private final TreeMap<byte[], byte[]> inRuns = new TreeMap<>(CellNames::compare);
    private final CacheBudget memory = new CacheBudget(400_000);
    private final RangeCache cache =
            new RangeCache(memory, (query, _, _, then) -> loads.add(() -> then.accept(List.of(read(query)))));
    private int answers;

    SentPagesTest() {
        IntStream.range(0, SLOTS).forEach(slot -> inRuns.put(nameOf(slot), Codecs.LONG.encode((long) slot)));
    }

    @Test
    void everyAnswerHasTheKeysLastWrites() {
        List<TreeMap<byte[], byte[]>> models = IntStream.range(0, KEYS)
                .mapToObj(key -> write(key, random.ints(6, 0, SLOTS).toArray()))
                .toList();
        flatten();

        for (int fetch = 0; fetch < 4 * KEYS; fetch++) {
            int key = fetch / 2 % KEYS;
            int first = random.nextInt(SLOTS);
            int wantedBytes = random.nextBoolean() ? 1 : 10_000;
            serve(
                    new PageQuery(
                            keyOf(key),
                            nameOf(first),
                            nameOf(first + 1 + random.nextInt(20)),
                            wantedBytes,
                            random.nextInt(900)),
                    models.get(key));
            while (loads.size() > 3) {
                loads.remove(random.nextInt(loads.size())).run();
                memory.sweep();
            }
        }
        while (!loads.isEmpty()) {
            loads.removeFirst().run();
        }

        assertThat(answers).isEqualTo(4 * KEYS);
    }

    @Test
    void aFetchThatMeetsNoneOfAKeysPagesLeavesMemoryAsItIs() {
        List<TreeMap<byte[], byte[]>> models =
                IntStream.range(0, KEYS).mapToObj(key -> write(key, 0, 300)).toList();
        flatten();
        long bytesBefore = memory.usedBytes();

        serve(new PageQuery(keyOf(7), nameOf(100), nameOf(101), 1, 500), models.get(7));
        loads.removeFirst().run();

        assertThat(answers).isOne();
        assertThat(memory.usedBytes()).isEqualTo(bytesBefore);
    }

    private void serve(PageQuery query, TreeMap<byte[], byte[]> model) {
        CachedKey key = cache.open(query.key());
        cache.restOf(key, query)
                .ifPresentOrElse(
                        rest -> cache.loadToSend(key, rest, loaded -> check(key, loaded, query, model)),
                        () -> check(key, Loaded.NONE, query, model));
    }

    private void check(CachedKey key, Loaded loaded, PageQuery query, TreeMap<byte[], byte[]> model) {
        assertThat(cache.knows(key, loaded, query)).isTrue();
        List<Page> pages = cache.answer(key, loaded, query, 0);
        assertThat(query.isAnsweredBy(pages.getFirst().from(), pages.getFirst().until()))
                .isTrue();
        for (Page page : pages) {
            CellReader cell = new CellReader().reset(page.cells());
            for (Map.Entry<byte[], byte[]> expected :
                    model.subMap(page.from(), page.until()).entrySet()) {
                assertThat(cell.next()).isTrue();
                assertThat(cell.copyName()).isEqualTo(expected.getKey());
                assertThat(Codecs.LONG.decode(cell.array(), cell.valueStart(), cell.valueLength()))
                        .isEqualTo(Codecs.LONG.decode(expected.getValue(), 0, Long.BYTES));
            }
            assertThat(cell.next()).isFalse();
        }
        answers++;
    }

    /** Deletes the odd ones among some slots, and overwrites the others. Returns all the key's cells. */
    private TreeMap<byte[], byte[]> write(int key, int... slots) {
        TreeMap<byte[], byte[]> model = new TreeMap<>(inRuns);
        WriteSet writes = new WriteSet();
        for (int slot : slots) {
            byte[] value = slot % 2 == 1 ? null : Codecs.LONG.encode(-1L);
            writes.put(nameOf(slot), value);
            model.compute(nameOf(slot), (_, _) -> value);
        }
        cache.apply(cache.open(keyOf(key)), writes, 1);
        return model;
    }

    private void flatten() {
        IntStream.range(0, KEYS).forEach(_ -> memory.sweep());
    }

    /** It may begin before the name that is asked for. */
    private Page read(PageQuery query) {
        byte[] before = inRuns.lowerKey(query.from());
        byte[] from = before == null || random.nextBoolean() ? query.from() : before;
        CellWriter cells = new CellWriter();
        for (Map.Entry<byte[], byte[]> cell : inRuns.tailMap(from).entrySet()) {
            byte[] name = cell.getKey();
            if (CellNames.compare(name, query.from()) > 0
                    && !query.wants(CellNames.compare(name, query.until()) < 0, cells.size())) {
                return new Page(from, name, cells.toArray());
            }
            cells.add(name, name.length, cell.getValue(), 0, Long.BYTES);
        }
        return new Page(from, CellNames.LAST, cells.toArray());
    }

    private static byte[] keyOf(int key) {
        return Codecs.STRING.encode("k" + key);
    }

    private static byte[] nameOf(long slot) {
        return new ByteWriter(16)
                .write(CellNames.startOf("map"))
                .write(Codecs.LONG.encode(slot))
                .toArray();
    }
}
