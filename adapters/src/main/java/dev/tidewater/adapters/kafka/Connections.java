package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Result;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.BootstrapConfiguration;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.Selectable;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.utils.internals.LogContext;

/** Every connection to every broker, on one selector, and which brokers have lately been trouble. */
final class Connections implements AutoCloseable {
    /** How long a broker is asked to spend on a question. */
    static final int BROKER_TIMEOUT_MILLIS = 2000;

    /** How long a broker that has been quick may be silent. {@link Pace} allows a slow one more. */
    static final int TIMEOUT_MILLIS = 2500;

    private static final int SLOWEST_BYTES_PER_MILLI = 8 << 10;
    private static final long REDIAL_MILLIS = 50;
    private static final long STALL_MILLIS = 500;
    private static final long GRUDGE_MILLIS = 5000;

    private record Slot(Endpoint broker, Lane lane) {}

    private final Metrics metrics = new Metrics();
    private final ClientSettings settings;
    private final Selector selector;
    private final NetworkClient client;
    private final Throttles throttles;
    private final Outages outages;
    private final RoundTrips roundTrips;
    private final Timers timers;
    private final ApiVersions versions = new ApiVersions();
    private final Visits visits = new Visits(versions);
    private final Map<Slot, List<Connection>> bySlot = new HashMap<>();
    private final Map<Endpoint, Map<Lane, Pace>> paces = new HashMap<>();
    private final List<Connection> byId = new ArrayList<>();
    private final Set<Connection> busy = new LinkedHashSet<>();
    private final Map<Endpoint, Long> failedMillis = new HashMap<>();

    Connections(AdminClientConfig config, Timers timers) {
        this.timers = timers;
        settings = new ClientSettings(config);
        String givenId = config.getString(AdminClientConfig.CLIENT_ID_CONFIG);
        String clientId = givenId.isEmpty() ? "tidewater" : givenId;
        throttles = new Throttles(timers, clientId);
        outages = new Outages(timers);
        roundTrips = new RoundTrips(timers::nowMillis, this::ping);
        long redialMillis =
                settings.given(AdminClientConfig.RECONNECT_BACKOFF_MS_CONFIG).orElse(REDIAL_MILLIS);
        LogContext context = new LogContext();
        selector = new Selector(
                NetworkReceive.UNLIMITED,
                Selector.NO_IDLE_TIMEOUT_MS,
                metrics,
                SteadyTime.INSTANCE,
                "tidewater",
                Map.of(),
                /* metricsPerConnection= */ false,
                /* recordTimePerConnection= */ true,
                ClientUtils.createChannelBuilder(config, SteadyTime.INSTANCE, context),
                MemoryPool.NONE,
                context);
        client = new NetworkClient(
                selector,
                new ManualMetadataUpdater(),
                clientId,
                /* maxInFlightRequestsPerConnection= */ 1,
                redialMillis,
                settings.given(AdminClientConfig.RECONNECT_BACKOFF_MAX_MS_CONFIG)
                        .orElse(redialMillis),
                (int) settings.given(AdminClientConfig.SEND_BUFFER_CONFIG).orElse(Selectable.USE_DEFAULT_BUFFER_SIZE),
                (int) settings.given(AdminClientConfig.RECEIVE_BUFFER_CONFIG)
                        .orElse(Selectable.USE_DEFAULT_BUFFER_SIZE),
                Connection.BACKSTOP_MILLIS,
                Connection.BACKSTOP_MILLIS,
                Connection.BACKSTOP_MILLIS,
                SteadyTime.INSTANCE,
                /* discoverBrokerVersions= */ true,
                versions,
                context,
                MetadataRecoveryStrategy.NONE,
                BootstrapConfiguration.DISABLED,
                /* metadataClusterCheckEnable= */ false);
        new KeepAlive(settings, timers, byId, this::add).start();
    }

    /** The time to allow a request that may carry this much, so that a slow link is not taken for a dead broker. */
    static int timeoutMillis(long bytes) {
        return TIMEOUT_MILLIS + (int) (bytes / SLOWEST_BYTES_PER_MILLI);
    }

    /** Whether a request sent now would leave at once, with a connection to itself. */
    boolean isFree(Endpoint broker, Lane lane) {
        long throttledUntilMillis = pace(broker, lane).throttledUntilMillis();
        if (timers.nowMillis() < throttledUntilMillis) {
            timers.wakeBy(throttledUntilMillis);
            return false;
        }
        return choose(broker, lane).isIdle();
    }

    RoundTrips roundTrips() {
        return roundTrips;
    }

    Visits visits() {
        return visits;
    }

    Pace pace(Endpoint broker, Lane lane) {
        return paces.computeIfAbsent(broker, _ -> new EnumMap<>(Lane.class))
                .computeIfAbsent(lane, _ -> new Pace(settings));
    }

    /** May be called on any thread. */
    Optional<String> throttling() {
        return throttles.current();
    }

    <R extends AbstractResponse> void send(
            Endpoint broker,
            Lane lane,
            AbstractRequest.Builder<?> request,
            int timeoutMillis,
            Class<R> responseType,
            Consumer<Result<R>> then) {
        send(broker, lane, request, timeoutMillis, () -> false, responseType, then);
    }

    <R extends AbstractResponse> void send(
            Endpoint broker,
            Lane lane,
            AbstractRequest.Builder<?> request,
            int timeoutMillis,
            BooleanSupplier expired,
            Class<R> responseType,
            Consumer<Result<R>> then) {
        sendOn(choose(broker, lane), lane, request, timeoutMillis, expired, responseType, then);
    }

    /** @param expired is asked when the socket is ready, and if it says so the request fails without being sent */
    <R extends AbstractResponse> void sendOn(
            Connection connection,
            Lane lane,
            AbstractRequest.Builder<?> request,
            int timeoutMillis,
            BooleanSupplier expired,
            Class<R> responseType,
            Consumer<Result<R>> then) {
        long now = timers.nowMillis();
        Endpoint broker = connection.broker();
        roundTrips.onCall(broker, lane);
        add(connection, new Connection.Call(request, now, timeoutMillis, expired, result -> {
            roundTrips.onEnded(broker, lane, now, result instanceof Result.Ok);
            switch (result) {
                case Result.Ok<AbstractResponse>(AbstractResponse response) -> {
                    outages.onAnswer(broker);
                    throttles.onAnswer(
                            broker,
                            request.apiKey(),
                            response.throttleTimeMs(),
                            pace(broker, lane).throttledUntilMillis());
                }
                case Result.Failed<AbstractResponse> failed -> {
                    failedMillis.put(broker, timers.nowMillis());
                    outages.onFailure(broker, failed.detail());
                }
            }
            then.accept(Answers.derive(result, response -> Result.ok(responseType.cast(response))));
        }));
    }

    private void add(Connection connection, Connection.Call call) {
        connection.add(call);
        busy.add(connection);
    }

    void warm(Endpoint broker, Lane lane) {
        all(broker, lane).getFirst().warm();
    }

    /** Stops waiting for a broker that the cluster has given up on. */
    void abandon(Endpoint broker, String reason) {
        paces.getOrDefault(broker, Map.of()).values().forEach(Pace::reset);
        for (Connection connection : List.copyOf(byId)) {
            if (connection.broker().equals(broker)) {
                connection.abandon(reason);
            }
        }
    }

    boolean isAnyStalled() {
        return busy.stream().anyMatch(connection -> connection.waitedMillis() > STALL_MILLIS);
    }

    /** Whether a call has waited for as long as any would wait for a broker that has been quick. */
    boolean isOverdue(Endpoint broker) {
        return busy.stream().anyMatch(each -> each.broker().equals(broker) && each.waitedMillis() > TIMEOUT_MILLIS);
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
        for (ClientResponse response : client.poll(timers.takeSleepMillis(), SteadyTime.INSTANCE.milliseconds())) {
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

    /** A lane's connections to a broker, whether or not they have been dialled. */
    List<Connection> all(Endpoint broker, Lane lane) {
        return bySlot.computeIfAbsent(new Slot(broker, lane), _ -> {
            int first = byId.size();
            for (int id = first; id < first + lane.width; id++) {
                byId.add(new Connection(client, selector, pace(broker, lane), timers, visits, broker, id));
            }
            return List.copyOf(byId.subList(first, byId.size()));
        });
    }

    private void ping(Endpoint broker) {
        send(broker, Lane.PING, new ApiVersionsRequest.Builder(), TIMEOUT_MILLIS, AbstractResponse.class, _ -> {});
    }

    private Connection choose(Endpoint broker, Lane lane) {
        List<Connection> all = all(broker, lane);
        for (Connection connection : all) {
            if (connection.isIdle()) {
                return connection;
            }
        }
        return all.getLast();
    }
}
