package dev.tidewater.engine.journal.output;

import dev.tidewater.engine.port.BrokerClock;
import dev.tidewater.engine.port.Moment;
import java.util.concurrent.TimeUnit;

/**
 * Chooses a batch's stamp when the journal's broker is far ahead of this machine. A stamp that is too late would still be good once
 * a copy has been forgotten, while one that is too early is only refused. So the earlier time is tried first, and the output's broker
 * decides between the two clocks.
 *
 * <p>That is done only if they differ by more than the topic's limit. A smaller lead is allowed for, and a time that is behind by more is
 * refused, so no result bears the time of a slow machine.
 */
final class Stamps {
    /** How far an output's broker has shown this machine's clock to be behind. */
    private long provenLagMillis;

    /** Whether the two clocks are too far apart for a topic with this limit. */
    boolean isDisputed(AbsenceProof evidence, long limitMillis) {
        provenLagMillis = Math.min(provenLagMillis, Math.max(0, leadMillis(evidence)));
        return leadMillis(evidence) - provenLagMillis > mostLeadMillis(limitMillis);
    }

    /** How far ahead a stamp can be if one of the two clocks is right. */
    static long mostLeadMillis(long limitMillis) {
        return Math.max(limitMillis, limitMillis + 2 * BrokerClock.TOLERANCE_MILLIS);
    }

    long choose(AbsenceProof evidence, long limitMillis) {
        return isDisputed(evidence, limitMillis)
                ? evidence.moment().wallMillis() + provenLagMillis
                : evidence.brokerMillis();
    }

    /** A refusal says nothing about the clocks if the batch may have had time to grow old, as in a machine that was suspended. */
    void onRefused(AbsenceProof evidence, long stampMillis, Moment now, long limitMillis) {
        long youngNanos = TimeUnit.MILLISECONDS.toNanos(limitMillis / 2);
        if (stampMillis < evidence.brokerMillis() && !now.mayBeLaterThan(evidence.moment(), youngNanos)) {
            provenLagMillis = leadMillis(evidence);
        }
    }

    private static long leadMillis(AbsenceProof evidence) {
        return evidence.brokerMillis() - evidence.moment().wallMillis();
    }
}
