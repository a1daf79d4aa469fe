package dev.tidewater.adapters.kafka;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds a link that loses packets. Its quickest round trip is as good as any, but TCP stands still for 200 ms or more at each loss. So
 * after two calls that took that long, one broker is pinged back to back. A lossy link then stands still nearly all the time, whereas
 * a broker that only waits for its replicas answers every ping at once, and the probe rests.
 */
final class LossProbe {
    /** A little under Linux's shortest wait before it sends a packet again. */
    private static final long STALL_MILLIS = 180;

    /** A link that loses a twentieth of its packets seldom carries so many in a row. */
    private static final int CLEAN_PINGS = 64;

    private static final long REST_MILLIS = 5_000;

    /** The others' calls wait on purpose, or are rare. */
    private static final Set<Lane> PROMPT = Set.of(Lane.APPEND, Lane.PUBLISH, Lane.READ);

    private @Nullable Endpoint probed;
    private int cleanPings;
    private boolean hasStalled;
    private long pingedMillis;
    private long unreadStallMillis;
    private long suspiciousUntilMillis = Long.MIN_VALUE;
    private long restsUntilMillis = Long.MIN_VALUE;

    /** Returns whether that broker is to be pinged now. */
    boolean onEnded(Endpoint broker, Lane lane, long tookMillis, boolean answered, long nowMillis) {
        boolean stalled = tookMillis >= STALL_MILLIS;
        if (lane == Lane.PING && broker.equals(probed)) {
            cleanPings = stalled ? 0 : cleanPings + 1;
            hasStalled |= stalled;
            unreadStallMillis = Math.max(unreadStallMillis, stalled ? tookMillis : 0);
            if (!answered || cleanPings == CLEAN_PINGS) {
                probed = null;
                restsUntilMillis = nowMillis + REST_MILLIS;
            }
        } else if (probed == null && answered && stalled && PROMPT.contains(lane) && nowMillis >= restsUntilMillis) {
            probed = nowMillis < suspiciousUntilMillis ? broker : null;
            suspiciousUntilMillis = nowMillis + REST_MILLIS;
            cleanPings = 0;
            hasStalled = false;
            unreadStallMillis = 0;
        } else {
            return false;
        }
        pingedMillis = nowMillis;
        return probed != null;
    }

    /** The longest that a ping of this broker has stood still since this was last asked, or 0. */
    long takeStallMillis(Endpoint broker, long nowMillis) {
        if (!hasStalled || !broker.equals(probed)) {
            return 0;
        }
        long millis = Math.max(unreadStallMillis, nowMillis - pingedMillis);
        unreadStallMillis = 0;
        return millis >= STALL_MILLIS ? millis : 0;
    }
}
