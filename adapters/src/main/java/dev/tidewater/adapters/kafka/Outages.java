package dev.tidewater.adapters.kafka;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs why a broker cannot be used. The engine only retries, and a node that never gets in has no other way to say so. */
final class Outages {
    private static final Logger LOG = LoggerFactory.getLogger(Outages.class);
    private static final long REMINDER_MILLIS = 30_000;

    private final Timers timers;
    private final Map<Endpoint, Long> loggedMillis = new HashMap<>();
    private final Set<Endpoint> down = new HashSet<>();

    Outages(Timers timers) {
        this.timers = timers;
    }

    void onFailure(Endpoint broker, String detail) {
        Long logged = loggedMillis.get(broker);
        if (logged == null || timers.nowMillis() - logged >= REMINDER_MILLIS) {
            loggedMillis.put(broker, timers.nowMillis());
            down.add(broker);
            LOG.warn("A request failed, and will be tried again: {}", detail);
        }
    }

    void onAnswer(Endpoint broker) {
        if (down.remove(broker)) {
            LOG.info("The Kafka broker at {} answers again", broker);
        }
    }
}
