package dev.tidewater.engine.journal.output;

import dev.tidewater.engine.port.BrokerClock;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Result;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** For how long each output may still take a batch that a fenced term has stamped, by its limit on old stamps. */
public final class StampLifetimes {
    /** The most that a guarded topic has under Kafka's default expiry. It stands in for a limit that cannot be read. */
    private static final long ASSUMED_LIMIT_MILLIS = Duration.ofHours(6).toMillis();

    private final Log log;
    private final Map<String, Long> limitMillis = new HashMap<>();
    private final Set<String> asking = new HashSet<>();

    public StampLifetimes(Log log) {
        this.log = log;
    }

    public void refresh(String topic) {
        if (asking.add(topic)) {
            log.findStampLimit(topic, result -> {
                asking.remove(topic);
                // A term writes nothing to a topic that has no limit.
                if (result instanceof Result.Ok<Long>(Long millis)) {
                    limitMillis.put(topic, millis == Long.MAX_VALUE ? 0 : millis);
                }
            });
        }
    }

    /** If the brokers' clocks agree, so that no stamp is ahead of the output's time. */
    public Duration byAgreedClocks(String topic) {
        return Duration.ofMillis(limitMillis.getOrDefault(topic, ASSUMED_LIMIT_MILLIS))
                .plusMillis(2 * BrokerClock.TOLERANCE_MILLIS);
    }

    /** Even if the journal's broker was ahead. */
    public Duration of(String topic) {
        return LateBatches.wholeWait(limitMillis.getOrDefault(topic, ASSUMED_LIMIT_MILLIS));
    }

    /**
     * For how long a broker surely remembers the producer of a batch that it has taken. It is three limits, since the stamp may have
     * been one old, and this leaves one for clocks that differ.
     */
    public Duration rememberedFor(String topic) {
        return Duration.ofMillis(limitMillis.getOrDefault(topic, 0L)).multipliedBy(2);
    }
}
