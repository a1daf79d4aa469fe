package dev.tidewater.engine.time;

import dev.tidewater.api.Timer;
import dev.tidewater.engine.cell.CellNames;
import dev.tidewater.engine.cell.CellReader;
import dev.tidewater.engine.cell.Page;
import dev.tidewater.engine.cell.PageQuery;
import dev.tidewater.engine.keyspace.Grains;
import dev.tidewater.engine.state.CachedKey;
import dev.tidewater.engine.state.LoadedPages;
import dev.tidewater.engine.state.RangeCache;
import java.util.Arrays;
import java.util.Iterator;
import java.util.TreeSet;

/**
 * The first few timers of one grain and domain, copied from its cells.
 *
 * <p>{@code near} holds exactly the timers whose names are before {@code horizon}. Of the rest it knows nothing.
 */
final class GrainTimers {
    static final int MOST_NEAR = 64;

    private static final int READ_BYTES = 512;
    private static final int LOAD_BYTES = 16 << 10;

    private final RangeCache cache;
    private final byte[] key;
    private final byte[] end;
    private final TreeSet<byte[]> near = new TreeSet<>(CellNames::compare);
    private byte[] horizon;
    private boolean loading;

    GrainTimers(RangeCache cache, int grain, Timer.Domain domain) {
        this.cache = cache;
        this.key = Grains.keyOf(grain);
        this.horizon = KeyedTimer.startOf(domain);
        this.end = CellNames.endOfState(horizon);
    }

    /** No timer's name is before this. If {@link #knowsFirst}, it is the first timer's. */
    byte[] bound() {
        return near.isEmpty() ? horizon : near.first();
    }

    byte[] horizon() {
        return horizon;
    }

    long earliestMillis() {
        return near.isEmpty() && isAtEnd() ? Long.MAX_VALUE : KeyedTimer.timeOf(bound());
    }

    boolean knowsFirst() {
        return !near.isEmpty();
    }

    void onSet(byte[] name) {
        if (CellNames.compare(name, horizon) < 0) {
            near.add(name);
            trim();
        }
    }

    void onRemoved(byte[] name) {
        near.remove(name);
    }

    /** Moves the horizon on until it has passed so many timers. If that needs a load, it goes on after that. */
    void readOn(int timers, Runnable onLoaded) {
        while (near.size() < timers && !isAtEnd()) {
            CachedKey cached = cache.key(key);
            PageQuery query = new PageQuery(key, horizon, end, READ_BYTES);
            if (!cache.knows(cached, LoadedPages.NONE, query)) {
                load(cached, timers, onLoaded);
                return;
            }
            cache.answer(cached, LoadedPages.NONE, query, 0).forEach(this::take);
        }
    }

    /** Whether a key may have a timer whose name is before a bound. */
    boolean mayHaveBefore(byte[] timerKey, byte[] bound) {
        if (!isAtEnd() && CellNames.compare(horizon, bound) < 0) {
            return true;
        }
        return near.headSet(bound).stream()
                .anyMatch(name -> Arrays.equals(KeyedTimer.named(name).key(), timerKey));
    }

    /** The names of the timers that it knows of, in order. */
    Iterator<byte[]> known() {
        return near.iterator();
    }

    private void load(CachedKey cached, int timers, Runnable onLoaded) {
        if (!loading) {
            loading = true;
            cache.load(cached, new PageQuery(key, horizon, end, LOAD_BYTES), () -> {
                loading = false;
                // At once, since a small cache might drop the pages before the range's next turn.
                readOn(timers, onLoaded);
                onLoaded.run();
            });
        }
    }

    private void take(Page page) {
        // An earlier page of the row may have been trimmed, and then this one does not follow on.
        if (CellNames.compare(page.from(), horizon) != 0) {
            return;
        }
        CellReader cells = new CellReader().reset(page.cells());
        while (cells.next()) {
            near.add(cells.copyName());
        }
        horizon = CellNames.compare(page.until(), end) < 0 ? page.until() : end;
        trim();
    }

    private void trim() {
        while (near.size() > MOST_NEAR) {
            horizon = near.removeLast();
        }
    }

    private boolean isAtEnd() {
        return CellNames.compare(horizon, end) >= 0;
    }
}
