package dev.tidewater.engine.worker.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.KeyState;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.storage.cell.PackedKey;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.worker.state.Loaded;
import dev.tidewater.engine.worker.state.WorkingSetPart;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One key that starts empty, in a cache that flattens it after every call. */
class FlatKeysTest {
    private static final MapSpec<Long, String> MAP = new MapSpec<>("map", Codecs.LONG, Codecs.STRING);
    private static final ValueSpec<String> VALUE = new ValueSpec<>("value", Codecs.STRING);
    private static final ValueSpec<String> OTHER = new ValueSpec<>("other", Codecs.STRING);
    private static final byte[] KEY = {1};
    private static final int BUDGET_BYTES = 64_000;

    private final CacheBudget memory = new CacheBudget(BUDGET_BYTES);
    private final RangeCache cache = newCache();
    private final CachedKey key = cache.open(KEY);
    private final StateAccess access = new StateAccess(new StateAccess.Shared(), query -> {
        cache.load(key, query, () -> {});
        return Loaded.NONE;
    });
    private long commit = 1;

    FlatKeysTest() {
        memory.account(BUDGET_BYTES / 2);
    }

    @Test
    void anEventThatUsesTheSameCellsAgainLeavesItsKeyFlat() {
        call(state -> meter(state, 7, "one"));
        byte[] flat = key.flat();

        call(state -> {
            meter(state, 7, "two");
            assertThat(key.flat()).isNotNull();
        });

        assertThat(key.flat()).isSameAs(flat);
        call(state -> assertThat(state.state(MAP).entries()).containsExactly(Map.entry(7L, "two")));
    }

    @Test
    void twoValuesAreBothReadWithoutOpeningTheKey() {
        call(state -> List.of(VALUE, OTHER)
                .forEach(spec -> state.state(spec).set(state.state(spec).orElse("x"))));

        call(state -> {
            assertThat(state.state(VALUE).get() + state.state(OTHER).get()).isEqualTo("xx");
            assertThat(key.flat()).isNotNull();
        });
    }

    @Test
    void aKeyThatGrowsALittleKeepsItsArray() {
        call(state -> meter(state, 7, "x".repeat(300)));
        byte[] flat = key.flat();

        call(state -> meter(state, 7, "x".repeat(305)));

        assertThat(key.flat()).isNotNull().isSameAs(flat);
    }

    @Test
    void aWriteToAFlatKeyStaysUntilASnapshotHasIt() {
        call(state -> meter(state, 7, "one"));
        cache.onFlushed(commit++);
        call(state -> meter(state, 7, "two"));

        memory.account(4 * BUDGET_BYTES);
        memory.sweep();
        assertThat(key.pageCount()).isPositive();
        assertThat(cache.hasEvictedWrites(key.hash())).isFalse();

        cache.onFlushed(commit++);
        memory.sweep();
        assertThat(key.pageCount()).isZero();
        assertThat(cache.hasEvictedWrites(key.hash())).isTrue();
    }

    @Test
    void aLargeKeyStaysOpenAndIsFlatAgainOnceItIsSmall() {
        call(state -> meter(state, 7, "x".repeat(3 * FlatPages.MAX_BYTES)));
        assertThat(key.flat()).isNull();

        call(state -> meter(state, 7, "x"));
        assertThat(key.flat()).isNotNull();
    }

    @Test
    void aKeyThatHasGrownBeyondTheLimitStaysOpenOnlyIfItKeepsUsingItsPages() {
        call(state -> LongStream.range(0, 100).forEach(slot -> meter(state, slot, "x".repeat(50))));
        for (long slot = 0; slot < 100; slot++) {
            long at = slot / 5;
            call(state -> meter(state, at, "y".repeat(50)));
            assertThat(key.flat()).hasSizeGreaterThan(FlatPages.MAX_BYTES);
        }

        LongStream.range(0, 20).forEach(at -> call(state -> meter(state, 5 * at, "z".repeat(50))));

        assertThat(key.flat()).isNull();
    }

    @Test
    void aKeySaysUpToWhichCommitItsWritesHaveLeftMemory() {
        call(state -> state.state(VALUE).set("one"));
        long written = commit;
        cache.onFlushed(commit++);
        assertThat(cache.evictedThrough(KEY)).isZero();

        key.setRetained(true);
        memory.account(4 * BUDGET_BYTES);
        memory.sweep();
        assertThat(cache.evictedThrough(KEY)).isEqualTo(written);

        key.setRetained(false);
        memory.sweep();
        memory.sweep();
        assertThat(cache.open(KEY)).isNotSameAs(key);
        assertThat(cache.evictedThrough(KEY)).isEqualTo(written);
    }

    @Test
    void aKeyThatWalksThroughItsMapGivesUpWhatItHasPassedAndStaysFlat() {
        for (long at = 0; at < 1_000; at++) {
            long slot = at;
            call(state -> {
                state.state(MAP).get(slot - 40);
                state.state(MAP).put(slot, "entry " + slot);
            });
            cache.onFlushed(commit++);
            assertThat(key.flat()).as("at %d", at).isNotNull();
        }
    }

    @Test
    void copyingTheWorkingSetOpensNoKey() {
        call(state -> meter(state, 7, "one"));
        List<PackedKey> exported = new ArrayList<>();

        cache.exportWorkingSet(Slice.ALL, 0, 1 << 20, _ -> 1024, WorkingSetPart.WHOLE, exported);

        assertThat(exported).hasSize(1);
        assertThat(key.flat()).isNotNull();
    }

    @Test
    void aLaterEpochWritesToACopyOfAFrozenKey() {
        call(state -> meter(state, 7, "one"));
        RangeCache heir = newCache();
        heir.takeUp(cache, _ -> true);
        CachedKey taken = heir.open(KEY);

        access.begin(taken, null, false);
        assertThat(access.state(VALUE).get()).isEqualTo("one");
        meter(access, 7, "two");
        heir.apply(taken, access.writes(), commit);

        call(state -> assertThat(state.state(VALUE).get()).isEqualTo("one"));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void showsEveryWriteAndCountsEveryByte(long seed) {
        Random random = new Random(seed);
        Map<Long, String> model = new HashMap<>();
        for (int event = 0; event < 20_000; event++) {
            long at = random.nextInt(8) == 0 ? random.nextInt(100) : event / 500 + 50L * random.nextInt(2);
            String value = random.nextInt(10) == 0 ? null : "v".repeat(random.nextInt(10) / 9 * 20) + event % 10;
            call(state -> {
                assertThat(state.state(MAP).get(at)).isEqualTo(model.get(at));
                if (value == null) {
                    state.state(MAP).remove(at);
                } else {
                    state.state(MAP).put(at, value);
                }
            });
            model.compute(at, (_, _) -> value);
        }

        assertThat(key.flat()).hasSize((int) memory.usedBytes() - BUDGET_BYTES / 2 - key.footprint());
    }

    private static void meter(KeyState state, long slot, String text) {
        state.state(VALUE).get();
        state.state(MAP).get(slot);
        assertThat(state.state(MAP).get(slot - 672)).isNull();
        state.state(MAP).put(slot, text);
        state.state(VALUE).set(text);
    }

    private RangeCache newCache() {
        return new RangeCache(memory, (_, _, _, then) -> then.accept(List.of(Page.NOTHING)));
    }

    private void call(Consumer<KeyState> function) {
        access.begin(key, null, false);
        function.accept(access);
        cache.apply(key, access.writes(), commit);
        memory.sweep();
    }
}
