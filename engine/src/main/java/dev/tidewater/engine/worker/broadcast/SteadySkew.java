package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.engine.time.SourceTime;
import java.util.OptionalLong;

/**
 * By how much the timestamps of all of a range's events lag those of its tables' changes while it keeps up. Each of those events has seen the
 * changes that were stamped up to that much after it, so a backlog that allows for it gets no later rows than calm has given.
 */
final class SteadySkew {
    /** Sound senders and their paths differ by this much. */
    private static final long MIN_MILLIS = 25;

    /** A {@link ClockError} tells of more. */
    private static final long MAX_MILLIS = SourceTime.SENDING_MILLIS + SourceTime.PROMPT_MILLIS;

    private final LeastDelay events = new LeastDelay();
    private long millis;

    SteadySkew(long inheritedMillis) {
        this.millis = inheritedMillis;
    }

    long millis() {
        return millis;
    }

    /** One event can lower the skew, but only many can raise it. */
    void onPromptEvent(SourceTime event, OptionalLong tablesDelayMillis) {
        events.observe(event.stampMillis(), event.readMillis());
        if (tablesDelayMillis.isPresent()) {
            long skew = events.millis().orElseThrow() - tablesDelayMillis.getAsLong();
            long shown = skew < MIN_MILLIS || skew > MAX_MILLIS ? 0 : skew;
            millis = events.isSteady() ? shown : Math.min(millis, shown);
        }
    }
}
