package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.engine.time.SourceTime;
import java.util.OptionalLong;

/**
 * By how much the timestamps of a range's events lag those of its tables' changes while it keeps up: those of all events, or those of the slowest
 * sender. Such events have seen the changes that were stamped up to that much after them, so a backlog that allows for it misses none.
 */
final class SteadySkew {
    /** Sound senders and their paths differ by this much. */
    private static final long MIN_MILLIS = 25;

    /** A {@link ClockError} tells of more. */
    private static final long MAX_MILLIS = SourceTime.SENDING_MILLIS + SourceTime.PROMPT_MILLIS;

    private final LeastDelay events = new LeastDelay();
    private long millis;

    /** The lag of the slowest sender, as far as every lookup may see later rows, and when an event last showed about as much. */
    private long slowestMillis;

    private long slowestAtMillis;

    SteadySkew(long inheritedMillis, long nowMillis) {
        this.millis = inheritedMillis;
        this.slowestMillis = Math.min(inheritedMillis, SourceTime.SENDING_MILLIS);
        this.slowestAtMillis = nowMillis;
    }

    long millis() {
        return Math.max(millis, slowestMillis);
    }

    /**
     * One event can lower the skew of all, but only many can raise it.
     *
     * @param leadMillis see {@link dev.tidewater.engine.time.JobClock#toleratedLeadMillis}. It hides that much of a writer's error
     */
    void onPromptEvent(SourceTime event, OptionalLong tablesDelayMillis, long leadMillis) {
        events.observe(event.stampMillis(), event.readMillis());
        if (tablesDelayMillis.isPresent()) {
            long skew = events.millis().orElseThrow() - tablesDelayMillis.getAsLong();
            long shown = skew < MIN_MILLIS || skew > MAX_MILLIS ? 0 : skew;
            millis = events.isSteady() ? shown : Math.min(millis, shown);
        }
        noteSlowest(event, tablesDelayMillis.orElse(0), leadMillis);
    }

    /** Only a stamp from before Kafka last lacked its event is surely behind. A late read alone may be this worker's own doing. */
    private void noteSlowest(SourceTime event, long tablesDelayMillis, long leadMillis) {
        boolean isBehind = event.sentAfterMillis() - event.stampMillis() - tablesDelayMillis >= MIN_MILLIS;
        // What makes up for a writer's fast clock gives no sound sender later rows. A larger error is a ClockError's,
        // which also forgets it.
        long writersMillis = -tablesDelayMillis <= SourceTime.SENDING_MILLIS + leadMillis ? -tablesDelayMillis : 0;
        long mostMillis = SourceTime.SENDING_MILLIS + Math.max(0, writersMillis);
        long shown = isBehind ? Math.min(event.readMillis() - event.stampMillis() - tablesDelayMillis, mostMillis) : 0;
        if (event.readMillis() - slowestAtMillis > ClockError.MEMORY_MILLIS) {
            slowestMillis = 0;
        }
        if (isBehind && shown >= slowestMillis - MIN_MILLIS) {
            slowestMillis = Math.max(slowestMillis, shown);
            slowestAtMillis = event.readMillis();
        }
    }
}
