package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.engine.time.SourceTime;

/** When a change was made, as times of day. They are all the same unless its timestamp is known to be wrong. */
record ChangeTime(long earliestMillis, long stampedMillis, long latestMillis) {
    static final ChangeTime LONG_AGO = new ChangeTime(0, 0, 0);

    /** Which of the three counts. */
    enum Reading {
        EARLIEST,
        STAMPED,
        LATEST
    }

    /**
     * The time of the next change in the same partition.
     *
     * @param sentAfterMillis Kafka had not acknowledged that change at this time
     * @param readMillis the worker has read it by this time
     */
    ChangeTime next(long stampMillis, long sentAfterMillis, long readMillis) {
        long stamped = Math.min(stampMillis, readMillis);
        if (stampMillis > readMillis + SourceTime.SENDING_MILLIS) {
            long earliest = Math.min(readMillis, Math.max(sentAfterMillis, earliestMillis));
            return new ChangeTime(earliest, stamped, LookupTime.isBrief(earliest, readMillis) ? earliest : readMillis);
        }
        // The events' clock may be as slow as this one, so a late arrival never shows that an event came first.
        // Nor does another writer's later change before it, since each delivers what it has kept through an outage.
        boolean isInDoubt =
                stampMillis < Math.max(sentAfterMillis, stampedMillis) - SourceTime.LONGEST_DELIVERY.toMillis();
        return new ChangeTime(stamped, stamped, isInDoubt ? readMillis : stamped);
    }

    long millis(Reading reading) {
        return switch (reading) {
            case EARLIEST -> earliestMillis;
            case STAMPED -> stampedMillis;
            case LATEST -> latestMillis;
        };
    }
}
