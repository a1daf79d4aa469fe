package dev.tidewater.engine.worker.task;

import dev.tidewater.engine.keyspace.KeyGroups;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.time.KeyedTimer;
import dev.tidewater.engine.worker.state.StateBackend;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys of the timers that share one instant, as at midnight or when a window closes, well before those fire. It walks their cells
 * in the order of their turns: by name, and one grain after another. It is only a guess at what will fire, for {@link KeysAhead}.
 */
final class TimerScan {
    /** With fewer in a grain, the queue's own look ahead sees all the timers of the instant. */
    private static final int MIN_TIMERS_PER_GRAIN = 16;

    private static final int READ_BYTES = 2 << 10;
    private static final int LOAD_BYTES = 64 << 10;

    private final StateBackend backend;
    private final int lastGrain;
    private final Runnable wake;

    /** The timer after which it began. Null while it has no instant. */
    private @Nullable KeyedTimer first;

    private int grain;
    private byte[] from = CellNames.FIRST;
    private byte[] until = CellNames.FIRST;
    private int foundInGrain;
    private int lead;
    private boolean isLoading;
    private boolean hasJustLoaded;

    /** @param wake runs when it can go on after a load */
    TimerScan(StateBackend backend, Slice slice, Runnable wake) {
        this.backend = backend;
        this.lastGrain = KeyGroups.of(slice.until() - 1);
        this.wake = wake;
    }

    void beginAfter(KeyedTimer timer, int hash) {
        first = timer.line() == KeyedTimer.Line.TURNS ? null : timer;
        grain = KeyGroups.of(hash);
        from = CellNames.after(timer.name());
        until = KeyedTimer.boundAfter(timer.timer().domain(), timer.timer().atMillis());
        foundInGrain = 0;
        lead = 0;
    }

    void onFired(KeyedTimer timer) {
        if (first != null && (timer.timer().atMillis() != first.timer().atMillis() || timer.line() != first.line())) {
            stop();
        }
        lead = Math.max(0, lead - 1);
    }

    void stop() {
        first = null;
    }

    boolean isUnderWay() {
        return first != null;
    }

    /** How many of the timers that it has found have yet to fire. */
    int lead() {
        return lead;
    }

    /** Shows the next keys, until the taker returns false or a load is needed. */
    void advance(Predicate<byte[]> taker) {
        while (first != null && !isLoading && grain <= lastGrain) {
            Optional<List<Page>> pages = backend.cachedAnswer(queryOf(READ_BYTES));
            if (pages.isEmpty()) {
                load();
                return;
            }
            hasJustLoaded = false;
            for (Page page : pages.get()) {
                if (!show(page, taker)) {
                    return;
                }
            }
            if (CellNames.compare(from, until) >= 0) {
                enterNextGrain();
            }
        }
    }

    private void load() {
        if (hasJustLoaded) {
            // The cache is too small to keep anything ahead.
            hasJustLoaded = false;
            stop();
            return;
        }
        isLoading = true;
        PageQuery query = queryOf(LOAD_BYTES);
        backend.load(backend.open(query.key()), query, () -> {
            isLoading = false;
            hasJustLoaded = true;
            wake.run();
        });
    }

    /** Returns whether to go on. */
    private boolean show(Page page, Predicate<byte[]> taker) {
        for (CellReader cell = new CellReader().reset(page.cells()); cell.next() && cell.compareTo(until) < 0; ) {
            byte[] name = cell.copyName();
            foundInGrain++;
            lead++;
            if (!taker.test(KeyedTimer.named(name).key())) {
                from = CellNames.after(name);
                return false;
            }
        }
        // Timers with long keys are left to the queue, which takes them one at a time.
        if (page.until().length > CellNames.USUAL_BYTES || CellNames.compare(page.until(), from) <= 0) {
            stop();
        }
        from = page.until();
        return first != null;
    }

    private void enterNextGrain() {
        if (first == null || foundInGrain < MIN_TIMERS_PER_GRAIN) {
            stop();
            return;
        }
        grain++;
        foundInGrain = 0;
        from = KeyedTimer.boundAfter(first.timer().domain(), first.timer().atMillis() - 1);
    }

    private PageQuery queryOf(int bytes) {
        return new PageQuery(KeyGroups.keyOf(grain), from, until, bytes).withMaxNameBytes(CellNames.USUAL_BYTES);
    }
}
