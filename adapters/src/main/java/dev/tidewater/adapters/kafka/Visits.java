package dev.tidewater.adapters.kafka;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * Numbers the spells in which an old broker cannot have restarted, because no new socket has been used for its logs.
 * Kafka 3.9 can come back from a crash with a shorter log and the same leader epoch.
 */
final class Visits {
    static final long NONE = 0;

    /** It came with Kafka 4.1, whose controller takes every partition away from a broker that comes back from a crash. */
    private static final short FIRST_SAFE_FETCH_VERSION = 18;

    private final ApiVersions versions;
    private final Map<Endpoint, Long> current = new HashMap<>();
    private final Set<Endpoint> old = new HashSet<>();
    private long last = NONE;

    private volatile long sockets;
    private volatile boolean anyIsOld;

    Visits(ApiVersions versions) {
        this.versions = versions;
    }

    /** The socket is ready, so the broker has told its versions. A process may write to it and never read from it. */
    void onNewSocket(Endpoint broker, String socket) {
        current.put(broker, ++last);
        sockets = last;
        if (versions.get(socket).latestUsableVersion(ApiKeys.FETCH) < FIRST_SAFE_FETCH_VERSION) {
            old.add(broker);
        } else {
            old.remove(broker);
        }
        anyIsOld = !old.isEmpty();
    }

    /** May be called on any thread. */
    long unseenRestarts() {
        return anyIsOld ? sockets : NONE;
    }

    long current(Endpoint broker) {
        return current.getOrDefault(broker, NONE);
    }

    /** For an answer that has just come. If a socket was opened since the question, it may be of either visit, and gets its own. */
    long ofAnswer(Endpoint broker, long whenAsked) {
        if (!old.contains(broker)) {
            return NONE;
        }
        return current(broker) == whenAsked ? whenAsked : ++last;
    }
}
