package dev.tidewater.engine.worker.timers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.LONG;

import dev.tidewater.api.Timer;
import dev.tidewater.engine.keyspace.KeyGroups;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.PackedKey;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.time.KeyedTimer;
import dev.tidewater.engine.worker.cache.CacheBudget;
import dev.tidewater.engine.worker.cache.RangeCache;
import dev.tidewater.engine.worker.state.Loaded;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimerQueueTest {
    private static final int LARGE_KEY_BYTES = 100_000;

    private final List<Runnable> loads = new ArrayList<>();
    private final List<Long> bytesByRound = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {3_000, 50_000})
    void aQueueHoldsHalfAMegabyteOfTimersHoweverLargeTheirKeysAre(int keyBytes) {
        TimerQueue queue = loadedFrom(_ -> Page.NOTHING);

        List<WeakReference<byte[]>> names = new ArrayList<>();
        for (int index = 0; index < 10 * KeyGroups.COUNT; index++) {
            byte[] name = new KeyedTimer(new byte[keyBytes], Timer.inEventTime(1000L + index)).name();
            queue.onSet(index % KeyGroups.COUNT, name, Optional.empty());
            names.add(new WeakReference<>(name));
        }
        System.gc();

        assertThat(names.stream().filter(name -> !name.refersTo(null)).count() * keyBytes)
                .isLessThan(512 << 10);
        assertThat(queue.earliestMillis()).isEqualTo(1000);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "4, false", "64, false", "0, true"})
    void aNewOwnerLoadsAllKeyGroupsAtOnceInAMegabyteWhateverTheMixOfKeys(int smallGroups, boolean smallKeyFirst) {
        TimerQueue queue = loadedFrom(group -> group < smallGroups
                ? pageOf(timer(20, 1000))
                : smallKeyFirst
                        ? pageOf(timer(20, 1000), timer(LARGE_KEY_BYTES, 1001))
                        : pageOf(timer(LARGE_KEY_BYTES, 1000), timer(LARGE_KEY_BYTES, 1001)));

        assertThat(bytesByRound).singleElement(LONG).isLessThan(1 << 20);
        assertThat(queue.earliestMillis()).isEqualTo(1000);
    }

    @Test
    void largeTimersAreLoadedOneAtATimeAndAllFireInOrder() {
        TimerQueue queue = loadedFrom(group -> pageOf(
                timer(group < 4 ? 20 : LARGE_KEY_BYTES, 1000 + group),
                timer(group % 2 == 0 ? 20 : LARGE_KEY_BYTES, 1064 + group)));

        List<Long> fired = new ArrayList<>();
        while (queue.earliestMillis() < Long.MAX_VALUE) {
            Optional<KeyedTimer> due = queue.firstDue(2000);
            if (due.isPresent()) {
                fired.add(KeyedTimer.timeOf(due.get().name()));
                queue.onRemoved(
                        (int) (fired.getLast() - 1000) % KeyGroups.COUNT,
                        due.get().name());
            } else {
                assertThat(loads).isNotEmpty();
                answerLoads();
            }
        }

        assertThat(fired).hasSize(2 * KeyGroups.COUNT).isSorted().doesNotHaveDuplicates();
        assertThat(bytesByRound).allMatch(bytes -> bytes < 1 << 20);
    }

    private static byte[] timer(int keyBytes, long millis) {
        return new KeyedTimer(new byte[keyBytes], Timer.inEventTime(millis)).name();
    }

    private static Page pageOf(byte[]... names) {
        CellWriter cells = new CellWriter();
        for (byte[] name : names) {
            cells.add(name, name.length, new byte[0], 0, 0);
        }
        return new Page(CellNames.FIRST, CellNames.LAST, cells.toArray());
    }

    /** The queue of a new owner, whose loads the old owner's cache answers. */
    private TimerQueue loadedFrom(IntFunction<Page> pageOfGroup) {
        RangeCache old = new RangeCache(
                new CacheBudget(1 << 30),
                (_, hash, _, then) -> then.accept(List.of(pageOfGroup.apply(KeyGroups.of(hash)))));
        RangeCache cache = new RangeCache(
                new CacheBudget(1 << 20), (query, _, _, then) -> loads.add(() -> then.accept(answer(old, query))));
        TimerQueue queue =
                new TimerQueue(cache, Slice.ALL, KeyedTimer.Line.EVENT_TIME, TimerFilter.ALL, () -> 0, () -> {});
        assertThat(queue.firstDue(0)).isEmpty();
        while (!loads.isEmpty()) {
            answerLoads();
            assertThat(queue.firstDue(0)).isEmpty();
        }
        return queue;
    }

    private List<Page> answer(RangeCache old, PageQuery query) {
        old.load(old.open(query.key()), query, () -> {});
        List<Page> pages = old.answer(old.open(query.key()), Loaded.NONE, query, 0);
        bytesByRound.add(
                bytesByRound.removeLast() + PackedKey.of(query.key(), pages).pages().length);
        return pages;
    }

    private void answerLoads() {
        List<Runnable> round = List.copyOf(loads);
        loads.clear();
        bytesByRound.add(0L);
        round.forEach(Runnable::run);
    }
}
