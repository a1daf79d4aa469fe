package dev.tidewater.adapters.kafka;

import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The time of day as the brokers have it, learnt from the stamps that they put on appends. A broker refuses a record
 * stamped an hour ahead, and forgets the producer of one stamped a day behind, so this machine's clock is used only while
 * it agrees. The I/O thread sets it, and any thread may read it.
 */
final class BrokerClock {
    private static final long TOLERANCE_MILLIS = 1_000;

    private final LongSupplier ownMillis;
    private volatile OptionalLong aheadOfSteadyMillis = OptionalLong.empty();

    BrokerClock(LongSupplier ownMillis) {
        this.ownMillis = ownMillis;
    }

    long nowMillis() {
        long own = ownMillis.getAsLong();
        OptionalLong ahead = aheadOfSteadyMillis;
        if (ahead.isEmpty()) {
            return own;
        }
        long brokers = steadyMillis() + ahead.getAsLong();
        return Math.abs(own - brokers) < TOLERANCE_MILLIS ? own : brokers;
    }

    /** A stamp may be as old as its round trip was long, so a slow one is better only than none. */
    void onStamp(long stampMillis, long roundTripMillis) {
        if (roundTripMillis < TOLERANCE_MILLIS || aheadOfSteadyMillis.isEmpty()) {
            aheadOfSteadyMillis = OptionalLong.of(stampMillis - steadyMillis());
        }
    }

    private static long steadyMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
