package dev.tidewater.engine.worker.migration;

import dev.tidewater.engine.port.Address;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Knows which earlier owners are too busy to send files. The store has the same bytes, so such a source is <em>spared</em> for a
 * while. Its time then goes to its own events and to the misses that only it can answer quickly, and the copy that ends those misses
 * keeps its pace.
 *
 * <p>Time is that of the last tick.
 */
final class SourceRelief {
    /** After this it is asked for some pieces again, and their answers show how it is doing. */
    private static final long SPARED_NANOS = Duration.ofSeconds(3).toNanos();

    private static final long STORE_DISTRUSTED_NANOS = Duration.ofSeconds(30).toNanos();

    private final Map<Address, Long> sparedUntilNanos = new HashMap<>();
    private long storeDistrustedUntilNanos = Long.MIN_VALUE;
    private long nowNanos;

    SourceRelief(long nowNanos) {
        this.nowNanos = nowNanos;
    }

    void tick(long nanos) {
        nowNanos = nanos;
        sparedUntilNanos.values().removeIf(untilNanos -> untilNanos <= nanos);
    }

    long nowNanos() {
        return nowNanos;
    }

    boolean isSpared(Address source) {
        return sparedUntilNanos.containsKey(source);
    }

    /** Returns false if the store cannot stand in just now. */
    boolean spare(Address source) {
        if (nowNanos >= storeDistrustedUntilNanos) {
            sparedUntilNanos.put(source, nowNanos + SPARED_NANOS);
        }
        return isSpared(source);
    }

    /** A busy source is better than a store that fails. */
    void onStoreFailed() {
        storeDistrustedUntilNanos = nowNanos + STORE_DISTRUSTED_NANOS;
        sparedUntilNanos.clear();
    }
}
