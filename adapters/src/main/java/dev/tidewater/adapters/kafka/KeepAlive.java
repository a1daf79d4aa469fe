package dev.tidewater.adapters.kafka;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.requests.ApiVersionsRequest;

/**
 * Keeps quiet sockets in use. A gateway forgets a quiet connection and then drops its packets, so the next request would cost a
 * timeout, as a spare's first read does in a rescale. It sends a request, since a proxy would answer TCP's own probes itself.
 * A socket that has closed meanwhile is dialled again, once, ahead of need.
 */
final class KeepAlive {
    private static final long MAX_QUIET_MILLIS = 15_000;
    private static final long MIN_QUIET_MILLIS = 300;
    private static final int SWEEPS_PER_QUIET_SPELL = 3;

    private final Timers timers;
    private final List<Connection> connections;
    private final BiConsumer<Connection, Connection.Call> send;
    private final long sweepMillis;
    private final Set<Connection> seenUp = new HashSet<>();

    /** @param connections may grow */
    KeepAlive(
            ClientSettings settings,
            Timers timers,
            List<Connection> connections,
            BiConsumer<Connection, Connection.Call> send) {
        this.timers = timers;
        this.connections = connections;
        this.send = send;
        long givenMillis =
                settings.given(AdminClientConfig.CONNECTIONS_MAX_IDLE_MS_CONFIG).orElse(-1);
        long quietMillis =
                givenMillis < 0 ? MAX_QUIET_MILLIS : Math.clamp(givenMillis, MIN_QUIET_MILLIS, MAX_QUIET_MILLIS);
        this.sweepMillis = quietMillis / SWEEPS_PER_QUIET_SPELL;
    }

    void start() {
        timers.after(sweepMillis, () -> {
            connections.stream().filter(Connection::isIdle).toList().forEach(this::keep);
            start();
        });
    }

    private void keep(Connection connection) {
        if (connection.isUp()) {
            seenUp.add(connection);
            if (connection.quietMillis() >= (SWEEPS_PER_QUIET_SPELL - 1) * sweepMillis) {
                send.accept(
                        connection,
                        new Connection.Call(
                                new ApiVersionsRequest.Builder(),
                                timers.nowMillis(),
                                Connections.TIMEOUT_MILLIS,
                                () -> false,
                                _ -> {}));
            }
        } else if (seenUp.remove(connection)) {
            connection.warm();
        }
    }
}
