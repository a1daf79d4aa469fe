package dev.tidewater.engine.time;

import dev.tidewater.engine.port.BrokerClock;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Moment;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * One term's processing time. A timer that has fired and state that has expired cannot be brought back, so no one clock decides.
 *
 * <p>While this machine's time of day agrees with the brokers', that is the time. When they part, the monotonic clock shows
 * which of them has jumped, and the time is the median of the three. If they have never agreed, either may be right, and each use
 * takes the one that is safer if wrong, until a {@link ClockPoll} settles it.
 */
public final class JobClock implements TimeOfDay {
    private final Loop loop;
    private final LongSupplier brokersMillis;
    private final BooleanSupplier knowsBrokersTime;
    private final LongSupplier roughnessMillis;
    private boolean haveAgreed;
    private long agreedMillis;
    private long agreedNanos;
    private long doubtMillis;

    /**
     * @param knowsBrokersTime until then, the brokers' time is only this machine's
     * @param roughnessMillis how much later the brokers' time may really be
     */
    public JobClock(
            Loop loop, LongSupplier brokersMillis, BooleanSupplier knowsBrokersTime, LongSupplier roughnessMillis) {
        this.roughnessMillis = roughnessMillis;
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

    @Override
    public Optional<String> objectionToExpiry() {
        tick();
        if (doubtMillis == 0) {
            return Optional.empty();
        }
        boolean ownIsLater = loop.wallMillis() > brokersMillis.getAsLong();
        // Brokers that are slow to answer seem to be behind.
        long provenMillis = doubtMillis - (ownIsLater ? roughnessMillis.getAsLong() : 0);
        if (provenMillis < BrokerClock.TOLERANCE_MILLIS) {
            return Optional.empty();
        }
        return Optional.of(
                "state expires by the time of day, but this worker's clock has been "
                        + TimeUnit.MILLISECONDS.toSeconds(doubtMillis + 500) + " s "
                        + (ownIsLater ? "ahead of" : "behind")
                        + " the brokers' since it joined. Set the clock that is wrong, or stop this worker, and the job goes on by itself");
    }

    /** Compares the clocks even while no call asks for the time. */
    public void tick() {
        var _ = read(false);
    }

    /** Whether the two clocks differed at the last reading, and have never agreed. */
    boolean isDisputed() {
        return doubtMillis > 0 && objectionToExpiry().isPresent();
    }

    /** Other brokers agreed with this machine at that moment, so it is the journal's broker that is wrong. */
    void onOwnClockConfirmed(Moment moment) {
        haveAgreed = true;
        agreedMillis = moment.wallMillis();
        agreedNanos = moment.nanos();
        tick();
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
