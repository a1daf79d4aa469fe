package dev.tidewater.engine.time;

import dev.tidewater.api.Timer;
import dev.tidewater.engine.cell.CellNames;
import dev.tidewater.engine.keyspace.Grains;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.state.RangeCache;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One range's timers of one domain, earliest first. It must hear of every change to their cells. */
public final class Agenda {
    private static final int FORESEEN_AT_ONCE = 512;

    private final int firstGrain;
    private final List<GrainTimers> grains;
    private final Runnable wake;

    /** The grain with the lowest bound, and that bound's time; to be found again if null. */
    private @Nullable GrainTimers leading;

    private long earliestMillis;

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
    }

    /** No timer is before this time. It may be far too early, until {@link #firstDue} has looked. */
    public long earliestMillis() {
        leading();
        return earliestMillis;
    }

    /**
     * The first timer, if it is known to be due. If there is none and yet {@link #earliestMillis} is not after the limit,
     * timers are being loaded.
     */
    public Optional<KeyedTimer> firstDue(long limitMillis) {
        if (earliestMillis() <= limitMillis && !leading().knowsFirst()) {
            for (GrainTimers grain : grains) {
                if (grain.earliestMillis() <= limitMillis) {
                    grain.readOn(this::onLoaded);
                }
            }
            leading = null;
        }
        return earliestMillis() <= limitMillis && leading().knowsFirst()
                ? Optional.of(KeyedTimer.named(leading().bound()))
                : Optional.empty();
    }

    public void onSet(int grainNumber, byte[] name) {
        GrainTimers grain = grains.get(grainNumber - firstGrain);
        grain.onSet(name);
        if (leading != null && CellNames.compare(grain.bound(), leading.bound()) <= 0) {
            lead(grain);
        }
    }

    public void onRemoved(int grainNumber, byte[] name) {
        GrainTimers grain = grains.get(grainNumber - firstGrain);
        grain.onRemoved(name);
        if (grain == leading) {
            leading = null;
        }
    }

    /** Shows some more of the timers that are due, so that their keys can be loaded together. */
    public void foresee(long limitMillis, Consumer<KeyedTimer> lookout) {
        grains.forEach(grain -> grain.foresee(limitMillis, FORESEEN_AT_ONCE / grains.size(), lookout));
    }

    private void onLoaded() {
        leading = null;
        wake.run();
    }

    private GrainTimers leading() {
        if (leading != null) {
            return leading;
        }
        GrainTimers lowest = Collections.min(grains, (one, other) -> CellNames.compare(one.bound(), other.bound()));
        lead(lowest);
        return lowest;
    }

    private void lead(GrainTimers grain) {
        leading = grain;
        earliestMillis = grain.earliestMillis();
    }
}
