package dev.tidewater.api.flow;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.Timer;
import java.util.ArrayList;
import java.util.List;

/** One side of an interval join: records that come in time order and are kept for a while. One timer deletes many. */
final class RecentRecords<V> {
    private static final int SWEEPS_PER_STAY = 4;

    /** However long records stay, they are deleted soon after their time. */
    private static final long MOST_SWEEP_MILLIS = 20_000;

    private final MapSpec<Long, List<V>> byTime;
    private final String tag;
    private final long stayMillis;
    private final long sweepMillis;

    /** @param stayMillis how long after its own time a record can be matched; nothing is kept unless this is positive */
    RecentRecords(Name name, String side, Codec<V> codec, long stayMillis) {
        this.byTime = new MapSpec<>(name.state(side), Codecs.LONG, Packing.list(codec));
        this.tag = name.tag(side);
        this.stayMillis = stayMillis;
        this.sweepMillis = Math.max(1, Math.min(MOST_SWEEP_MILLIS, stayMillis / SWEEPS_PER_STAY));
    }

    StateSpec state() {
        return byTime;
    }

    /** Both ends are included. */
    List<V> between(long fromMillis, long toMillis, Context context) {
        List<V> found = new ArrayList<>();
        if (stayMillis > 0) {
            context.state(byTime).entries(fromMillis, toMillis + 1).forEach(entry -> found.addAll(entry.getValue()));
        }
        return found;
    }

    /** Takes all the records of the call's instant. */
    void add(List<V> values, Context context) {
        if (values.isEmpty() || stayMillis <= 0) {
            return;
        }
        context.state(byTime).put(context.timestampMillis(), values);
        long sweep = (Math.floorDiv(context.timestampMillis() + stayMillis, sweepMillis) + 1) * sweepMillis;
        // It may be set already. To remember that would take a read, which can miss; a write cannot.
        context.timers().set(Timer.inEventTime(sweep).tagged(tag));
    }

    void onTimer(Timer timer, Context context) {
        if (!timer.tag().equals(tag)) {
            return;
        }
        context.state(byTime).removeRange(Long.MIN_VALUE, timer.atMillis() - stayMillis);
    }
}
