package dev.tidewater.api;

import org.jspecify.annotations.Nullable;

/**
 * One call's dealings with the clock and the timer of one expiring state.
 *
 * @param context null in a {@link View}, which changes nothing
 * @param readMillis the time if there is no context
 */
record Lease(Ttl ttl, String tag, @Nullable Context context, long readMillis) {
    long nowMillis() {
        if (context == null) {
            return readMillis;
        }
        return ttl.domain() == Timer.Domain.EVENT_TIME
                ? context.timestampMillis()
                : context.timers().nowMillis();
    }

    /** When something that is written now expires. In event time the write may be out of order, and must not shorten a life. */
    long renew(@Nullable Stamped<?> earlier) {
        long lifetime = ttl.lifetime().toMillis();
        long start = context == null || ttl.domain() == Timer.Domain.EVENT_TIME
                ? nowMillis()
                : context.timers().latestNowMillis();
        long end = Math.min(start, Long.MAX_VALUE - lifetime) + lifetime;
        return earlier == null || ttl.domain() == Timer.Domain.PROCESSING_TIME
                ? end
                : Math.max(end, earlier.endMillis());
    }

    long after(long millis) {
        return Math.min(nowMillis(), Long.MAX_VALUE - millis) + millis;
    }

    boolean isOver(Stamped<?> stamped) {
        return stamped.endMillis() <= nowMillis();
    }

    void sweepAt(long millis) {
        if (context == null) {
            throw new UnsupportedOperationException("a view may not change state");
        }
        context.timers().set(new Timer(ttl.domain(), millis, tag));
    }
}
