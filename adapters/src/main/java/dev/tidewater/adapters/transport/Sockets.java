package dev.tidewater.adapters.transport;

import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Network;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.Errors;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Owns the I/O threads, and opens and tunes sockets. Every connection, in or out, is set up by {@link #pipeline}. Each lane has a
 * thread, so that no urgent message waits while a large one is copied or encrypted.
 */
final class Sockets implements AutoCloseable {
    /** Enough to keep a connection busy between wake-ups. More would hide a slow peer from the sender's pacing. */
    static final int UNSENT_BYTES = 128 << 10;

    private static final Logger LOG = LoggerFactory.getLogger(Sockets.class);
    private static final boolean EPOLL = Epoll.isAvailable();
    private static final int DIAL_TIMEOUT_MILLIS = 2_000;

    /** Left to itself, TCP would back off for minutes, long after the network had healed. */
    private static final int SILENCE_MILLIS = 4_000;

    /** Often enough that a network which forgets idle paths after half a minute keeps this one. */
    private static final int KEEPALIVE_IDLE_SECONDS = 15;

    /** For an accepted connection's handshake, and again for its greeting. */
    private static final Duration GREETING_DEADLINE = Duration.ofSeconds(30);

    /** With a controller's usual heap, that leaves room for the handshakes of 1,000 workers at once. */
    private static final int HEAP_SHARES = 8;

    private final EventLoopGroup io = newThread("network");
    private final EventLoopGroup bulk = newThread("network-bulk");

    /** Without TLS it is the I/O thread. */
    private final EventLoopGroup acceptor;

    private final Optional<MutualTls> tls;
    private final Refusals refusals = new Refusals();

    Sockets(Optional<MutualTls> tls) {
        this.tls = tls;
        acceptor = tls.isPresent() ? newThread("handshakes") : io;
        if (!EPOLL) {
            LOG.warn(
                    "Without epoll, a connection to a silent peer can take minutes to be replaced: {}",
                    String.valueOf(Epoll.unavailabilityCause()));
        }
    }

    EventLoopGroup thread(Network.Lane lane) {
        return lane == Network.Lane.BULK ? bulk : io;
    }

    /** An accepted connection starts on the urgent lane's thread, since only its greeting names its lane. */
    void onGreeted(Channel channel, Network.Lane lane) {
        if (lane == Network.Lane.BULK) {
            Handover.move(channel, bulk);
        }
    }

    Refusals refusals() {
        return refusals;
    }

    /** Blocks until bound, and returns the port. */
    int listen(InetSocketAddress address, Supplier<ChannelHandler> handlers) throws IOException {
        UnauthenticatedLimit limit = newLimit();
        // Members that have yet to greet. Each limit belongs to one thread.
        UnauthenticatedLimit ofMembers = newLimit();
        Consumer<Channel> read =
                channel -> channel.pipeline().addFirst(ofMembers.newAccount()).addLast(handlers.get());
        ChannelHandler rest =
                pipeline(MutualTls::accepting, tls.isPresent() ? () -> new Handover(io, refusals, read) : handlers);
        ChannelFuture bound = new ServerBootstrap()
                .group(acceptor)
                .channel(EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline().addLast(limit.newAccount(), rest);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException(
                    "cannot listen on %s:%d (%s); choose another address, or stop what is using it"
                            .formatted(
                                    address.getHostString(),
                                    address.getPort(),
                                    bound.cause().getMessage()),
                    bound.cause());
        }
        return ((InetSocketAddress) bound.channel().localAddress()).getPort();
    }

    /** Either the handler's channel becomes active or {@code onFailure} is called, on the lane's thread. */
    void dial(Address peer, Network.Lane lane, ChannelHandler handler, Consumer<Throwable> onFailure) {
        Bootstrap bootstrap = new Bootstrap()
                .group(thread(lane))
                .channel(EPOLL ? EpollSocketChannel.class : NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, DIAL_TIMEOUT_MILLIS)
                .handler(pipeline(MutualTls::dialling, () -> handler));
        if (EPOLL && lane == Network.Lane.BULK) {
            bootstrap.option(EpollChannelOption.TCP_NOTSENT_LOWAT, (long) UNSENT_BYTES);
        }
        // Looking up a name blocks, and must not hold up the other connections.
        Executor resolver = isNumeric(peer)
                ? Runnable::run
                : Thread.ofPlatform().name("lookup").daemon()::start;
        resolver.execute(() -> {
            try {
                var _ = bootstrap.connect(resolve(peer)).addListener(dialled -> {
                    if (!dialled.isSuccess()) {
                        execute(lane, () -> onFailure.accept(dialled.cause()));
                    }
                });
            } catch (UnknownHostException e) {
                execute(lane, () -> onFailure.accept(e));
            }
        });
    }

    /** Runs an action on a lane's thread, or not at all once that is closed. */
    void execute(Network.Lane lane, Runnable action) {
        try {
            thread(lane).execute(action);
        } catch (RejectedExecutionException _) {
            // Messages may be lost, and those sent while closing are.
        }
    }

    /** Whether the peer's host refused or reset the connection. Silence says nothing about the peer. */
    static boolean isFromPeer(Throwable cause) {
        return switch (cause) {
            case ConnectTimeoutException _ -> false;
            case Errors.NativeIoException e ->
                e.expectedErr() == Errors.ERRNO_ECONNRESET_NEGATIVE || e.expectedErr() == Errors.ERRNO_EPIPE_NEGATIVE;
            // Refusals and unreachable networks share exception types, so only the text tells them apart.
            case SocketException e -> String.valueOf(e.getMessage()).matches(".*(refused|reset).*");
            default -> cause instanceof ClosedChannelException;
        };
    }

    @Override
    public void close() {
        // In this order, so that no connection is handed to a thread that has ended.
        var _ = acceptor.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
        var _ = io.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
        var _ = bulk.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private static EventLoopGroup newThread(String name) {
        return new MultiThreadIoEventLoopGroup(
                1,
                Thread.ofPlatform().name(name).daemon().factory(),
                EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    }

    private static UnauthenticatedLimit newLimit() {
        return new UnauthenticatedLimit(Runtime.getRuntime().maxMemory() / HEAP_SHARES, GREETING_DEADLINE);
    }

    private ChannelHandler pipeline(
            BiFunction<MutualTls, ByteBufAllocator, SslHandler> end, Supplier<ChannelHandler> handlers) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                tune(channel.config());
                tls.ifPresent(secured -> secured.secure(channel, end));
                channel.pipeline().addLast(handlers.get());
            }
        };
    }

    private static void tune(ChannelConfig config) {
        config.setOption(ChannelOption.TCP_NODELAY, true);
        config.setOption(ChannelOption.SO_KEEPALIVE, true);
        config.setWriteBufferWaterMark(new WriteBufferWaterMark(UNSENT_BYTES / 2, UNSENT_BYTES));
        if (EPOLL) {
            config.setOption(EpollChannelOption.TCP_USER_TIMEOUT, SILENCE_MILLIS);
            config.setOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS);
            // With a user timeout, Linux gives up when the second probe falls due, so this is all the time that the
            // first has.
            config.setOption(EpollChannelOption.TCP_KEEPINTVL, SILENCE_MILLIS / 1000);
        }
    }

    private static boolean isNumeric(Address peer) {
        return NetUtil.createByteArrayFromIpAddressString(host(peer)) != null;
    }

    private static String host(Address peer) {
        return peer.text().substring(0, Math.max(0, peer.text().lastIndexOf(':')));
    }

    static InetSocketAddress resolve(Address peer) throws UnknownHostException {
        try {
            int port = Integer.parseInt(peer.text().substring(peer.text().lastIndexOf(':') + 1));
            return new InetSocketAddress(InetAddress.getByName(host(peer)), port);
        } catch (IllegalArgumentException e) {
            throw new UnknownHostException("'" + peer + "' is not of the form host:port");
        }
    }
}
