package dev.tidewater.engine.worker.join;

import java.util.function.LongSupplier;

/** Delays a time that a range has come to, until the records that it held by then have gone on. */
public final class BehindHeld {
    private final SteppedTime released = new SteppedTime();
    private final LongSupplier firstDueMillis;
    private final LongSupplier lastDueMillis;

    /**
     * @param firstDueMillis no record that the range holds is due earlier
     * @param lastDueMillis none is due later
     */
    public BehindHeld(LongSupplier firstDueMillis, LongSupplier lastDueMillis) {
        this.firstDueMillis = firstDueMillis;
        this.lastDueMillis = lastDueMillis;
    }

    /** @param millis must not fall from one call to the next */
    public long delay(long millis) {
        released.add(lastDueMillis.getAsLong() + 1, millis);
        return released.advanceTo(firstDueMillis.getAsLong());
    }
}
