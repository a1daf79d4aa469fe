package dev.tidewater.api.spi;

import dev.tidewater.api.Context;
import dev.tidewater.api.Timer;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.View;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * One call's dealings with the clock and the timer of one expiring state.
 *
 * @param context null in a {@link View}, which changes nothing
 * @param readMillis the time if there is no context
 * @param byTimeOfDay whether the call's timestamp is only the time of day, which must not expire what a backfill has written
 * @param latenessMillis how far behind the watermark a call may be, and so how long expired state is kept; 0 in processing time
 * @param isSweep whether it judges for the earliest call that can still come, and not for this one
 */
record Lease(
        Ttl ttl,
        String tag,
        @Nullable Context context,
        long readMillis,
        boolean byTimeOfDay,
        long latenessMillis,
        boolean isSweep) {
    Lease forSweep() {
        return new Lease(ttl, tag, context, readMillis, byTimeOfDay, latenessMillis, true);
    }

    long nowMillis() {
        long millis = callMillis();
        // No call comes after the end of time.
        return isSweep && millis != Long.MAX_VALUE
                ? Math.max(millis, Long.MIN_VALUE + latenessMillis) - latenessMillis
                : millis;
    }

    private long callMillis() {
        if (context == null) {
            return readMillis;
        }
        return ttl.domain() == Timer.Domain.EVENT_TIME
                ? context.timestampMillis()
                : context.timers().nowMillis();
    }

    /** When something new that is written now expires. */
    long endMillis() {
        return endAfter(
                context == null || ttl.domain() == Timer.Domain.EVENT_TIME
                        ? nowMillis()
                        : context.timers().latestNowMillis());
    }

    /** Stamps a value that is written now. In event time the write may be out of order, so its life counts from the latest. */
    <T> Stamped<T> renew(@Nullable Stamped<T> earlier, T value) {
        Stamped<T> fresh = new Stamped<>(endMillis(), earlier == null ? 0 : earlier.ticket(), value);
        if (ttl.domain() == Timer.Domain.PROCESSING_TIME) {
            return fresh;
        }
        long end = fresh.endMillis();
        if (earlier != null && earlier.startMillis().isPresent()) {
            end = Math.max(end, endAfter(earlier.startMillis().getAsLong()));
        } else if (earlier != null && earlier.endMillis() > end) {
            // Nothing says whether that end is from a later write or from a longer lifetime.
            return new Stamped<>(earlier.endMillis(), earlier.ticket(), value);
        }
        Stamped<T> renewed = new Stamped<>(end, fresh.ticket(), value);
        if (byTimeOfDay) {
            // The time of day is no event's, so what events write later must not count from it.
            return renewed.startingAt(earlier == null ? OptionalLong.empty() : earlier.startMillis());
        }
        return renewed.countedWith(ttl.lifetime().toMillis());
    }

    private long endAfter(long startMillis) {
        return plus(startMillis, ttl.lifetime().toMillis());
    }

    long after(long millis) {
        return plus(nowMillis(), millis);
    }

    boolean isOver(Stamped<?> stamped) {
        return !(byTimeOfDay && ttl.domain() == Timer.Domain.EVENT_TIME) && stamped.endMillis() <= nowMillis();
    }

    /** Whether an event that comes later with an earlier time, or a read by key, may see it although this call does not. */
    boolean mayLiveForOthers(Stamped<?> stamped) {
        return context != null
                && ttl.domain() == Timer.Domain.EVENT_TIME
                && !context.timers().isLate(plus(stamped.endMillis(), latenessMillis));
    }

    /** Has a sweep come once no call can have a time before this one. */
    void sweepAt(long millis) {
        if (context == null) {
            throw new UnsupportedOperationException("a view may not change state");
        }
        context.timers().set(new Timer(ttl.domain(), plus(millis, latenessMillis), tag));
    }

    private static long plus(long millis, long moreMillis) {
        return Math.min(millis, Long.MAX_VALUE - moreMillis) + moreMillis;
    }
}
