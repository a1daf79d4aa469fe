package dev.tidewater.engine.worker.timers;

import dev.tidewater.engine.keyspace.KeyGroups;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.time.KeyedTimer;
import dev.tidewater.engine.time.TimeOfDay;
import dev.tidewater.engine.time.TimerHold;
import dev.tidewater.engine.worker.state.KeyHandle;
import dev.tidewater.engine.worker.state.Loaded;
import dev.tidewater.engine.worker.state.StateBackend;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * The first few timers of one grain and domain, copied from its cells.
 *
 * <p>{@code near} holds exactly the timers of its {@link TimerFilter} whose names are before {@code horizon}. Of the rest it knows nothing.
 *
 * <p>A name holds its timer's key, and a worker has thousands of grains. So a timer that is too large to be near stays beyond the
 * horizon, which then tells its time, until it is {@linkplain #admitLarge admitted} as the next of its whole range. Until then no
 * load brings it either, so all grains can load at once.
 */
final class KeyGroupTimers {
    /** Not counting those that have been shown to a look ahead, which bounds them itself. */
    static final int MAX_NEAR = 64;

    private static final int MAX_NEAR_BYTES = MAX_NEAR * CellNames.USUAL_BYTES;

    private static final int READ_BYTES = 512;

    /** A new owner waits for the first load of every grain, and a small cache drops what is not needed soon. */
    private static final int MIN_LOAD_BYTES = 2 << 10;

    private static final int MAX_PASSING_BYTES = 64 << 10;

    /** Loads grow while a look ahead is running through the grain. */
    private static final int LOAD_BYTES_PER_SHOWN = 64;

    /** A hold goes by another clock than timers do, so it is looked at again this often. */
    private static final long HOLD_RECHECK_MILLIS = 1_000;

    private final StateBackend backend;
    private final TimerFilter filter;
    private final byte[] key;
    private final byte[] end;
    private final List<byte[]> near = new ArrayList<>();

    /** Of those that are near. */
    private final TreeMap<byte[], TimerHold> holds = new TreeMap<>(CellNames::compare);

    /** A grain's timers fire in order, so all of them wait while the first is held. */
    private long restsUntilMillis = Long.MIN_VALUE;

    private byte[] horizon;
    private boolean loading;

    /** How many of the first have been shown. */
    private int shown;

    private long unshownBytes;

    /** Whether the last cell that it read was not one of its own. */
    private boolean isPassing;

    /** How much of other timers its present search has passed. Reads grow with it. */
    private int passedBytes;

    /** The name at the horizon is at least this long, if it was dropped or left out for its size; or else 0. */
    private int droppedBytes;

    /** Up to this time, the first timer that is not shown may be of any size. */
    private OptionalLong admittedMillis = OptionalLong.empty();

    KeyGroupTimers(StateBackend backend, int grain, KeyedTimer.Line line, TimerFilter filter) {
        this.filter = filter;
        this.backend = backend;
        this.key = KeyGroups.keyOf(grain);
        this.horizon = KeyedTimer.boundBefore(line);
        this.end = CellNames.endOfState(horizon);
    }

    void assumeNone() {
        horizon = end;
    }

    long earliestMillis() {
        return Math.max(millisAt(0), restsUntilMillis);
    }

    boolean knowsFirst() {
        return !near.isEmpty();
    }

    byte[] first() {
        return near.getFirst();
    }

    /** Returns whether the first timer, which is due by its time, has a hold. That is then either ended or waited for. */
    boolean checkHold(long nowMillis, TimeOfDay clock) {
        TimerHold hold = holds.get(first());
        if (hold == null) {
            return false;
        }
        long leftMillis = hold.millisLeftAt(clock.latestMillis());
        if (leftMillis > 0) {
            restsUntilMillis = nowMillis + Math.min(leftMillis, HOLD_RECHECK_MILLIS);
        } else {
            // Its call may now start, and must then have its turn whatever the clocks do.
            holds.remove(first());
        }
        return true;
    }

    /** A look ahead does not pass a timer that may yet be held. */
    long unshownMillis() {
        return !holds.isEmpty() && unshownCount() > 0 && holds.containsKey(firstUnshown())
                ? Long.MAX_VALUE
                : Math.max(millisAt(shown), restsUntilMillis);
    }

    int unshownCount() {
        return near.size() - shown;
    }

    byte[] firstUnshown() {
        return near.get(shown);
    }

    void onShown() {
        unshownBytes -= firstUnshown().length;
        shown++;
        admittedMillis = OptionalLong.empty();
    }

    /** Lets the next read take a timer that is too large to be near. Returns whether such a timer is next. */
    boolean admitLarge() {
        if (unshownCount() > 0 || droppedBytes <= MAX_NEAR_BYTES) {
            return false;
        }
        admittedMillis = OptionalLong.of(KeyedTimer.timeOf(horizon));
        droppedBytes = 0;
        return true;
    }

    /** Returns whether that changes what it knows. */
    boolean onSet(byte[] name, Optional<TimerHold> value) {
        if (!filter.takes(name, name.length, value)) {
            // It may have been set before, with another value.
            return onRemoved(name);
        }
        Optional<TimerHold> hold = holdOf(value);
        if (CellNames.compare(name, horizon) >= 0) {
            return false;
        }
        boolean hadHold = (hold.isPresent() ? holds.put(name, hold.get()) : holds.remove(name)) != null;
        int found = find(name);
        if (found < 0) {
            while (shown > -1 - found) {
                unshownBytes += near.get(--shown).length;
            }
            near.add(-1 - found, name);
            unshownBytes += name.length;
            trim();
        }
        return found < 0 || hadHold != hold.isPresent();
    }

    /** Returns whether that changes what it knows. */
    boolean onRemoved(byte[] name) {
        int found = find(name);
        if (found >= 0) {
            holds.remove(near.remove(found));
            if (found < shown) {
                shown--;
            } else {
                unshownBytes -= name.length;
                admittedMillis = OptionalLong.empty();
            }
        }
        return found >= 0;
    }

    /**
     * Moves the horizon on until it has passed so many timers that are not shown yet. Returns false if that needs a {@link #load}.
     *
     * @param limitMillis it does not search through other timers beyond this time, since there may be no more of its own
     */
    boolean readOn(int timers, long limitMillis) {
        while (unshownCount() < timers
                && unshownBytes + droppedBytes <= MAX_NEAR_BYTES
                && !isAtEnd()
                && (!isPassing || KeyedTimer.timeOf(horizon) <= limitMillis)) {
            KeyHandle cached = backend.open(key);
            PageQuery query = queryOf(READ_BYTES + passedBytes);
            if (!backend.knows(cached, Loaded.NONE, query)) {
                return false;
            }
            backend.answer(cached, Loaded.NONE, query, 0).forEach(this::take);
        }
        passedBytes = 0;
        return true;
    }

    boolean isLoading() {
        return loading;
    }

    /** False only if it is known to have no timer whose name is before a bound. */
    boolean mayHaveBefore(byte[] bound) {
        return knowsFirst()
                ? CellNames.compare(first(), bound) < 0
                : !isAtEnd() && CellNames.compare(horizon, bound) < 0;
    }

    /** Whether a key may have a timer whose name is before a bound. */
    boolean mayHaveBefore(byte[] timerKey, byte[] bound) {
        if (!isAtEnd() && CellNames.compare(horizon, bound) < 0) {
            return true;
        }
        int found = find(bound);
        for (int i = 0; i < (found < 0 ? -1 - found : found); i++) {
            if (KeyedTimer.isOfKey(near.get(i), timerKey)) {
                return true;
            }
        }
        return false;
    }

    /** As {@link Collections#binarySearch}. The timer that fires is the first. */
    @SuppressWarnings("ReferenceEquality")
    private int find(byte[] name) {
        return knowsFirst() && first() == name ? 0 : Collections.binarySearch(near, name, CellNames::compare);
    }

    /** No timer from this place on is before that time. */
    private long millisAt(int index) {
        if (index < near.size()) {
            return KeyedTimer.timeOf(near.get(index));
        }
        return isAtEnd() ? Long.MAX_VALUE : KeyedTimer.timeOf(horizon);
    }

    void load(Runnable onLoaded) {
        loading = true;
        int bytes = MIN_LOAD_BYTES + shown * LOAD_BYTES_PER_SHOWN + passedBytes;
        backend.load(backend.open(key), queryOf(bytes), () -> {
            loading = false;
            onLoaded.run();
        });
    }

    private PageQuery queryOf(int bytes) {
        return new PageQuery(key, horizon, end, bytes).withMaxNameBytes(awaitsTheAdmitted() ? 0 : MAX_NEAR_BYTES);
    }

    private void take(Page page) {
        // An earlier page of the row may have been trimmed, and then this one does not follow on.
        if (CellNames.compare(page.from(), horizon) != 0) {
            return;
        }
        CellReader cells = new CellReader().reset(page.cells());
        byte[] last = null;
        while (cells.next()) {
            Optional<TimerHold> value = TimerHold.read(cells.array(), cells.valueStart(), cells.valueLength());
            isPassing = !filter.takes(cells.name(), cells.nameLength(), value);
            if (isPassing) {
                passedBytes = Math.min(passedBytes + cells.nameLength(), MAX_PASSING_BYTES);
            } else {
                near.add(cells.copyName());
                unshownBytes += cells.nameLength();
                holdOf(value).ifPresent(hold -> holds.put(near.getLast(), hold));
            }
            last = cells.end() == page.cells().length ? cells.copyName() : null;
        }
        horizon = CellNames.compare(page.until(), end) < 0 ? page.until() : end;
        droppedBytes = horizon.length > MAX_NEAR_BYTES && !awaitsTheAdmitted() ? horizon.length : 0;
        // After an empty page, a shorter horizon would lead to that page again.
        if (last != null) {
            horizon = CellNames.separator(last, horizon);
        }
        trim();
    }

    private void trim() {
        while (unshownCount() > MAX_NEAR || (unshownBytes > MAX_NEAR_BYTES && !holdsOnlyTheAdmitted())) {
            horizon = near.removeLast();
            holds.remove(horizon);
            droppedBytes = unshownBytes > MAX_NEAR_BYTES ? horizon.length : 0;
            unshownBytes -= horizon.length;
            shortenHorizon();
        }
    }

    private static Optional<TimerHold> holdOf(Optional<TimerHold> value) {
        return value.equals(TimerHold.DUE_WHEN_SET) ? Optional.empty() : value;
    }

    private boolean holdsOnlyTheAdmitted() {
        return unshownCount() == 1 && isNextAdmitted();
    }

    private boolean awaitsTheAdmitted() {
        return unshownCount() == 0 && isNextAdmitted();
    }

    private boolean isNextAdmitted() {
        return admittedMillis.isPresent() && millisAt(shown) <= admittedMillis.getAsLong();
    }

    /** It may go back past long names, so a timer with one must have lost its cell as soon as it has fired. */
    private void shortenHorizon() {
        horizon = CellNames.separator(knowsFirst() ? near.getLast() : CellNames.FIRST, horizon);
    }

    private boolean isAtEnd() {
        return CellNames.compare(horizon, end) >= 0;
    }
}
