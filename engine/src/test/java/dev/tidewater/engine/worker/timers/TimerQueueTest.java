package dev.tidewater.engine.worker.timers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Timer;
import dev.tidewater.engine.keyspace.KeyGroups;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.time.KeyedTimer;
import dev.tidewater.engine.worker.cache.CacheBudget;
import dev.tidewater.engine.worker.cache.RangeCache;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimerQueueTest {
    private final List<Integer> loadsByRound = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {3_000, 50_000})
    void aQueueHoldsHalfAMegabyteOfTimersHoweverLargeTheirKeysAre(int keyBytes) {
        TimerQueue queue = loadedFrom(Page.NOTHING);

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
    @CsvSource({"20, 2", "50000, 16"})
    void aNewOwnerLoadsItsKeyGroupsInTwoRoundsUnlessTheirKeysAreLarge(int keyBytes, int rounds) {
        byte[] name = new KeyedTimer(new byte[keyBytes], Timer.inEventTime(1000)).name();
        CellWriter cells = new CellWriter();
        cells.add(name, name.length, new byte[0], 0, 0);

        TimerQueue queue = loadedFrom(new Page(CellNames.FIRST, CellNames.LAST, cells.toArray()));

        assertThat(loadsByRound).hasSize(rounds).startsWith(4);
        assertThat(queue.earliestMillis()).isEqualTo(1000);
    }

    /** Every key group has this one page. */
    private TimerQueue loadedFrom(Page page) {
        List<Runnable> loads = new ArrayList<>();
        RangeCache cache = new RangeCache(
                new CacheBudget(1 << 20), (_, _, _, then) -> loads.add(() -> then.accept(List.of(page))));
        TimerQueue queue = new TimerQueue(cache, Slice.ALL, Timer.Domain.EVENT_TIME, () -> 0, () -> {});
        assertThat(queue.firstDue(0)).isEmpty();
        while (!loads.isEmpty()) {
            List<Runnable> round = List.copyOf(loads);
            loads.clear();
            loadsByRound.add(round.size());
            round.forEach(Runnable::run);
            assertThat(queue.firstDue(0)).isEmpty();
        }
        return queue;
    }
}
