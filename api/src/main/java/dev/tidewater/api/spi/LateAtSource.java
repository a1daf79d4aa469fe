package dev.tidewater.api.spi;

import dev.tidewater.api.Context;
import dev.tidewater.api.Timer;
import dev.tidewater.api.Timers;

/**
 * The timers that a job's function is given in a {@linkplain KeyLayout#REKEYED re-keyed} stage, for an event that was late in its own
 * partition. The stage's watermark is the lowest of all partitions, so it may not show that yet. It is not raised, since it would fall again at the next call. Operators that take late events need
 * that lowest one, since it says what has fired. A job has no need of this class.
 */
public record LateAtSource(Timers plain, long eventMillis) implements Timers {
    /** A context that knows whether its call is for such an event. */
    public interface Carrier {
        boolean wasLateAtSource();
    }

    public static boolean appliesTo(Context context) {
        return context instanceof Carrier carrier && carrier.wasLateAtSource();
    }

    /** The timers of a context, as a job's function must see them. */
    public static Timers around(Timers timers, Context context) {
        return appliesTo(context) ? new LateAtSource(timers, context.timestampMillis()) : timers;
    }

    @Override
    public long watermarkMillis() {
        return plain.watermarkMillis();
    }

    @Override
    public boolean isLate(long millis) {
        return millis <= eventMillis || plain.isLate(millis);
    }

    @Override
    public long nowMillis() {
        return plain.nowMillis();
    }

    @Override
    public long latestNowMillis() {
        return plain.latestNowMillis();
    }

    @Override
    public void set(Timer timer) {
        plain.set(timer);
    }

    @Override
    public void cancel(Timer timer) {
        plain.cancel(timer);
    }
}
