package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.controller.log.Recent;
import dev.tidewater.engine.protocol.Message;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Finds the workers that were fenced for a stall of their own machine. That is known only when the worker asks to join again: a process that
 * has had a term before was alive all along. Workers that fall silent in a crowd share a cause, so none of them is blamed.
 */
final class LoneSilences {
    /** The fences of one outage are spread by {@link MassSilence}, and by the patience with much state. */
    private static final int TIMEOUTS_OF_ONE_OUTAGE = 10;

    private static final long FORGOTTEN_AFTER_NANOS = Duration.ofHours(1).toNanos();

    private final long outageNanos;
    private final Recent<String> fenced = new Recent<>();
    private final Map<String, FailoverCost> suspects = new HashMap<>();

    LoneSilences(long timeoutNanos) {
        this.outageNanos = TIMEOUTS_OF_ONE_OUTAGE * timeoutNanos;
    }

    /** @param mostCompany how many other workers may just have been fenced, for this one still to be blamed */
    void onFence(String id, FailoverCost cost, long mostCompany, long nowNanos) {
        fenced.forget(id);
        suspects.remove(id);
        fenced.forgetBefore(nowNanos - FORGOTTEN_AFTER_NANOS, suspects::remove);
        long company = fenced.latestFirst().stream()
                .takeWhile(nanos -> nowNanos - nanos < outageNanos)
                .limit(Math.max(0, mostCompany) + 1)
                .count();
        if (company <= mostCompany) {
            suspects.put(id, cost);
        }
        fenced.note(id, nowNanos);
    }

    /** What its failover cost, if this is the first word from a worker that had stalled alone. */
    Optional<FailoverCost> onJoin(Message.Join join) {
        return Optional.ofNullable(suspects.remove(join.info().id())).filter(_ -> join.rejoins());
    }
}
