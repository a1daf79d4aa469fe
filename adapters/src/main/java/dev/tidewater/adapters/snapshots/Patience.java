package dev.tidewater.adapters.snapshots;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * How long one attempt at a kind of request may take. It grows after a timeout, or a store that is always slower would never be
 * heard. It falls back once no request has needed it for a while. Thread-safe.
 */
final class Patience {
    private static final int GROWTH = 4;
    private static final Duration MOST = Duration.ofMinutes(10);
    private static final Duration KEPT_FOR = Duration.ofMinutes(1);

    private final Duration usual;
    private final LongSupplier nanos;
    private Duration limit;
    private long neededNanos;

    Patience(Duration usual, LongSupplier nanos) {
        this.usual = usual;
        this.nanos = nanos;
        this.limit = usual;
    }

    synchronized Duration limit() {
        if (nanos.getAsLong() - neededNanos > KEPT_FOR.plus(limit).toNanos()) {
            limit = usual;
        }
        return limit;
    }

    /** Requests that were given the same limit and time out together raise it only once. */
    synchronized void timedOut(Duration given) {
        Duration longer = Collections.min(List.of(MOST, given.multipliedBy(GROWTH)));
        limit = Collections.max(List.of(limit(), longer));
        neededNanos = nanos.getAsLong();
    }

    synchronized void answeredAfter(Duration taken) {
        if (taken.compareTo(usual) > 0) {
            neededNanos = nanos.getAsLong();
        }
    }
}
