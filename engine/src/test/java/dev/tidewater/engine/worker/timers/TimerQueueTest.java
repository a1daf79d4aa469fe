package dev.tidewater.engine.worker.timers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Timer;
import dev.tidewater.engine.keyspace.KeyGroups;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.time.KeyedTimer;
import dev.tidewater.engine.worker.cache.CacheBudget;
import dev.tidewater.engine.worker.cache.RangeCache;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimerQueueTest {
    @ParameterizedTest
    @ValueSource(ints = {3_000, 50_000})
    void aQueueHoldsHalfAMegabyteOfTimersHoweverLargeTheirKeysAre(int keyBytes) {
        List<Runnable> loads = new ArrayList<>();
        RangeCache cache = new RangeCache(
                new CacheBudget(1 << 20), (_, _, _, then) -> loads.add(() -> then.accept(List.of(Page.NOTHING))));
        TimerQueue queue = new TimerQueue(cache, Slice.ALL, Timer.Domain.EVENT_TIME, () -> 0, () -> {});
        assertThat(queue.firstDue(0)).isEmpty();
        loads.forEach(Runnable::run);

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
}
