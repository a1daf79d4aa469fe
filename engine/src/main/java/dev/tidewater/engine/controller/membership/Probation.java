package dev.tidewater.engine.controller.membership;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The workers that are given no ranges because they were slow, or kept falling silent. It goes by their ids, so a new term or a new process changes nothing. A worker
 * is let off once it has been well for a whole period, and the period doubles each time that it comes back. It is longer for a worker
 * with much state, which must not be sent back while it is still on its way out.
 */
final class Probation {
    private static final int TIMEOUTS_OF_FIRST_PERIOD = 6;

    /** A job may be short of the worker meanwhile, and is promised to be well within three minutes of its last fault. */
    private static final int MAX_DOUBLINGS = 4;

    private static final int TIMEOUTS_UNTIL_GONE = 20;
    private static final long FORGOTTEN_AFTER_NANOS = Duration.ofHours(2).toNanos();

    private static final class Entry {
        final Ailment ailment;
        final long periodNanos;
        boolean serving = true;
        long wellSinceNanos;
        long heardNanos;

        Entry(Ailment ailment, long periodNanos, long nowNanos) {
            this.ailment = ailment;
            this.periodNanos = periodNanos;
            this.wellSinceNanos = nowNanos;
            this.heardNanos = nowNanos;
        }
    }

    private final long timeoutNanos;
    private final long firstPeriodNanos;
    private final Map<String, Entry> byId = new HashMap<>();

    Probation(long timeoutNanos) {
        this.timeoutNanos = timeoutNanos;
        this.firstPeriodNanos = TIMEOUTS_OF_FIRST_PERIOD * timeoutNanos;
    }

    void begin(String id, Ailment ailment, FailoverCost cost, long nowNanos) {
        byId.values().removeIf(entry -> nowNanos - entry.heardNanos > FORGOTTEN_AFTER_NANOS);
        Entry earlier = byId.get(id);
        long periodNanos = ailment.part() == Ailment.Part.THROUGHPUT
                ? Long.MAX_VALUE
                : 2 * Math.max(cost.landingNanos(), earlier == null ? 0 : earlier.periodNanos);
        byId.put(
                id,
                new Entry(
                        ailment,
                        Math.clamp(periodNanos, firstPeriodNanos, firstPeriodNanos << MAX_DOUBLINGS),
                        nowNanos));
    }

    /** A worker with a clean record does not serve this time. */
    void beginIfRelapse(String id, Ailment ailment, FailoverCost cost, boolean hasRoom, long nowNanos) {
        boolean serves = of(id).isPresent() || (hasRoom && hasRecord(id, nowNanos));
        begin(id, ailment, cost, nowNanos);
        Objects.requireNonNull(byId.get(id)).serving = serves;
    }

    /** Whether it has been blamed in the last two hours. */
    boolean hasRecord(String id, long nowNanos) {
        Entry entry = byId.get(id);
        return entry != null && nowNanos - entry.heardNanos <= FORGOTTEN_AFTER_NANOS;
    }

    void end(String id) {
        byId.remove(id);
    }

    /** Time in which it was not heard from is not time in which it was well. */
    void onCheckup(String id, boolean isWell, long nowNanos) {
        Entry entry = byId.get(id);
        if (entry != null && entry.serving) {
            if (!isWell || nowNanos - entry.heardNanos > 2 * timeoutNanos) {
                entry.wellSinceNanos = nowNanos;
            }
            entry.heardNanos = nowNanos;
            entry.serving = nowNanos - entry.wellSinceNanos < entry.periodNanos;
        }
    }

    Optional<Ailment> of(String id) {
        return Optional.ofNullable(byId.get(id)).filter(entry -> entry.serving).map(entry -> entry.ailment);
    }

    /** One whose machine has been taken away soon makes room for another. */
    Stream<String> serving(long nowNanos) {
        return byId.entrySet().stream()
                .filter(it -> it.getValue().serving
                        && nowNanos - it.getValue().heardNanos < TIMEOUTS_UNTIL_GONE * timeoutNanos)
                .map(Map.Entry::getKey);
    }
}
