package dev.tidewater.adapters.kafka;

import java.util.Locale;
import java.util.Optional;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Whether a client quota is holding this process back. The I/O thread sets it, and any thread may ask. */
final class Throttles {
    /** A shorter pause is lost among a commit's other waits. */
    static final int NOTICEABLE_MILLIS = 100;

    private static final Logger LOG = LoggerFactory.getLogger(Throttles.class);

    /** A broker measures over about this long, so a client at its quota can go as long between two pauses. */
    private static final long LINGER_MILLIS = 11_000;

    private record Throttle(String detail, long untilMillis) {}

    private final Timers timers;
    private final String clientId;
    private volatile @Nullable Throttle latest;

    Throttles(Timers timers, String clientId) {
        this.timers = timers;
        this.clientId = clientId;
    }

    /** @param pausedUntilMillis when the lane will be used again */
    void onAnswer(Endpoint broker, ApiKeys api, int throttleMillis, long pausedUntilMillis) {
        long untilMillis = pausedUntilMillis + LINGER_MILLIS;
        Throttle known = latest;
        if (throttleMillis < NOTICEABLE_MILLIS || (known != null && known.untilMillis() >= untilMillis)) {
            return;
        }
        String quota = switch (api) {
            case PRODUCE -> "producer_byte_rate or request_percentage";
            case FETCH -> "consumer_byte_rate or request_percentage";
            default -> "request_percentage";
        };
        String detail =
                "the broker at %s paused %s requests for %d ms; raise %s in the quota of client id %s or its user"
                        .formatted(broker, api.name.toLowerCase(Locale.ROOT), throttleMillis, quota, clientId);
        if (current().isEmpty()) {
            LOG.warn("Kafka is throttling this node: {}", detail);
        }
        latest = new Throttle(detail, untilMillis);
    }

    Optional<String> current() {
        return Optional.ofNullable(latest)
                .filter(throttle -> timers.nowMillis() < throttle.untilMillis())
                .map(Throttle::detail);
    }
}
