package dev.tidewater.engine.time;

import dev.tidewater.engine.port.BrokerClock;
import dev.tidewater.engine.port.Loop;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * One term's processing time. A timer that has fired and state that has expired cannot be brought back, so no one clock decides.
 *
 * <p>While this machine's time of day agrees with the brokers', that is the time. When they part, the monotonic clock shows
 * which of them has jumped, and the time is the median of the three. If they have never agreed, either may be right, and each use
 * takes the one that is safer if wrong.
 */
public final class JobClock implements TimeOfDay {
    private final Loop loop;
    private final LongSupplier brokersMillis;
    private final BooleanSupplier knowsBrokersTime;
    private boolean haveAgreed;
    private long agreedMillis;
    private long agreedNanos;
    private long doubtMillis;

    /** @param knowsBrokersTime until then, the brokers' time is only this machine's */
    public JobClock(Loop loop, LongSupplier brokersMillis, BooleanSupplier knowsBrokersTime) {
        this.loop = loop;
        this.brokersMillis = brokersMillis;
        this.knowsBrokersTime = knowsBrokersTime;
    }

    @Override
    public long nowMillis() {
        return read(false);
    }

    @Override
    public long latestMillis() {
        return read(true);
    }

    @Override
    public long doubtMillis() {
        return doubtMillis;
    }

    /** Compares the clocks even while no call asks for the time. */
    public void tick() {
        var _ = read(false);
    }

    /** No one wrong clock can make this too early. */
    long highestMillis() {
        return Math.max(loop.wallMillis(), brokersMillis.getAsLong());
    }

    private long read(boolean latest) {
        long own = loop.wallMillis();
        long brokers = brokersMillis.getAsLong();
        doubtMillis = 0;
        if (Math.abs(own - brokers) < BrokerClock.TOLERANCE_MILLIS) {
            haveAgreed = knowsBrokersTime.getAsBoolean();
            agreedMillis = own;
            agreedNanos = loop.nanos();
            return own;
        }
        long lower = Math.min(own, brokers);
        long higher = Math.max(own, brokers);
        if (!haveAgreed) {
            doubtMillis = higher - lower;
            return latest ? higher : lower;
        }
        return Math.clamp(agreedMillis + TimeUnit.NANOSECONDS.toMillis(loop.nanos() - agreedNanos), lower, higher);
    }
}
