package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Result;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.BootstrapConfiguration;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.Selectable;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/** Every connection to every broker, on one selector, and which brokers have lately been trouble. */
final class Connections implements AutoCloseable {
    /** How long a broker is asked to wait for its replicas. */
    static final int BROKER_TIMEOUT_MILLIS = 2000;

    /** How long we wait for a broker. */
    static final int TIMEOUT_MILLIS = 2500;

    private static final int SLOWEST_BYTES_PER_MILLI = 8 << 10;
    private static final long REDIAL_MILLIS = 50;
    private static final long STALL_MILLIS = 500;
    private static final long GRUDGE_MILLIS = 5000;

    private record Slot(Endpoint broker, Lane lane, int index) {}

    private final Metrics metrics = new Metrics();
    private final NetworkClient client;
    private final Timers timers;
    private final Map<Slot, Connection> bySlot = new HashMap<>();
    private final List<Connection> byId = new ArrayList<>();
    private final Set<Connection> busy = new LinkedHashSet<>();
    private final Map<Endpoint, Long> failedMillis = new HashMap<>();

    Connections(AdminClientConfig config, Timers timers) {
        this.timers = timers;
        String clientId = config.getString(AdminClientConfig.CLIENT_ID_CONFIG);
        LogContext context = new LogContext();
        Selector selector = new Selector(
                NetworkReceive.UNLIMITED,
                Selector.NO_IDLE_TIMEOUT_MS,
                metrics,
                Time.SYSTEM,
                "tidewater",
                Map.of(),
                /* metricsPerConnection= */ false,
                ClientUtils.createChannelBuilder(config, Time.SYSTEM, context),
                context);
        client = new NetworkClient(
                selector,
                new ManualMetadataUpdater(),
                clientId.isEmpty() ? "tidewater" : clientId,
                /* maxInFlightRequestsPerConnection= */ 1,
                REDIAL_MILLIS,
                REDIAL_MILLIS,
                Selectable.USE_DEFAULT_BUFFER_SIZE,
                Selectable.USE_DEFAULT_BUFFER_SIZE,
                TIMEOUT_MILLIS,
                TIMEOUT_MILLIS,
                TIMEOUT_MILLIS,
                Time.SYSTEM,
                /* discoverBrokerVersions= */ true,
                new ApiVersions(),
                context,
                MetadataRecoveryStrategy.NONE,
                BootstrapConfiguration.DISABLED,
                /* metadataClusterCheckEnable= */ false);
    }

    /** The time to allow a request that may carry this much, so that a slow link is not taken for a dead broker. */
    static int timeoutMillis(long bytes) {
        return TIMEOUT_MILLIS + (int) (bytes / SLOWEST_BYTES_PER_MILLI);
    }

    /** Whether a request sent now would have a connection to itself. */
    boolean isFree(Endpoint broker, Lane lane) {
        return choose(broker, lane).isIdle();
    }

    <R extends AbstractResponse> void send(
            Endpoint broker,
            Lane lane,
            AbstractRequest.Builder<?> request,
            int timeoutMillis,
            Class<R> responseType,
            Consumer<Result<R>> then) {
        long now = timers.nowMillis();
        Connection connection = choose(broker, lane);
        connection.add(new Connection.Call(request, now, now + timeoutMillis, result -> {
            if (result instanceof Result.Failed) {
                failedMillis.put(broker, timers.nowMillis());
            }
            then.accept(Answers.derive(result, response -> Result.ok(responseType.cast(response))));
        }));
        busy.add(connection);
    }

    void warm(Endpoint broker, Lane lane) {
        connection(new Slot(broker, lane, 0)).warm();
    }

    /** Stops waiting for a broker that the cluster has given up on. */
    void abandon(Endpoint broker) {
        for (Connection connection : List.copyOf(byId)) {
            if (connection.broker().equals(broker)) {
                connection.abandon("has left the cluster");
            }
        }
    }

    boolean isAnyStalled() {
        return busy.stream().anyMatch(connection -> connection.waitedMillis() > STALL_MILLIS);
    }

    boolean isTroubled(Endpoint broker) {
        Long failed = failedMillis.get(broker);
        return (failed != null && timers.nowMillis() - failed < GRUDGE_MILLIS)
                || busy.stream().anyMatch(each -> each.broker().equals(broker) && each.waitedMillis() > STALL_MILLIS);
    }

    void advance() {
        busy.removeIf(Connection::isIdle);
        List.copyOf(busy).forEach(Connection::advance);
    }

    /** Sleeps until there is I/O, a timer or a wake-up, and hands out the responses. */
    void poll() {
        // NetworkClient would swallow what a callback throws, so it is given none.
        for (ClientResponse response : client.poll(timers.takeSleepMillis(), System.currentTimeMillis())) {
            byId.get(Integer.parseInt(response.destination())).complete(response);
        }
    }

    /** May be called on any thread. */
    void wakeUp() {
        client.wakeup();
    }

    @Override
    public void close() {
        client.close();
        metrics.close();
    }

    private Connection choose(Endpoint broker, Lane lane) {
        Connection connection = connection(new Slot(broker, lane, 0));
        for (int index = 1; index < lane.width && !connection.isIdle(); index++) {
            connection = connection(new Slot(broker, lane, index));
        }
        return connection;
    }

    private Connection connection(Slot slot) {
        return bySlot.computeIfAbsent(slot, unused -> {
            byId.add(new Connection(client, timers, slot.broker(), byId.size()));
            return byId.getLast();
        });
    }
}
