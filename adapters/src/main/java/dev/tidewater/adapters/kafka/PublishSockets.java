package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Binding;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Result.Done;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Opens the sockets for outputs before there is a batch for them, since a {@link Binding} allows none that is newer than its evidence.
 *
 * <p>A socket counts as open once the broker has said on it who leads what. A broker that has restarted thereby tells its new leader
 * epochs, so it gets no batch that was bound to an old one.
 */
final class PublishSockets {
    private static final long CHECK_MILLIS = 1_000;

    private final Routes routes;
    private final Connections connections;
    private final Timers timers;

    /** Those that are opened again when a broker closes them for being idle. One that fails to open is left until it is next wanted. */
    private final Set<Connection> wanted = new HashSet<>();

    private final Map<Connection, List<Consumer<Result<Done>>>> opening = new HashMap<>();
    private final Set<Connection> failedLately = new HashSet<>();

    PublishSockets(Routes routes, Connections connections, Timers timers) {
        this.routes = routes;
        this.connections = connections;
        this.timers = timers;
        timers.after(CHECK_MILLIS, this::reopen);
    }

    /** Opens one to each of a topic's leaders. */
    void openAhead(String topic) {
        routes.find(
                new Partition(topic, 0),
                _ -> routes.leadersOf(topic)
                        .forEach(leader -> want(socketsTo(leader).getFirst())));
    }

    /** Answers when some socket to a leader is open, and sees to it that the others will be. */
    void whenOpen(Leader leader, Consumer<Result<Done>> then) {
        List<Connection> sockets = socketsTo(leader);
        if (sockets.stream().anyMatch(Connection::isOpen)) {
            then.accept(Answers.DONE);
        } else {
            open(sockets.getFirst(), then);
        }
        sockets.forEach(this::want);
    }

    boolean hasOpenSince(Leader leader, long nanos) {
        return socketsTo(leader).stream().anyMatch(socket -> socket.isOpenSince(nanos));
    }

    private List<Connection> socketsTo(Leader leader) {
        return connections.all(leader.broker(), Lane.PUBLISH);
    }

    private void want(Connection socket) {
        if (!socket.isOpen() && !opening.containsKey(socket) && !failedLately.contains(socket)) {
            open(socket, _ -> {});
        }
    }

    private void reopen() {
        failedLately.clear();
        List.copyOf(wanted).forEach(this::want);
        timers.after(CHECK_MILLIS, this::reopen);
    }

    private void open(Connection socket, Consumer<Result<Done>> then) {
        List<Consumer<Result<Done>>> waiters = opening.computeIfAbsent(socket, _ -> new ArrayList<>());
        waiters.add(then);
        if (waiters.size() > 1) {
            return;
        }
        routes.refreshOn(socket, result -> {
            opening.remove(socket);
            if (result instanceof Result.Ok) {
                socket.markOpen();
                wanted.add(socket);
            } else {
                wanted.remove(socket);
                failedLately.add(socket);
            }
            waiters.forEach(waiter -> waiter.accept(result));
        });
    }
}
