package dev.tidewater.engine.time;

import dev.tidewater.api.Timer;
import dev.tidewater.engine.cell.CellNames;
import dev.tidewater.engine.keyspace.Grains;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.state.CachedKey;
import dev.tidewater.engine.state.RangeCache;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** One range's timers of one domain, earliest first. It must hear of every change to their cells. */
public final class Agenda {
    /** What each grain is to know before a look ahead, which ends where the first of them knows no more. */
    private static final int TIMERS_AHEAD = GrainTimers.MOST_NEAR / 2;

    /** A grain with its bound, as it was when it last changed. */
    private record Place(byte[] bound, int grain, long millis) implements Comparable<Place> {
        @Override
        public int compareTo(Place other) {
            int order = CellNames.compare(bound, other.bound);
            return order != 0 ? order : Integer.compare(grain, other.grain);
        }
    }

    private final int firstGrain;
    private final List<GrainTimers> grains;
    private final List<Place> places = new ArrayList<>();
    private final TreeSet<Place> order = new TreeSet<>();
    private final Runnable wake;
    private Place first;

    /** @param wake runs when timers that were not in memory have come */
    public Agenda(RangeCache cache, Slice slice, Timer.Domain domain, Runnable wake) {
        if (Grains.nearestBound(slice.from()) != slice.from() || Grains.nearestBound(slice.until()) != slice.until()) {
            throw new IllegalStateException("a range with timers has the slice " + slice + ", which cuts a grain");
        }
        this.firstGrain = Grains.of(slice.from());
        this.grains = IntStream.range(firstGrain, Grains.of(slice.until()))
                .mapToObj(grain -> new GrainTimers(cache, grain, domain))
                .toList();
        this.wake = wake;
        grains.forEach(grain -> places.add(new Place(grain.bound(), places.size(), grain.earliestMillis())));
        order.addAll(places);
        this.first = order.first();
    }

    /** No timer is before this time. It may be far too early, until {@link #firstDue} has looked. */
    public long earliestMillis() {
        return first.millis;
    }

    /**
     * The first timer, if it is known to be due. If there is none and yet {@link #earliestMillis} is not after the limit,
     * timers are being loaded.
     */
    public Optional<KeyedTimer> firstDue(long limitMillis) {
        if (first.millis <= limitMillis && !grains.get(first.grain).knowsFirst()) {
            readOn(limitMillis, 1);
        }
        return first.millis <= limitMillis && grains.get(first.grain).knowsFirst()
                ? Optional.of(KeyedTimer.named(first.bound))
                : Optional.empty();
    }

    public void onSet(int grain, byte[] name) {
        grains.get(grain - firstGrain).onSet(name);
        reorder(grain - firstGrain);
    }

    public void onRemoved(int grain, byte[] name) {
        grains.get(grain - firstGrain).onRemoved(name);
        reorder(grain - firstGrain);
    }

    /** Whether a key may have a timer whose name is before a bound. False only if that is known without a load. */
    public boolean mayHaveBefore(CachedKey key, byte[] bound) {
        return grains.get(Grains.of(key.hash()) - firstGrain).mayHaveBefore(key.bytes(), bound);
    }

    /** The next timers up to a time, in order and with none left out, as far as they are known without a load. */
    public List<KeyedTimer> upcoming(long limitMillis, int most) {
        record Cursor(byte[] name, Iterator<byte[]> rest) {}
        Queue<Cursor> cursors = new PriorityQueue<>(Comparator.comparing(Cursor::name, CellNames::compare));
        Consumer<Iterator<byte[]>> advance = names -> {
            if (names.hasNext()) {
                cursors.add(new Cursor(names.next(), names));
            }
        };
        readOn(limitMillis, TIMERS_AHEAD);
        grains.forEach(grain -> advance.accept(grain.known()));
        byte[] horizon = grains.stream()
                .map(GrainTimers::horizon)
                .min(CellNames::compare)
                .orElseThrow();
        List<KeyedTimer> timers = new ArrayList<>();
        while (timers.size() < most && !cursors.isEmpty()) {
            Cursor next = cursors.remove();
            if (KeyedTimer.timeOf(next.name) > limitMillis || CellNames.compare(next.name, horizon) >= 0) {
                break;
            }
            timers.add(KeyedTimer.named(next.name));
            advance.accept(next.rest);
        }
        return timers;
    }

    /** For every grain that may have something due, so that their loads go together. */
    private void readOn(long limitMillis, int timersEach) {
        for (int i = 0; i < grains.size(); i++) {
            int index = i;
            if (places.get(index).millis <= limitMillis) {
                grains.get(index).readOn(timersEach, () -> {
                    reorder(index);
                    wake.run();
                });
                reorder(index);
            }
        }
    }

    private void reorder(int index) {
        GrainTimers grain = grains.get(index);
        if (!Arrays.equals(grain.bound(), places.get(index).bound)) {
            order.remove(places.get(index));
            places.set(index, new Place(grain.bound(), index, grain.earliestMillis()));
            order.add(places.get(index));
            first = order.first();
        }
    }
}
