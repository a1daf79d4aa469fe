package dev.tidewater.engine.port;

/**
 * A timeout that follows how long answers take. A wait that ended with no answer counts too, so the timeout grows until
 * it is long enough, and what is slow is never taken for dead for long. Quick answers bring it down again.
 */
public final class Patience {
    private static final int MARGIN = 4;
    private static final int DECAY = 8;

    private final long maxMillis;
    private long slowestMillis;

    public Patience(long maxMillis) {
        this.maxMillis = maxMillis;
    }

    /** @param minMillis the timeout while answers are quick */
    public long timeoutMillis(long minMillis) {
        return Math.max(minMillis, Math.min(MARGIN * slowestMillis, maxMillis));
    }

    /** Notes a wait that has ended, with an answer or without. */
    public void waited(long millis) {
        slowestMillis = Math.max(Math.min(millis, maxMillis), slowestMillis - Math.ceilDiv(slowestMillis, DECAY));
    }

    public void reset() {
        slowestMillis = 0;
    }
}
