package dev.tidewater.engine.worker.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.KeyState;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.PackedKey;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.engine.worker.state.Loaded;
import dev.tidewater.engine.worker.state.PageSource;
import dev.tidewater.engine.worker.state.WorkingSetPart;
import dev.tidewater.engine.worker.state.WriteSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cache against plain maps, with a source that answers late, in small pages, and only with what has been snapshotted. */
class RangeCacheTest {
    private static final MapSpec<Long, String> MAP = new MapSpec<>("map", Codecs.LONG, Codecs.STRING);
    private static final ValueSpec<String> VALUE = new ValueSpec<>("value", Codecs.STRING);
    private static final int KEYS = 40;

    private final List<TreeMap<byte[], byte[]>> current = emptyKeys();
    private final List<Runnable> answers = new ArrayList<>();
    private final List<PageQuery> queries = new ArrayList<>();
    private final CacheBudget memory = new CacheBudget(20_000);
    private final RangeCache cache = new RangeCache(memory, new Source());
    private final StateAccess access = new StateAccess(new StateAccess.Shared(), this::await);
    private List<TreeMap<byte[], byte[]>> snapshot = emptyKeys();
    private Random random = new Random(0);
    private long commit = 1;
    private CachedKey running;
    private boolean answersInFull;
    private int loads;
    private int percentAtOnce;

    private final class Source implements PageSource {
        @Override
        public void load(PageQuery query, int hash, boolean first, Consumer<List<Page>> then) {
            RangeCacheTest.this.load(query, hash, first, then);
        }

        @Override
        public List<Page> loadAtOnce(PageQuery query, int hash, boolean first) {
            return percentAtOnce > 0 && random.nextInt(100) < percentAtOnce ? List.of(read(query)) : List.of();
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void showsEveryWriteThroughEvictionsAndLateLoads(long seed) {
        random = new Random(seed);
        List<TreeMap<Long, String>> maps =
                Stream.generate(TreeMap<Long, String>::new).limit(KEYS).toList();
        for (int event = 0; event < 5_000; event++) {
            int key = random.nextInt(1 + random.nextInt(KEYS));
            long operations = random.nextLong();
            TreeMap<Long, String> after =
                    call(key, state -> changeAndCompare(state.state(MAP), new TreeMap<>(maps.get(key)), operations));
            maps.get(key).clear();
            maps.get(key).putAll(after);
            loadAhead(random.nextInt(KEYS));
            if (random.nextInt(50) == 0) {
                takeSnapshot();
            }
        }
        assertThat(loads).isGreaterThan(2_000);
        takeSnapshot();
        answers.forEach(Runnable::run);
        IntStream.range(0, 3).forEach(i -> memory.sweep());
        assertThat(memory.pressure()).isLessThanOrEqualTo(1);
        cache.close();
        assertThat(memory.usedBytes()).isZero();
    }

    /** A map that has been loaded at once outlives its call, and must not outlive a write that is evicted. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void showsEveryWriteInBurstsThatLoadAtOnce(long seed) {
        random = new Random(seed);
        percentAtOnce = 97;
        storeEntries(0, 1_000);
        TreeMap<Long, String> model = new TreeMap<>();
        LongStream.range(0, 1_000).forEach(at -> model.put(at, "entry " + at));
        for (int event = 0; event < 5_000; event++) {
            long at = random.nextInt(300);
            String value = "written in " + event;
            call(0, state -> {
                assertThat(state.state(MAP).get(at + 1)).isEqualTo(model.get(at + 1));
                assertThat(state.state(MAP).entries(at, at + 3))
                        .isEqualTo(List.copyOf(model.subMap(at, at + 3).entrySet()));
                state.state(MAP).put(at, value);
                return true;
            });
            model.put(at, value);
            if (random.nextInt(3) == 0) {
                takeSnapshot();
                // This write keeps the key in memory, while all its other pages go.
                call(0, state -> set(state, value));
                memory.account(100_000);
                memory.sweep();
                memory.account(-100_000);
            }
            if (random.nextInt(100) == 0) {
                cache.tick();
            }
        }

        cache.close();
        assertThat(memory.bulkRoomBytes).isEqualTo(memory.maxBulkBytes);
    }

    @Test
    void aBurstOverAShortMapNeitherWaitsNorLoadsEachEntry() {
        percentAtOnce = 100;
        answersInFull = true;
        storeEntries(0, 150);

        for (long left = 149; left >= 0; left -= 3) {
            long at = left;
            String value = call(0, state -> state.state(MAP).get(at));
            assertThat(value).isEqualTo("entry " + at);
        }

        assertThat(loads).isLessThan(10);
        cache.tick();
        assertThat(memory.bulkRoomBytes).isEqualTo(memory.maxBulkBytes);
    }

    @Test
    void writesThatKeepTheirLengthsLeaveTheirPageInPlace() {
        call(0, state -> putAll(state.state(MAP), "old", "old", "old"));
        CachedPage page = Objects.requireNonNull(keyOf(0).first());
        byte[] cells = page.cells;

        call(0, state -> putAll(state.state(MAP), "one", "two", "six"));
        assertThat(page.cells).isSameAs(cells);

        call(0, state -> putAll(state.state(MAP), "ten", "eleven", "won"));
        List<String> values = call(
                0, state -> Stream.of(2L, 1L, 0L).map(state.state(MAP)::get).toList());
        assertThat(values).containsExactly("won", "eleven", "ten");
    }

    private static boolean putAll(MapState<Long, String> map, String... values) {
        map.entries();
        for (long key = 0; key < values.length; key++) {
            map.get(key);
            map.put(key, values[(int) key]);
        }
        return true;
    }

    @Test
    void theSweepRestsWhileWritesFillTheBudgetAndAsksForASnapshot() {
        for (int key = 0; key < KEYS; key++) {
            call(key, state -> set(state, "x".repeat(400)));
        }
        memory.sweep();

        assertThat(memory.pressure()).isBetween(1.0, 1.5);
        assertThat(cache.isWorthSweeping()).isFalse();
        assertThat(memory.isCrowdedByWrites()).isTrue();

        takeSnapshot();
        memory.sweep();

        assertThat(memory.pressure()).isLessThanOrEqualTo(1);
        assertThat(memory.isCrowdedByWrites()).isFalse();
    }

    @Test
    void theSweepPausesAfterRoundsThatFreedNothingButNotForLong() {
        List<CachedKey> keys = IntStream.range(0, 160).mapToObj(this::keyOf).toList();
        keys.forEach(key -> key.setRetained(true));
        memory.sweep();
        keys.forEach(key -> key.setRetained(false));

        memory.sweep();
        assertThat(memory.pressure()).isGreaterThan(1);

        IntStream.range(0, 7).forEach(_ -> memory.sweep());
        assertThat(memory.pressure()).isLessThanOrEqualTo(1);
    }

    @Test
    void longNamesThatBoundAPageCountAsItsMemoryAndAreNotKeptForSharing() {
        MapSpec<String, String> seen = new MapSpec<>("seen", Codecs.STRING, Codecs.STRING);

        call(0, state -> {
            state.state(seen).put("x".repeat(5_000), "");
            return true;
        });

        assertThat(memory.usedBytes()).as("its cell and two bounds").isGreaterThan(15_000);
        SharedNames names = new SharedNames();
        assertThat(names.share(new byte[5_000])).isNotSameAs(names.share(new byte[5_000]));
    }

    @Test
    void aValueOfJustOverAMebibyteCountsAsTheWholeHeapRegionThatItTakes() {
        call(0, state -> set(state, "x"));
        long small = memory.usedBytes();

        call(0, state -> set(state, "x".repeat(1_000_000)));
        assertThat(memory.usedBytes()).isBetween(1_000_000L, 1_001_000L);
        call(0, state -> set(state, "x".repeat(1_100_000)));
        assertThat(memory.usedBytes()).isBetween(2L << 20, (2L << 20) + 1000);
        call(0, state -> set(state, "x"));
        assertThat(memory.usedBytes()).isEqualTo(small);
    }

    @Test
    void aPrefetchForWhichThereIsNoTimeIsMadeLaterAndOnce() {
        storeEntries(0, 100);
        call(0, state -> set(state, "x"));
        boolean[] hasTime = {false};
        Prefetches prefetches = new Prefetches(cache, _ -> true, () -> hasTime[0]);
        List<byte[]> names = List.of(entryQuery(0, 50).from());
        queries.clear();

        prefetches.add(keyOf(0), names);
        prefetches.add(keyOf(0), names);
        prefetches.catchUp();
        assertThat(queries).isEmpty();

        hasTime[0] = true;
        prefetches.catchUp();
        assertThat(queries).map(PageQuery::from).containsExactlyElementsOf(names);
    }

    /** A key's bounds are new arrays each time that it is opened. */
    @Test
    void aKeyThatAsksAgainAndAgainTakesOneTurn() {
        storeEntries(0, 100);
        call(0, state -> set(state, "x"));
        int[] turns = {0};
        Prefetches prefetches = new Prefetches(cache, _ -> true, () -> turns[0]-- > 0);
        IntStream.range(0, 3)
                .forEach(_ -> prefetches.add(keyOf(0), List.of(entryQuery(0, 50).from())));

        turns[0] = 3;
        prefetches.catchUp();

        assertThat(turns[0]).isEqualTo(2);
    }

    @Test
    void anInheritedPageNeverReplacesAWriteOrADeletion() {
        call(0, state -> set(state, "old"));
        List<Page> old = cache.answer(
                keyOf(0),
                Loaded.NONE,
                new PageQuery(new byte[] {0}, CellNames.startOf("value"), CellNames.LAST, 100),
                0);
        PackedKey copy = PackedKey.of(new byte[] {0}, old);

        call(0, state -> set(state, "new"));
        cache.inherit(copy);
        assertThat(this.<String>call(0, state -> state.state(VALUE).orElse("absent")))
                .isEqualTo("new");

        call(0, state -> set(state, null));
        cache.inherit(copy);
        assertThat(this.<String>call(0, state -> state.state(VALUE).orElse("absent")))
                .isEqualTo("absent");

        for (int key = 1; key < KEYS; key++) {
            call(key, state -> set(state, "x".repeat(2_000)));
        }
        takeSnapshot();
        while (!cache.hasEvictedWrites(keyOf(0).hash())) {
            call(1 + random.nextInt(KEYS - 1), state -> state.state(VALUE).orElse(""));
        }
        cache.inherit(copy);
        assertThat(this.<String>call(0, state -> state.state(VALUE).orElse("absent")))
                .isEqualTo("absent");
    }

    @Test
    void aPinnedPageOutlastsAnyPressureUntilItIsReleased() {
        byte[] name = CellNames.startOf("value");
        PageQuery query = new PageQuery(new byte[] {0}, name, CellNames.after(name), 100);
        PinnedPages pins = new PinnedPages();
        cache.load(keyOf(0), query, () -> pins.add(keyOf(0), query));
        answers.removeFirst().run();
        for (int key = 1; key < KEYS; key++) {
            call(key, state -> set(state, "x".repeat(2_000) + state.state(VALUE).get()));
        }
        assertThat(memory.pressure()).isGreaterThan(2);
        assertThat(cache.knows(keyOf(0), Loaded.NONE, query)).isTrue();

        pins.release();
        memory.sweep();
        assertThat(cache.knows(keyOf(0), Loaded.NONE, query)).isFalse();
    }

    @Test
    void aKeyThatIsAlwaysLoadingStillKeepsToTheBudget() {
        storeEntries(0, 50_000);
        for (long event = 0; event < 3_000; event++) {
            long at = random.nextInt(50_000);
            cache.load(keyOf(0), entryQuery(0, random.nextInt(50_000)), () -> {});
            call(0, state -> {
                state.state(MAP).put(at, state.state(MAP).get(at) + "");
                return true;
            });
            if (event % 20 == 0) {
                cache.load(keyOf(0), entryQuery(0, random.nextInt(50_000)), () -> {});
                cache.onFlushed(commit++);
            }
            while (answers.size() > 3) {
                answers.removeFirst().run();
            }
        }
        cache.load(keyOf(0), entryQuery(0, 0), () -> {});
        memory.sweep();
        assertThat(answers).isNotEmpty();
        assertThat(memory.pressure()).isLessThan(2);
    }

    @Test
    void aScanOfFarMoreThanTheCacheEndsAndLeavesItAlone() {
        answersInFull = true;
        storeEntries(0, 100_000);

        assertThat(this.<Integer>call(0, state -> state.state(MAP).entries().size()))
                .isEqualTo(100_000);
        assertThat(loads).isLessThan(8);
        assertThat(keyOf(0).pageCount()).isZero();
    }

    @Test
    void aKeyThatHasLandedPrefetchesWhileOneBeforeItHasNot() {
        Set<Integer> landed = new HashSet<>();
        Prefetches prefetches = new Prefetches(cache, landed::contains, () -> true);
        for (int key = 0; key < 2; key++) {
            storeEntries(key, 100);
            call(key, state -> set(state, "x"));
        }
        queries.clear();
        for (int key = 0; key < 2; key++) {
            prefetches.add(keyOf(key), List.of(entryQuery(key, 50).from()));
        }

        landed.add(keyOf(1).hash());
        prefetches.catchUp();
        assertThat(queries).extracting(query -> (int) query.key()[0]).containsExactly(1);

        landed.add(keyOf(0).hash());
        prefetches.catchUp();
        assertThat(queries).extracting(query -> (int) query.key()[0]).containsExactly(1, 0);
    }

    @Test
    void aFullCacheTakesAScanOnlyTheThirdTime() {
        answersInFull = true;
        storeEntries(0, 700);
        call(1, state -> set(state, "x".repeat(16_000)));
        long keptBytes = cache.loadedBytes();
        for (int scan = 0; scan < 3; scan++) {
            assertThat(cache.loadedBytes()).isEqualTo(keptBytes);
            call(0, state -> state.state(MAP).entries());
        }
        assertThat(cache.loadedBytes()).isGreaterThan(keptBytes);
    }

    @Test
    void aLongLazyScanLeavesAFullCacheLittle() {
        answersInFull = true;
        storeEntries(0, 20_000);
        call(1, state -> set(state, "x".repeat(16_000)));
        long keptBytes = cache.loadedBytes();

        assertThat(this.<Long>call(0, state -> state.state(MAP).scan().stream().count()))
                .isEqualTo(20_000);

        assertThat(cache.loadedBytes() - keptBytes).isLessThan(16_000);
    }

    @Test
    void aScanThatIsRepeatedSoonIsCached() {
        answersInFull = true;
        storeEntries(0, 700);
        for (int scan = 0; scan < 5; scan++) {
            call(0, state -> state.state(MAP).entries());
        }
        assertThat(loads).isEqualTo(2);
    }

    @Test
    void keysThatWalkInStepDoNotRunOutTogether() {
        Set<Integer> amounts = new HashSet<>();
        for (int key = 0; key < KEYS; key++) {
            storeEntries(key, 10);
            call(key, state -> state.state(MAP).getOrDefault(0L, ""));
            amounts.add(queries.getLast().aheadBytes() / 64);
        }
        assertThat(amounts).hasSizeGreaterThan(6);
    }

    @Test
    void aKeyThatWalksOnGetsMoreEachTime() {
        answersInFull = true;
        storeEntries(0, 600);
        for (long at = 0; at < 600; at++) {
            long next = at;
            call(0, state -> state.state(MAP).get(next));
        }
        assertThat(loads).isLessThan(9);
    }

    @Test
    void theWorkingSetOfALargeKeyIsWhatLiesAheadOfItsLatestReads() {
        answersInFull = true;
        storeEntries(0, 700);
        call(0, state -> state.state(MAP).entries());
        call(0, state -> state.state(MAP).entries());
        call(0, state -> List.of(state.state(MAP).get(100L), state.state(MAP).get(400L)));

        RangeCache next = moveTo(new CacheBudget(1 << 20));
        CachedKey moved = next.open(new byte[] {0});
        for (long at : new long[] {100, 400}) {
            assertThat(next.knows(moved, Loaded.NONE, entryQuery(0, at))).isTrue();
        }
        assertThat(next.knows(moved, Loaded.NONE, entryQuery(0, 250))).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKeyThatWalksThroughAMapMissesOnlyOnce(boolean deletesWhatItReads) {
        answersInFull = true;
        storeEntries(0, 300);
        for (long step = 0; step < 250; step++) {
            long at = step;
            int before = loads;
            call(0, state -> {
                assertThat(state.state(MAP).get(at)).isEqualTo("entry " + at);
                if (deletesWhatItReads) {
                    state.state(MAP).remove(at);
                }
                return at;
            });
            assertThat(loads - before).as("misses at %d", at).isEqualTo(at == 0 ? 1 : 0);
            new Prefetches(cache, _ -> true, () -> true).add(keyOf(0), access.prefetches());
            while (!answers.isEmpty()) {
                answers.removeFirst().run();
            }
        }
    }

    @Test
    void whatAKeyHasWalkedPastIsLeftOutOfItsWorkingSet() {
        answersInFull = true;
        storeEntries(0, 300);
        for (long step = 0; step <= 60; step++) {
            long at = step;
            call(0, state -> state.state(MAP).get(at));
        }

        RangeCache next = moveTo(new CacheBudget(1 << 20));

        CachedKey moved = next.open(new byte[] {0});
        assertThat(next.knows(moved, Loaded.NONE, entryQuery(0, 60))).isTrue();
        assertThat(next.knows(moved, Loaded.NONE, entryQuery(0, 59))).isFalse();
        assertThat(next.knows(moved, Loaded.NONE, entryQuery(0, 1))).isFalse();
    }

    @Test
    void inheritedKeysThatAreNeverUsedCountAgainstTheBudgetAndAreEvicted() {
        for (int key = 0; key < KEYS; key++) {
            call(key, state -> set(state, "x".repeat(100)));
        }
        CacheBudget small = new CacheBudget(1_000);

        moveTo(small);

        assertThat(small.usedBytes()).isGreaterThan(KEYS * 100L);
        small.sweep();
        assertThat(small.usedBytes()).isLessThanOrEqualTo(1_000);
    }

    @Test
    void aReadThatWouldFillTheHeapFailsItsCallAndNamesTheState() {
        answersInFull = true;
        byte[] megabyte = new byte[1 << 20];
        for (long at = 0; at < 140; at++) {
            current.getFirst().put(entryQuery(0, at).from(), megabyte);
        }
        takeSnapshot();
        MapSpec<Long, byte[]> blobs = new MapSpec<>("map", Codecs.LONG, Codecs.BYTES);

        assertThatThrownBy(() -> call(0, state -> state.state(blobs).entries()))
                .hasMessageContaining("one read of state 'map'");
    }

    @Test
    void aMapThatIsUsedAsAQueueLeavesNoTrailOfEmptyPages() {
        int length = 50;
        for (long tail = 0; tail < 5_000; tail++) {
            long at = tail;
            int left = call(0, state -> {
                MapState<Long, String> queue = state.state(MAP);
                queue.put(at, "x".repeat(50));
                queue.remove(at - length);
                return queue.entries().size();
            });
            assertThat(left).isEqualTo(Math.min(tail + 1, length));
        }

        assertThat(keyOf(0).pageCount()).isLessThan(12);
    }

    private RangeCache moveTo(CacheBudget other) {
        List<PackedKey> exported = new ArrayList<>();
        cache.exportWorkingSet(Slice.ALL, 0, 1 << 20, _ -> 1024, WorkingSetPart.WHOLE, exported);
        RangeCache next = new RangeCache(other, this::load);
        exported.forEach(next::inherit);
        return next;
    }

    private static boolean set(KeyState state, String value) {
        if (value == null) {
            state.state(VALUE).clear();
        } else {
            state.state(VALUE).set(value);
        }
        return true;
    }

    private static TreeMap<Long, String> changeAndCompare(
            MapState<Long, String> map, TreeMap<Long, String> model, long seed) {
        Random draw = new Random(seed);
        for (int left = 1 + draw.nextInt(12); left > 0; left--) {
            long at = draw.nextInt(300) - 100;
            long until = at + draw.nextInt(80);
            String value = "v".repeat(draw.nextInt(30));
            int kind = draw.nextInt(400);
            if (kind < 200) {
                map.put(at, value);
                model.put(at, value);
            } else if (kind < 260) {
                map.remove(at);
                model.remove(at);
            } else if (kind < 340) {
                assertThat(map.get(at)).isEqualTo(model.get(at));
            } else if (kind < 350) {
                map.removeRange(at, until);
                model.subMap(at, until).clear();
            } else if (kind < 370) {
                assertThat(map.scan(at, until).descending().limit(20))
                        .containsExactlyElementsOf(
                                model.subMap(at, true, until, false).descendingMap().entrySet().stream()
                                        .limit(20)
                                        .toList());
            } else if (kind < 399) {
                assertThat(map.entries(at, until))
                        .isEqualTo(List.copyOf(model.subMap(at, until).entrySet()));
            } else {
                map.clear();
                model.clear();
            }
        }
        return model;
    }

    private <T> T call(int index, Function<KeyState, T> function) {
        running = keyOf(index);
        if (percentAtOnce == 0) {
            running.setRetained(true);
        }
        access.begin(running, null, false);
        T result = function.apply(access);
        WriteSet writes = access.writes();
        writes.deletedRanges()
                .forEach(range ->
                        current.get(index).subMap(range.from(), range.until()).clear());
        for (int i = 0; i < writes.size(); i++) {
            byte[] value = writes.value(i);
            current.get(index).compute(writes.name(i), (name, old) -> value);
        }
        cache.apply(running, writes, commit);
        if (running.isRetained()) {
            running.setRetained(false);
        }
        memory.sweep();
        return result;
    }

    /** Does what the loop would while a call is parked: other loads end in any order, and memory is swept. */
    private Loaded await(PageQuery query) {
        List<Loaded> loaded = new ArrayList<>();
        running.setRetained(true);
        cache.load(running, query, false, loaded::add);
        while (loaded.isEmpty()) {
            answers.remove(random.nextInt(answers.size())).run();
            memory.sweep();
        }
        return loaded.getFirst();
    }

    private void storeEntries(int key, int count) {
        for (long at = 0; at < count; at++) {
            current.get(key).put(entryQuery(key, at).from(), Codecs.STRING.encode("entry " + at));
        }
        takeSnapshot();
    }

    private static PageQuery entryQuery(int key, long at) {
        byte[] name = new ByteWriter(16)
                .write(CellNames.startOf("map"))
                .write(Codecs.LONG.encode(at))
                .toArray();
        return new PageQuery(new byte[] {(byte) key}, name, CellNames.after(name), 1);
    }

    private void loadAhead(int index) {
        byte[] start = CellNames.startOf("map");
        cache.load(
                keyOf(index),
                new PageQuery(new byte[] {(byte) index}, start, CellNames.endOfState(start), 2_000),
                () -> {});
    }

    private void load(PageQuery query, int hash, boolean first, Consumer<List<Page>> then) {
        Page page = read(query);
        answers.add(() -> then.accept(List.of(page)));
    }

    private Page read(PageQuery query) {
        loads++;
        CellWriter cells = new CellWriter();
        byte[] until = CellNames.LAST;
        queries.add(query);
        byte[] from = query.from();
        if (query.backward()) {
            from = snapshot.get(query.key()[0]).subMap(from, false, query.until(), false).descendingKeySet().stream()
                    .skip(random.nextInt(30))
                    .findFirst()
                    .orElse(from);
        }
        int most = Math.max(query.wantedBytes(), query.aheadBytes());
        int limit = answersInFull ? most : 1 + random.nextInt(most);
        for (Map.Entry<byte[], byte[]> cell :
                snapshot.get(query.key()[0]).tailMap(from).entrySet()) {
            if (query.backward() ? CellNames.compare(cell.getKey(), query.until()) >= 0 : cells.size() >= limit) {
                until = cell.getKey();
                break;
            }
            cells.add(cell.getKey(), cell.getKey().length, cell.getValue(), 0, cell.getValue().length);
        }
        return new Page(from, until, cells.toArray());
    }

    private void takeSnapshot() {
        snapshot = current.stream().map(cells -> new TreeMap<>(cells)).toList();
        cache.onFlushed(commit++);
    }

    private CachedKey keyOf(int index) {
        return cache.open(new byte[] {(byte) index});
    }

    private static List<TreeMap<byte[], byte[]>> emptyKeys() {
        return Stream.generate(() -> new TreeMap<byte[], byte[]>(CellNames::compare))
                .limit(KEYS)
                .toList();
    }
}
