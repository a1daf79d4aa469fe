package dev.tidewater.node.http;

import dev.tidewater.adapters.transport.UnauthenticatedLimit;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;

/** The API's port. It has one I/O thread of its own, so a flood of handshakes takes one core, and not the peers' thread. */
final class HttpListener implements AutoCloseable {
    /** For the handshake, the headers and the body together, and for the answer too if no token is shown. */
    private static final Duration REQUEST_DEADLINE = Duration.ofSeconds(10);

    private static final int HEAP_SHARES = 16;
    private static final int ANSWER_HEAP_SHARES = 8;
    private static final int IDLE_SECONDS = 30;

    /** Callers with no token can take only half of them. */
    private static final int MAX_CONNECTIONS = 2 * UnauthenticatedLimit.MAX_CONNECTIONS;

    private final EventLoopGroup io = new MultiThreadIoEventLoopGroup(
            1, Thread.ofPlatform().name("http").daemon().factory(), NioIoHandler.newFactory());
    private final UnauthenticatedLimit limit =
            new UnauthenticatedLimit(Runtime.getRuntime().maxMemory() / HEAP_SHARES, REQUEST_DEADLINE);
    private final AnswerRoom room = new AnswerRoom(Runtime.getRuntime().maxMemory() / ANSWER_HEAP_SHARES);
    private final Optional<SSLContext> tls;
    private final Function<Request, HttpConnection.Reply> replies;
    private final ToIntFunction<Request> maxBodyBytes;
    private int connections;

    /**
     * Both functions are called on the I/O thread.
     *
     * @param maxBodyBytes is given a request whose body has yet to be read
     */
    HttpListener(
            Optional<SSLContext> tls,
            Function<Request, HttpConnection.Reply> replies,
            ToIntFunction<Request> maxBodyBytes) {
        this.maxBodyBytes = maxBodyBytes;
        this.tls = tls;
        this.replies = replies;
    }

    /** Blocks until bound, and returns the port. */
    int bind(InetSocketAddress address) throws IOException {
        ChannelFuture bound = new ServerBootstrap()
                .group(io)
                .channel(NioServerSocketChannel.class)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        accept(channel);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            close();
            throw new IOException(bound.cause().getMessage(), bound.cause());
        }
        return ((InetSocketAddress) bound.channel().localAddress()).getPort();
    }

    @Override
    public void close() {
        var _ = io.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private void accept(Channel channel) {
        if (connections == MAX_CONNECTIONS) {
            var _ = channel.close();
            return;
        }
        connections++;
        var _ = channel.closeFuture().addListener(_ -> connections--);
        UnauthenticatedLimit.Account account = limit.newAccount();
        channel.pipeline().addLast(account);
        tls.ifPresent(context -> channel.pipeline().addLast(accepting(context)));
        channel.pipeline()
                .addLast(
                        new IdleStateHandler(0, 0, IDLE_SECONDS),
                        new RequestDecoder(),
                        new HttpResponseEncoder(),
                        new HttpConnection(channel, account, room, replies, maxBodyBytes));
    }

    private static SslHandler accepting(SSLContext context) {
        SSLEngine engine = context.createSSLEngine();
        engine.setUseClientMode(false);
        SslHandler handler = new SslHandler(engine);
        // The request's deadline covers it.
        handler.setHandshakeTimeoutMillis(0);
        return handler;
    }
}
