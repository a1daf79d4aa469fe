package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.Member;
import dev.tidewater.engine.port.Network.Knock;
import java.util.Collection;
import java.util.function.BooleanSupplier;

/**
 * How long a worker that says nothing is waited for.
 *
 * <pre>
 * nobody is at its address, and half the others stay heard   not at all; after a mass silence, for the failure timeout
 * its worker has asked for another term                       for the failure timeout, and longer after a takeover
 * its process exists, and the store does not answer           for long, since a new owner could not load its state
 * its process exists, and it has much state                   for as long as its {@link FailoverCost failover} would hold events up
 * its process exists, and has yet to make its first report    for some seconds, since cold code is slow and it holds nothing up
 * otherwise                                                   for the failure timeout, and longer after a takeover or a mass silence
 * </pre>
 */
final class SilenceRule {
    /** By then workers have noticed if the store fails for them too, and not only for this leader. */
    private static final int TIMEOUTS_TO_CONFIRM_AN_OUTAGE = 6;

    private static final int TIMEOUTS_IN_AN_OUTAGE = 40;
    private static final int TIMEOUTS_TO_START = 6;

    private final LeaderContext context;
    private final HeartbeatTracker heartbeats;
    private final BooleanSupplier storeAnswers;
    private final MassSilence massSilence;
    private final TakeoverGrace grace;

    /** When this leader last heard fewer than half the workers. */
    private long deafNanos = Long.MIN_VALUE;

    private boolean isAnyFit;
    private boolean hearsHalf;
    private long quiet;
    private long tickedNanos = Long.MIN_VALUE;

    /** Since when this leader has run without a pause. Taking over is one, in which heartbeats only queue up. */
    private long awakeNanos;

    SilenceRule(LeaderContext context, HeartbeatTracker heartbeats, BooleanSupplier storeAnswers) {
        this.context = context;
        this.heartbeats = heartbeats;
        this.storeAnswers = storeAnswers;
        this.massSilence = new MassSilence(context.failureTimeoutNanos());
        this.grace = new TakeoverGrace(context, heartbeats);
    }

    void tick(long now) {
        grace.tick(now);
        isAnyFit = heartbeats.isAnyFit();
        Collection<HeartbeatTracker.Presence> alive = heartbeats.alive();
        long lively = alive.stream().filter(presence -> !presence.isQuiet(now)).count();
        if (tickedNanos < now - context.settings().heartbeatInterval().toNanos()) {
            awakeNanos = now;
        }
        tickedNanos = now;
        quiet = alive.size() - lively;
        hearsHalf = 2 * lively >= alive.size();
        if (!hearsHalf && now - awakeNanos > context.failureTimeoutNanos() / 3) {
            deafNanos = now;
        }
    }

    boolean isGone(Member member, long now) {
        HeartbeatTracker.Presence presence = heartbeats.of(member.term());
        // When a cut of the leader's own ends, workers are heard again one after another.
        return heartbeats.knockAt(member).findsNobody()
                && hearsHalf
                && deafNanos < presence.heardNanos
                && (extraNanos(now) == 0 || now - presence.heardNanos >= presence.timeoutNanos);
    }

    boolean hasBeenSilentTooLong(Member member, long now) {
        return hasWaitedOut(member, heartbeats.of(member.term()).deadlineNanos, now);
    }

    /** Whether a deadline has passed, and all that is added to it. */
    boolean hasWaitedOut(Member member, long deadlineNanos, long now) {
        long patienceNanos = heartbeats.knockAt(member) == Knock.ACCEPTED ? patienceWithAPause(member) : 0;
        long addedNanos = heartbeats.of(member.term()).abandoned ? 0 : extraNanos(now) + patienceNanos;
        return !grace.isUnderWay(now) && now - addedNanos >= deadlineNanos;
    }

    /** How many terms had missed two heartbeats at the last tick. */
    long quiet() {
        return quiet;
    }

    /** Beyond the failure timeout. */
    private long patienceWithAPause(Member member) {
        long timeoutNanos = context.failureTimeoutNanos();
        if (!storeAnswers.getAsBoolean()) {
            return timeoutNanos * (isAnyFit ? TIMEOUTS_TO_CONFIRM_AN_OUTAGE : TIMEOUTS_IN_AN_OUTAGE);
        }
        if (heartbeats.of(member.term()).starting) {
            return TIMEOUTS_TO_START * timeoutNanos;
        }
        FailoverCost cost = FailoverCost.of(heartbeats.reportOf(member.term()), context.settings());
        return Math.max(0, cost.stallNanos() - timeoutNanos);
    }

    void noteFence(long now) {
        massSilence.noteFence(now);
    }

    private long extraNanos(long now) {
        return massSilence.extraNanos(context.state().members().size(), now);
    }
}
