package dev.tidewater.engine.worker.timers;

import dev.tidewater.engine.keyspace.KeyGroups;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.time.KeyedTimer;
import dev.tidewater.engine.time.TimeOfDay;
import dev.tidewater.engine.time.TimerHold;
import dev.tidewater.engine.worker.state.KeyHandle;
import dev.tidewater.engine.worker.state.StateBackend;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * One range's timers of one domain, or those of them that a {@link TimerFilter} takes, earliest first. It must hear of every change to their cells.
 *
 * <p>Timers of the same time go grain by grain. When a window closes, neighbours in that order then have their state in the same
 * blocks of a run, and their own cells side by side.
 */
public final class TimerQueue {
    /** How many timers a grain is to know beyond those that it has shown, so that a look ahead seldom waits for it. */
    private static final int TIMERS_AHEAD = KeyGroupTimers.MAX_NEAR / 2;

    private final int firstGrain;
    private final KeyGroupTimers[] grains;
    private final TimeOfDay clock;
    private final Runnable wake;

    /** For each grain, a time before which it has no timer; and one before which it has none that it has not shown. */
    private final long[] earliestMillis;

    private final long[] unshownMillis;
    private int first;

    /** @param wake runs when timers that were not in memory have come */
    public TimerQueue(
            StateBackend backend,
            Slice slice,
            KeyedTimer.Line line,
            TimerFilter filter,
            TimeOfDay clock,
            Runnable wake) {
        if (KeyGroups.nearestBound(slice.from()) != slice.from()
                || KeyGroups.nearestBound(slice.until()) != slice.until()) {
            throw new IllegalStateException("a range with timers has the slice " + slice + ", which cuts a grain");
        }
        this.firstGrain = KeyGroups.of(slice.from());
        this.grains = IntStream.range(firstGrain, KeyGroups.of(slice.until()))
                .mapToObj(grain -> new KeyGroupTimers(backend, grain, line, filter))
                .toArray(KeyGroupTimers[]::new);
        this.clock = clock;
        this.wake = wake;
        this.earliestMillis = new long[grains.length];
        this.unshownMillis = new long[grains.length];
        IntStream.range(0, grains.length).forEach(this::reorder);
    }

    /** Spares a new queue its loads, if the range is known to have no such timers. */
    public void assumeNone() {
        for (int index = 0; index < grains.length; index++) {
            grains[index].assumeNone();
            reorder(index);
        }
    }

    /** No timer is before this time. It may be far too early, until {@link #firstDue} has looked. */
    public long earliestMillis() {
        return earliestMillis[first];
    }

    /**
     * The first timer, if it is known to be due. If there is none and yet {@link #earliestMillis} is not after the limit,
     * timers are being loaded.
     */
    public Optional<KeyedTimer> firstDue(long limitMillis) {
        while (earliestMillis() <= limitMillis) {
            if (!grains[first].knowsFirst()) {
                readOnIfDue(limitMillis);
            }
            if (earliestMillis() > limitMillis || isLoading(first)) {
                break;
            }
            if (isReady(first, limitMillis)) {
                return Optional.of(KeyedTimer.named(grains[first].first()));
            }
        }
        return Optional.empty();
    }

    /** As {@link #earliestMillis}, for the grain of a key's hash. */
    public long earliestMillisBeside(int hash) {
        return earliestMillis[KeyGroups.of(hash) - firstGrain];
    }

    /** As {@link #firstDue}, for the grain of a key's hash. */
    public Optional<KeyedTimer> firstDueBeside(int hash, long limitMillis) {
        int index = KeyGroups.of(hash) - firstGrain;
        while (earliestMillis[index] <= limitMillis) {
            if (!grains[index].knowsFirst()) {
                readOn(index, limitMillis);
            }
            if (earliestMillis[index] > limitMillis || isLoading(index)) {
                break;
            }
            if (isReady(index, limitMillis)) {
                return Optional.of(KeyedTimer.named(grains[index].first()));
            }
        }
        return Optional.empty();
    }

    /** For a grain that has been read on. If a large timer is in its way, that is admitted, and it can be read on again. */
    private boolean isLoading(int index) {
        return !grains[index].knowsFirst() && !grains[index].admitLarge();
    }

    /** Whether a grain's first timer, which is due by its time, is known and has no hold. */
    private boolean isReady(int index, long limitMillis) {
        if (!grains[index].knowsFirst()) {
            return false;
        }
        boolean hadHold = grains[index].checkHold(limitMillis, clock);
        if (hadHold) {
            reorder(index);
        }
        return !hadHold;
    }

    /** Whether a grain may have a timer whose name is before a bound. False only if that is known without a load. */
    public boolean mayHaveBefore(int grain, byte[] bound) {
        return grains[grain - firstGrain].mayHaveBefore(bound);
    }

    public void onSet(int grain, byte[] name, Optional<TimerHold> hold) {
        if (grains[grain - firstGrain].onSet(name, hold)) {
            reorder(grain - firstGrain);
        }
    }

    public void onRemoved(int grain, byte[] name) {
        if (grains[grain - firstGrain].onRemoved(name)) {
            reorder(grain - firstGrain);
        }
    }

    /** Whether a key may have a timer whose name is before a bound. False only if that is known without a load. */
    public boolean mayHaveBefore(KeyHandle key, byte[] bound) {
        return grains[KeyGroups.of(key.hash()) - firstGrain].mayHaveBefore(key.bytes(), bound);
    }

    /**
     * Shows the timers up to a time that it has not shown yet, in order and with none left out, as far as they are known without a
     * load. A timer is shown again only if an earlier one has been set in its grain since.
     *
     * @param taker returns whether it has taken the timer; if not, the next look begins with that one
     */
    public void lookAhead(long limitMillis, Predicate<KeyedTimer> taker) {
        readOnIfDue(limitMillis);
        int next = indexOfLeast(unshownMillis);
        while (unshownMillis[next] <= limitMillis) {
            KeyGroupTimers grain = grains[next];
            long millis = unshownMillis[next];
            if (grain.unshownCount() == 0) {
                grain.admitLarge();
                readOn(next, limitMillis);
                if (grain.unshownCount() == 0 && unshownMillis[next] == millis) {
                    return;
                }
            } else if (taker.test(KeyedTimer.named(grain.firstUnshown()))) {
                grain.onShown();
                unshownMillis[next] = grain.unshownMillis();
            } else {
                return;
            }
            next = unshownMillis[next] == millis ? next : indexOfLeast(unshownMillis);
        }
    }

    /** For every grain that may have something due, so that their loads go together. */
    private void readOnIfDue(long limitMillis) {
        for (int index = 0; index < grains.length; index++) {
            if (unshownMillis[index] <= limitMillis) {
                readOn(index, limitMillis);
            }
        }
    }

    private void readOn(int index, long limitMillis) {
        KeyGroupTimers grain = grains[index];
        if (grain.unshownCount() >= TIMERS_AHEAD) {
            return;
        }
        if (!grain.readOn(TIMERS_AHEAD, limitMillis) && !grain.isLoading()) {
            grain.load(() -> {
                // At once, since a small cache might drop the pages before the range's next turn.
                readOn(index, limitMillis);
                wake.run();
            });
        }
        reorder(index);
    }

    private void reorder(int index) {
        unshownMillis[index] = grains[index].unshownMillis();
        long millis = grains[index].earliestMillis();
        if (millis != earliestMillis[index]) {
            earliestMillis[index] = millis;
            first = indexOfLeast(earliestMillis);
        }
    }

    private static int indexOfLeast(long[] millis) {
        int least = 0;
        for (int index = 1; index < millis.length; index++) {
            least = millis[index] < millis[least] ? index : least;
        }
        return least;
    }
}
