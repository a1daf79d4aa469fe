package dev.tidewater.engine.worker.join;

import java.util.function.BooleanSupplier;

/**
 * What one range of a join remembers of the rows that have been deleted and whose earlier versions are gone: the latest timestamp of such a deletion.
 * An event that is older and finds no row may have had one. Nothing stays of the key itself, which may be an erased customer's.
 */
final class SweptDeletions {
    private final BooleanSupplier isRecorded;
    private long latestMillis;

    /** @param isRecorded whether the job's feature level lets checkpoints hold it */
    SweptDeletions(long inheritedMillis, BooleanSupplier isRecorded) {
        this.latestMillis = inheritedMillis;
        this.isRecorded = isRecorded;
    }

    boolean isRecorded() {
        return isRecorded.getAsBoolean();
    }

    /** A call that says so and then takes no effect does no harm, since the key's sweep is due all the same. */
    void onSwept(long stampMillis) {
        if (isRecorded()) {
            latestMillis = Math.max(latestMillis, stampMillis);
        }
    }

    /** It is 0 if there has been none. */
    long latestMillis() {
        return latestMillis;
    }
}
