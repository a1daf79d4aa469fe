package dev.tidewater.engine.port;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The time of day as the brokers have it, learnt from the stamps that they put on appends. A broker refuses a record
 * stamped an hour ahead, and forgets the producer of one stamped a day behind, so this machine's clock is used only while
 * it agrees. Every {@link Log} with clocks other than the brokers' keeps one. One thread sets it, and any may read it.
 *
 * <p>When the two clocks part, the time of day was set, or the machine was suspended, or both, and only a broker can say
 * how much time has passed. Until one does the time is in doubt, and no batch should be sent.
 */
public final class BrokerClock {
    /** How far this machine's clock may be from the brokers' and still be used. */
    public static final long TOLERANCE_MILLIS = 1_000;

    private static final long ROUNDING_MILLIS = 5;

    /** The brokers' time was this at some point between two moments. */
    private record Sighting(long millis, Moment from, Moment until, boolean refuted) {
        boolean isInDoubtAt(Moment now) {
            return refuted || now.clockJumpedSince(from);
        }

        long earliestAt(Moment now) {
            return millis + now.leastMillisSince(until);
        }
    }

    private final Supplier<Moment> ownClocks;
    private volatile @Nullable Sighting sighting;

    public BrokerClock(Supplier<Moment> ownClocks) {
        this.ownClocks = ownClocks;
    }

    public Moment moment() {
        return ownClocks.get();
    }

    /** Whether a clock has jumped, or a stamp been refused, since the brokers last told their time. */
    public boolean isInDoubt() {
        Sighting last = sighting;
        return last != null && last.isInDoubtAt(moment());
    }

    /** A time that has passed. Too early a stamp only has a batch refused, but too late a one could let it in twice. */
    public long earliestMillis() {
        Sighting last = sighting;
        Moment now = moment();
        return last == null ? now.wallMillis() : ownIfNear(now, last.earliestAt(now));
    }

    /** How much later than {@link #earliestMillis} the brokers' time may be, since their last answer took that long. */
    public long roughnessMillis() {
        Sighting last = sighting;
        return last == null ? 0 : last.until().leastMillisSince(last.from());
    }

    /** By how much this machine's clock is surely ahead of the brokers', even if that is little enough for it to be used. */
    public long leadMillis() {
        Sighting last = sighting;
        Moment now = moment();
        return last == null || last.isInDoubtAt(now)
                ? 0
                : Math.max(0, now.wallMillis() - last.millis() - now.leastMillisSince(last.from()) - ROUNDING_MILLIS);
    }

    /** A stamp may be as old as its round trip was long, so a slow one is better only than none, one in doubt, or one that it shows to be ahead. */
    public void onStamp(long stampMillis, Moment sent) {
        Moment now = moment();
        Sighting last = sighting;
        if (now.leastMillisSince(sent) < TOLERANCE_MILLIS
                || last == null
                || last.isInDoubtAt(now)
                || last.earliestAt(sent) > stampMillis + TOLERANCE_MILLIS) {
            sighting = new Sighting(stampMillis, sent, now, false);
        }
    }

    /** The gap to a clock that has just stamped a request. */
    public ClockGap gapTo(long stampMillis, Moment sent) {
        return new ClockGap(stampMillis - moment().wallMillis(), stampMillis - sent.wallMillis());
    }

    /** A broker found a batch's stamp too far from its own time, which does not say by how much. */
    public void onStampRefused(Moment sent) {
        Sighting last = sighting;
        if (last != null && sent.nanos() - last.until().nanos() >= 0) {
            sighting = new Sighting(last.millis(), last.from(), last.until(), true);
        }
    }

    private static long ownIfNear(Moment now, long brokersMillis) {
        return Math.abs(now.wallMillis() - brokersMillis) < TOLERANCE_MILLIS ? now.wallMillis() : brokersMillis;
    }
}
