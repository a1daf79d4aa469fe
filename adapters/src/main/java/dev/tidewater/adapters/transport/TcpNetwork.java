package dev.tidewater.adapters.transport;

import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Network;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The {@link Network} of a real node. Its methods may be called from any thread. */
public final class TcpNetwork implements Network, AutoCloseable {
    /** A link that goes unused for one whole period is closed. */
    private static final long IDLE_MINUTES = 5;

    private record Route(Address peer, Lane lane) {}

    private final Sockets sockets;
    private final Executor loop;
    private final Inbox urgent;
    private final Inbox bulk;
    private final Address address;

    /** Only its lane's thread adds, uses or removes a link. */
    private final Map<Route, Link> links = new ConcurrentHashMap<>();

    private final Backlog.Total unsent = new Backlog.Total();
    private volatile @Nullable Listener listener;

    private TcpNetwork(Sockets sockets, InetSocketAddress listen, String advertisedHost, Executor loop)
            throws IOException {
        this.sockets = sockets;
        this.loop = loop;
        this.urgent = new Inbox(loop, this::announce, this::deliver);
        this.bulk = new Inbox(loop, _ -> {}, this::deliver);
        int port = sockets.listen(listen, () -> new FrameReader(this::inbox, sockets::onGreeted, sockets.refusals()));
        this.address = new Address(NetUtil.toSocketAddressString(advertisedHost, port));
        for (Lane lane : Lane.values()) {
            var _ = sockets.thread(lane)
                    .scheduleWithFixedDelay(() -> closeUnusedLinks(lane), IDLE_MINUTES, IDLE_MINUTES, TimeUnit.MINUTES);
        }
    }

    /**
     * Starts listening. Messages are dropped until there is a listener.
     *
     * @param listen where to listen; port 0 picks a free one
     * @param advertisedHost how other nodes reach this one
     * @param tls if present, it is demanded of every connection, in or out
     * @param loop where the listener is called
     */
    public static TcpNetwork bind(
            InetSocketAddress listen, String advertisedHost, Optional<MutualTls> tls, Executor loop)
            throws IOException {
        Sockets sockets = new Sockets(tls);
        try {
            return new TcpNetwork(sockets, listen, advertisedHost, loop);
        } catch (IOException e) {
            sockets.close();
            throw e;
        }
    }

    @Override
    public Address address() {
        return address;
    }

    @Override
    public void listen(Listener listener) {
        this.listener = listener;
    }

    @Override
    public void knock(Address peer, Duration timeout, Consumer<Knock> then) {
        Knocker.knock(peer, timeout, answer -> loop.execute(() -> then.accept(answer)));
    }

    @Override
    public void connect(Address peer) {
        if (!peer.equals(address)) {
            for (Lane lane : Lane.values()) {
                sockets.execute(lane, () -> link(peer, lane).open());
            }
        }
    }

    @Override
    public void send(Address peer, Lane lane, byte[] message) {
        if (message.length > Frames.MAX_MESSAGE_BYTES) {
            throw new IllegalArgumentException("a message to %s has %d bytes, and the limit is %d"
                    .formatted(peer, message.length, Frames.MAX_MESSAGE_BYTES));
        }
        if (peer.equals(address)) {
            inbox(lane).receiveOwn(message);
        } else {
            sockets.execute(lane, () -> link(peer, lane).send(message));
        }
    }

    @Override
    public void close() {
        listener = null;
        sockets.close();
    }

    private Inbox inbox(Lane lane) {
        return switch (lane) {
            case URGENT -> urgent;
            case BULK -> bulk;
        };
    }

    private Link link(Address peer, Lane lane) {
        return links.computeIfAbsent(
                new Route(peer, lane),
                _ -> new Link(sockets, peer, lane, new Backlog(unsent), () -> loop.execute(() -> reportGone(peer))));
    }

    private void closeUnusedLinks(Lane lane) {
        links.entrySet()
                .removeIf(
                        link -> link.getKey().lane() == lane && link.getValue().closeIfUnused());
    }

    private void announce(byte[] message) {
        Listener current = listener;
        if (current != null) {
            current.onArrival(message);
        }
    }

    private void deliver(byte[] message) {
        Listener current = listener;
        if (current != null) {
            current.onMessage(message);
        }
    }

    private void reportGone(Address peer) {
        Listener current = listener;
        if (current != null) {
            current.onDisconnect(peer);
        }
    }
}
