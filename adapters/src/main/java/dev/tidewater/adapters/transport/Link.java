package dev.tidewater.adapters.transport;

import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Network;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import io.netty.util.ReferenceCountUtil;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The dialling end of one lane to one peer. It goes from <em>down</em> to <em>dialling</em> when it is needed, from there
 * to <em>up</em>, and from either back to down, which drops whatever it had yet to send.
 */
final class Link {
    private static final Logger LOG = LoggerFactory.getLogger(Link.class);
    private static final long REDIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Sockets sockets;
    private final Address peer;
    private final Network.Lane lane;
    private final Backlog backlog;
    private final Runnable onPeerGone;
    private @Nullable Connection connection;
    private long nextDialNanos = System.nanoTime();
    private boolean used;
    private boolean dropping;

    Link(Sockets sockets, Address peer, Network.Lane lane, Backlog backlog, Runnable onPeerGone) {
        this.sockets = sockets;
        this.peer = peer;
        this.lane = lane;
        this.backlog = backlog;
        this.onPeerGone = onPeerGone;
    }

    void send(byte[] message) {
        if (!backlog.offer(message) && !dropping) {
            dropping = true;
            LOG.warn("Dropping {} messages to {} until it catches up", lane, peer);
        }
        connect().writeBacklog();
    }

    void open() {
        connect();
    }

    /** Closes the link, and returns true, if nobody has used it since the last call. */
    boolean closeIfUnused() {
        if (used) {
            used = false;
            return false;
        }
        if (connection != null) {
            connection.end("it was idle", false);
        }
        return true;
    }

    private Connection connect() {
        used = true;
        if (connection == null) {
            connection = new Connection();
            long waitNanos = Math.max(0, nextDialNanos - System.nanoTime());
            var _ = sockets.thread(lane).schedule(connection::dial, waitNanos, TimeUnit.NANOSECONDS);
        }
        return connection;
    }

    /** One attempt to be up. Once it has ended, its late events no longer touch the link. */
    private final class Connection extends ChannelInboundHandlerAdapter {
        private @Nullable Channel channel;
        private boolean flushPending;
        private boolean ended;

        void dial() {
            nextDialNanos = System.nanoTime() + REDIAL_NANOS;
            sockets.dial(peer, lane, this, this::fail);
        }

        void writeBacklog() {
            // Waiting for the sends that are already on their way to this thread lets them share a system call.
            if (channel != null && !flushPending) {
                flushPending = true;
                Channel up = channel;
                sockets.thread(lane).execute(() -> flush(up));
            }
        }

        private void flush(Channel up) {
            flushPending = false;
            while (!ended && up.isWritable() && !backlog.isEmpty()) {
                byte[] message = backlog.take();
                var _ = up.write(up.alloc().ioBuffer(Integer.BYTES).writeInt(message.length));
                var _ = up.write(Unpooled.wrappedBuffer(message))
                        .addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
            }
            dropping &= !backlog.isEmpty();
            up.flush();
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            channel = context.channel();
            var _ = context.write(Frames.greeting(lane));
            writeBacklog();
        }

        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            if (context.channel().isWritable()) {
                writeBacklog();
            }
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            ReferenceCountUtil.release(bytes);
            end("it answered, which no Tidewater node does", false);
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            end("it closed the connection", true);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            fail(cause);
        }

        /** TLS closes the channel after either of these, and that must not pass for the peer's doing unless it was. */
        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof SslHandshakeCompletionEvent handshake && !handshake.isSuccess()) {
                fail(handshake.cause());
            } else if (event instanceof SslCloseCompletionEvent farewell && farewell.isSuccess()) {
                end("it closed the connection", true);
            }
        }

        private void fail(Throwable cause) {
            if (!ended && Refusals.isOfTls(cause) && !(cause instanceof SslHandshakeTimeoutException)) {
                sockets.refusals().noteTls(peer, cause);
            }
            end(cause.toString(), Sockets.isFromPeer(cause));
        }

        void end(String reason, boolean byPeer) {
            if (ended) {
                return;
            }
            LOG.debug("The {} link to {} is down: {}", lane, peer, reason);
            ended = true;
            connection = null;
            backlog.clear();
            if (channel != null) {
                var _ = channel.close();
            }
            if (byPeer) {
                onPeerGone.run();
            }
        }
    }
}
