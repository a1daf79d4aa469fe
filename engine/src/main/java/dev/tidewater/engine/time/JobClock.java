package dev.tidewater.engine.time;

import dev.tidewater.api.Job;
import dev.tidewater.api.spi.StoredExpiry;
import dev.tidewater.engine.port.BrokerClock;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Moment;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One term's processing time. A timer that has fired and state that has expired cannot be brought back, so no one clock decides.
 *
 * <p>While this machine's time of day agrees with the brokers', that is the time. When they part, the monotonic clock shows
 * which of them has jumped, and the time is the median of the three. If they have never agreed, either may be right, and each use
 * takes the one that is safer if wrong, until a {@link ClockPoll} settles it.
 *
 * <p>The brokers' time is that of the journal's broker, which may be on this very machine. So an agreement with it counts only once
 * a poll has heard the others, and again after each jump. If one of them objects and no majority overrules it, its time takes the place
 * of the journal's.
 */
public final class JobClock implements TimeOfDay {
    private final Loop loop;
    private final LongSupplier brokersMillis;
    private final BooleanSupplier knowsBrokersTime;
    private final LongSupplier roughnessMillis;
    private final LongSupplier leadMillis;
    private final boolean isUsed;

    /** When the latest poll that was answered began. */
    private @Nullable Moment polled;

    /** How far ahead of this machine a broker then was, which no majority overruled. */
    private long dissentMillis;

    private boolean haveAgreed;
    private long agreedMillis;
    private long agreedNanos;
    private long doubtMillis;

    /**
     * @param knowsBrokersTime until then, the brokers' time is only this machine's
     * @param roughnessMillis how much later the brokers' time may really be
     * @param leadMillis see {@link BrokerClock#leadMillis}
     * @param isUsed whether anything fires, expires or goes idle by this clock. If not, there are no polls
     */
    public JobClock(
            Loop loop,
            LongSupplier brokersMillis,
            BooleanSupplier knowsBrokersTime,
            LongSupplier roughnessMillis,
            LongSupplier leadMillis,
            boolean isUsed) {
        this.leadMillis = leadMillis;
        this.isUsed = isUsed;
        this.roughnessMillis = roughnessMillis;
        this.loop = loop;
        this.brokersMillis = brokersMillis;
        this.knowsBrokersTime = knowsBrokersTime;
    }

    public static boolean isUsedBy(Job job) {
        return job.stages().stream()
                .anyMatch(stage -> stage.onTimer() != null
                        || stage.eventTime() != null
                        || !StoredExpiry.storedByTimeOfDay(stage).isEmpty());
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
            return !haveAgreed && awaitsPoll()
                    ? Optional.of(
                            "state expires by the time of day, and this worker is still comparing its clock with the brokers'")
                    : Optional.empty();
        }
        long own = loop.wallMillis();
        boolean ownIsLater = own > secondOpinion(own);
        boolean isRough = ownIsLater && (dissentMillis == 0 || !mayBeOwn(brokersMillis.getAsLong(), own));
        // Brokers that are slow to answer seem to be behind.
        long provenMillis = doubtMillis - (isRough ? roughnessMillis.getAsLong() : 0);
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

    /** Whether only the journal's broker bears out this machine's clock so far. No call may then be made. */
    public boolean awaitsPoll() {
        return isUnpolled() && mayBeOwn(brokersMillis.getAsLong(), loop.wallMillis());
    }

    /** The most that an idle watermark may take for the time. */
    @Override
    public long lowestMillis() {
        long own = loop.wallMillis();
        return awaitsPoll() && !haveAgreed
                ? 0
                : Math.min(Math.min(own - leadMillis.getAsLong(), brokersMillis.getAsLong()), secondOpinion(own));
    }

    boolean isUsed() {
        return isUsed;
    }

    /** Whether no poll has been answered since the term began, or since this machine's clock last jumped. */
    boolean isUnpolled() {
        return isUnpolledAt(loop.wallMillis());
    }

    /** Whether another poll could end a disagreement. */
    boolean isDisputed() {
        return dissentMillis != 0 || (doubtMillis > 0 && objectionToExpiry().isPresent());
    }

    /**
     * @param dissentMillis how far ahead of this machine the farthest broker was, or 0 if none surely differed
     * @param isOutvoted whether most of them differed
     */
    void onOwnClockUnconfirmed(Moment moment, long dissentMillis, boolean isOutvoted) {
        polled = moment;
        this.dissentMillis = dissentMillis;
        long own = loop.wallMillis();
        if (dissentMillis != 0 && mayBeOwn(brokersMillis.getAsLong(), own)) {
            // The monotonic clock shows who has jumped, unless this machine was suspended or has drifted.
            haveAgreed &= isNear(carriedMillis(), own + dissentMillis) || (isNear(carriedMillis(), own) && !isOutvoted);
        }
        tick();
    }

    /** Most brokers agreed with this machine at that moment. If the journal's did not, it is that one which is wrong. */
    void onOwnClockConfirmed(Moment moment) {
        polled = moment;
        dissentMillis = 0;
        haveAgreed = true;
        agreedMillis = moment.wallMillis();
        agreedNanos = moment.nanos();
        tick();
    }

    /** No one wrong clock can make this too early. */
    public long highestMillis() {
        long own = loop.wallMillis();
        return Math.max(own, secondOpinion(own));
    }

    /** What {@link #lowestMillis} leaves out of this machine's clock although the job goes by that. */
    public long toleratedLeadMillis() {
        long millis = leadMillis.getAsLong();
        return millis < BrokerClock.TOLERANCE_MILLIS ? millis : 0;
    }

    /** The brokers' time, unless that may be only this machine's once more. */
    private long secondOpinion(long own) {
        long journals = brokersMillis.getAsLong();
        if (!mayBeOwn(journals, own)) {
            return journals;
        }
        if (isUnpolledAt(own)) {
            return haveAgreed ? carriedMillis() : journals;
        }
        return dissentMillis == 0 ? journals : own + dissentMillis;
    }

    private boolean isUnpolledAt(long own) {
        return isUsed && (polled == null || new Moment(loop.nanos(), own).clockJumpedSince(polled));
    }

    /** A broker that is slow to answer seems to be behind. */
    private boolean mayBeOwn(long journals, long own) {
        return isNear(journals, own)
                || (journals < own && own - journals < BrokerClock.TOLERANCE_MILLIS + roughnessMillis.getAsLong());
    }

    private long carriedMillis() {
        return agreedMillis + TimeUnit.NANOSECONDS.toMillis(loop.nanos() - agreedNanos);
    }

    private static boolean isNear(long millis, long otherMillis) {
        return Math.abs(millis - otherMillis) < BrokerClock.TOLERANCE_MILLIS;
    }

    private long read(boolean latest) {
        long own = loop.wallMillis();
        long brokers = secondOpinion(own);
        doubtMillis = 0;
        if (isNear(own, brokers)) {
            haveAgreed = haveAgreed || (knowsBrokersTime.getAsBoolean() && !isUnpolled());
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
        return Math.clamp(carriedMillis(), lower, higher);
    }
}
