package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Result;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.jspecify.annotations.Nullable;

/**
 * One socket to one broker, dialled when needed. It carries one request at a time and never sends one twice.
 *
 * <p>Only silence times out. A handshake of many round trips, a large answer and a long queue may take as long as they
 * take while the socket is active, and the time for which the broker has throttled the lane does not count.
 */
final class Connection {
    private static final long DIAL_CHECK_MILLIS = 10;

    /** NetworkClient times whole requests, not silence, so the deadlines that count are ours. */
    static final int BACKSTOP_MILLIS = 3_600_000;

    /** A request and who waits for its answer. */
    record Call(
            AbstractRequest.Builder<?> request,
            long madeMillis,
            long minTimeoutMillis,
            BooleanSupplier expired,
            Consumer<Result<AbstractResponse>> then) {}

    private final NetworkClient client;
    private final Selector selector;
    private final Pace pace;
    private final Timers timers;
    private final Endpoint broker;
    private final Node node;
    private final Deque<Call> queue = new ArrayDeque<>();
    private final Visits visits;
    private @Nullable KafkaChannel usedOn;
    private @Nullable KafkaChannel opened;
    private long openedNanos;
    private @Nullable Call inFlight;
    private boolean dialling;
    private boolean connected;
    private long activeMillis;
    private long sentMillis;

    /** NetworkClient keeps one socket for each node id, so every connection poses as a node of its own. */
    Connection(
            NetworkClient client, Selector selector, Pace pace, Timers timers, Visits visits, Endpoint broker, int id) {
        this.visits = visits;
        this.selector = selector;
        this.pace = pace;
        this.client = client;
        this.timers = timers;
        this.broker = broker;
        this.node = new Node(id, broker.host(), broker.port());
    }

    Endpoint broker() {
        return broker;
    }

    boolean isIdle() {
        return inFlight == null && queue.isEmpty();
    }

    /** How long its oldest call has gone unanswered. */
    long waitedMillis() {
        Call oldest = inFlight != null ? inFlight : queue.peek();
        return oldest == null ? 0 : timers.nowMillis() - oldest.madeMillis();
    }

    /** Says that the present socket leads to a broker that has been up from now on. Only {@link PublishSockets} keeps track of that. */
    void markOpen() {
        opened = selector.channel(node.idString());
        openedNanos = System.nanoTime();
    }

    @SuppressWarnings("ReferenceEquality")
    boolean isOpen() {
        return opened != null && opened == selector.channel(node.idString());
    }

    boolean isOpenSince(long nanos) {
        return isOpen() && nanos - openedNanos > 0;
    }

    boolean isUp() {
        return client.isReady(node, SteadyTime.INSTANCE.milliseconds());
    }

    long quietMillis() {
        return timers.nowMillis() - activeMillis;
    }

    void warm() {
        client.ready(node, SteadyTime.INSTANCE.milliseconds());
    }

    void add(Call call) {
        if (isIdle()) {
            activeMillis = timers.nowMillis();
        }
        queue.add(call);
    }

    /** Dials, sends or gives up, whichever is due. */
    void advance() {
        Call oldest = inFlight != null ? inFlight : queue.peek();
        if (oldest == null) {
            return;
        }
        long now = timers.nowMillis();
        if (inFlight == null && now < pace.throttledUntilMillis()) {
            activeMillis = pace.throttledUntilMillis();
            timers.wakeBy(activeMillis);
            return;
        }
        KafkaChannel channel = selector.channel(node.idString());
        if (channel != null) {
            connected = channel.isConnected();
            // The selector charges a channel for its time whenever the socket has had anything to do.
            if (channel.getAndResetNetworkThreadTimeNanos() > 0) {
                activeMillis = now;
            }
        }
        long timeoutMillis = connected ? pace.timeoutMillis(oldest.minTimeoutMillis()) : pace.connectTimeoutMillis();
        if (now - activeMillis >= timeoutMillis) {
            giveUp(now - activeMillis);
            return;
        }
        timers.wakeBy(activeMillis + timeoutMillis);
        if (inFlight == null) {
            dialAndSend();
        }
    }

    private void giveUp(long silentMillis) {
        if (!connected) {
            // Unlike closing, this keeps the client's place among the addresses of the broker's name.
            client.disconnect(node.idString());
            failAll(Answers.unavailable(describe("did not accept a connection within " + silentMillis + " ms")));
            return;
        }
        pace.waited(silentMillis);
        abandon("did not answer " + (inFlight == null ? "the handshake or the login " : "") + "within " + silentMillis
                + " ms");
    }

    private void dialAndSend() {
        if (dialling && client.connectionFailed(node)) {
            AuthenticationException denial = client.authenticationException(node);
            failAll(
                    denial == null
                            ? Answers.unavailable(describe(
                                    connected
                                            ? "closed the connection during the handshake; check security.protocol"
                                            : "cannot be reached"))
                            : Result.failed(
                                    Result.Fault.DENIED,
                                    describe("rejected this client's credentials: " + denial.getMessage())));
            return;
        }
        long now = SteadyTime.INSTANCE.milliseconds();
        dialling |= client.connectionDelay(node, now) == 0;
        if (client.ready(node, now)) {
            dialling = false;
            Call call = queue.remove();
            if (call.expired().getAsBoolean()) {
                call.then().accept(Answers.unavailable(describe("was not ready for a request in time")));
                timers.wakeBy(0);
                return;
            }
            inFlight = call;
            if (call.request().apiKey() == ApiKeys.FETCH
                    || call.request().apiKey() == ApiKeys.LIST_OFFSETS
                    || call.request().apiKey() == ApiKeys.PRODUCE) {
                noteSocket();
            }
            activeMillis = timers.nowMillis();
            sentMillis = activeMillis;
            client.send(
                    client.newClientRequest(node.idString(), call.request(), now, true, BACKSTOP_MILLIS, null), now);
        } else {
            timers.wakeBy(timers.nowMillis() + DIAL_CHECK_MILLIS);
        }
    }

    /** Channels that have the same id are equal, so only their identity tells them apart. */
    @SuppressWarnings("ReferenceEquality")
    private void noteSocket() {
        KafkaChannel channel = selector.channel(node.idString());
        if (channel != usedOn) {
            usedOn = channel;
            visits.onNewSocket(broker, node.idString());
        }
    }

    void complete(ClientResponse response) {
        Call call = inFlight;
        if (call == null) {
            return;
        }
        activeMillis = timers.nowMillis();
        if (response.hasResponse() && call.request().apiKey() == ApiKeys.API_VERSIONS) {
            // It only times the socket or keeps it alive, and says nothing of how the lane's own requests fare.
            inFlight = null;
            call.then().accept(Result.ok(response.responseBody()));
        } else if (response.hasResponse()) {
            pace.waited(activeMillis - sentMillis);
            int throttleMillis = response.responseBody().throttleTimeMs();
            // Metadata counts towards no quota of bytes, so an answer with no pause does not show that one has been
            // lifted.
            boolean showsPace = throttleMillis > 0 || call.request().apiKey() != ApiKeys.METADATA;
            if (showsPace && pace.onAnswer(activeMillis, throttleMillis) < throttleMillis) {
                // The broker reads nothing more from this socket until its whole pause is over.
                client.close(node.idString());
                connected = false;
            }
            inFlight = null;
            call.then().accept(Result.ok(response.responseBody()));
        } else if (response.versionMismatch() != null) {
            inFlight = null;
            call.then()
                    .accept(Answers.refused(
                            describe("is too old: " + response.versionMismatch().getMessage())));
        } else {
            failAll(Answers.unavailable(describe("closed the connection")));
        }
    }

    /** Closes the socket, so that a late answer cannot be taken for another call's. */
    void abandon(String reason) {
        client.close(node.idString());
        failAll(Answers.unavailable(describe(reason)));
    }

    private void failAll(Result<AbstractResponse> failure) {
        List<Call> calls = new ArrayList<>(queue);
        if (inFlight != null) {
            calls.addFirst(inFlight);
        }
        queue.clear();
        inFlight = null;
        dialling = false;
        connected = false;
        calls.forEach(call -> call.then().accept(failure));
        // Whoever heard of the failure may have more to send.
        timers.wakeBy(0);
    }

    private String describe(String what) {
        return "the Kafka broker at " + broker + " " + what;
    }
}
