package dev.tidewater.adapters.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the memory and the time that connections to one port can take before they have authenticated.
 *
 * <p>At the limit, it closes the oldest connection of the host that has the most. Turning new ones away instead would
 * let anybody lock the port by keeping it full, whereas a real caller needs only a moment. Used on one I/O thread.
 */
public final class UnauthenticatedLimit {
    private static final Logger LOG = LoggerFactory.getLogger(UnauthenticatedLimit.class);

    /** A socket, its pipeline and the state of a TLS handshake. */
    private static final int CONNECTION_BYTES = 64 << 10;

    /** What is received may lie in a buffer that has just doubled, and in a parser's copy. */
    private static final int COPIES_OF_INPUT = 3;

    /** However large the heap, since each connection also takes a file descriptor. */
    public static final int MAX_CONNECTIONS = 4096;

    private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** More than a handshake and the longest request, so that no one connection can push out many. */
    private static final int MAX_INPUT_BYTES = 256 << 10;

    /** Among hosts with as many connections, the oldest loses, or a flood from many addresses could pick on a newcomer. */
    private static final Comparator<SequencedSet<Account>> FIRST_TO_LOSE =
            Comparator.<SequencedSet<Account>>comparingInt(accounts -> -accounts.size())
                    .thenComparingLong(accounts -> accounts.getFirst().serial);

    private final long maxBytes;
    private final Duration deadline;

    /** Each host's connections, oldest first. */
    private final Map<String, SequencedSet<Account>> hosts = new HashMap<>();

    private long serials;
    private long bytes;
    private long nextWarningNanos = System.nanoTime();

    public UnauthenticatedLimit(long maxBytes, Duration deadline) {
        this.maxBytes = Math.min(maxBytes, (long) MAX_CONNECTIONS * CONNECTION_BYTES);
        this.deadline = deadline;
    }

    /** It must come first in the pipeline of an accepted connection. */
    public Account newAccount() {
        return new Account();
    }

    private void closeUntilWithinLimit() {
        while (bytes > maxBytes) {
            Account oldest = Collections.min(hosts.values(), FIRST_TO_LOSE).getFirst();
            if (System.nanoTime() - nextWarningNanos >= 0) {
                nextWarningNanos = System.nanoTime() + QUIET_NANOS;
                LOG.warn(
                        "Too many connections have not authenticated, so the oldest from {} are being closed",
                        oldest.hostName);
            }
            oldest.close();
        }
    }

    /** What one connection holds. It is charged from when it is accepted, and again if it sends more once cleared. */
    public final class Account extends ChannelInboundHandlerAdapter {
        private @Nullable ChannelHandlerContext context;
        private @Nullable Future<?> expiry;
        private String hostName = "";
        private long serial;
        private long charged;
        private long inputBytes;

        private Account() {}

        /** Lifts the deadline and the charge, as the connection has authenticated. */
        public void clear() {
            SequencedSet<Account> ofHost = hosts.get(hostName);
            if (ofHost != null && ofHost.remove(this) && ofHost.isEmpty()) {
                hosts.remove(hostName);
            }
            bytes -= charged;
            charged = 0;
            inputBytes = 0;
            if (expiry != null) {
                expiry.cancel(false);
                expiry = null;
            }
        }

        /** This may close any connection that has not authenticated, this one included. */
        public void charge(long moreBytes) {
            if (context == null || !context.channel().isOpen()) {
                return;
            }
            long cost = moreBytes;
            if (hosts.computeIfAbsent(hostName, _ -> new LinkedHashSet<>()).add(this)) {
                serial = serials++;
                cost += CONNECTION_BYTES;
                expiry = context.executor().schedule(this::close, deadline.toNanos(), TimeUnit.NANOSECONDS);
            }
            charged += cost;
            bytes += cost;
            closeUntilWithinLimit();
        }

        @Override
        public void handlerAdded(ChannelHandlerContext added) {
            context = added;
            if (added.channel().remoteAddress() instanceof InetSocketAddress remote) {
                hostName = remote.getHostString();
            }
            charge(0);
        }

        @Override
        public void channelRead(ChannelHandlerContext from, Object message) {
            ByteBuf input = (ByteBuf) message;
            inputBytes += input.readableBytes();
            if (inputBytes > MAX_INPUT_BYTES) {
                close();
            }
            charge((long) COPIES_OF_INPUT * input.readableBytes());
            if (from.channel().isOpen()) {
                from.fireChannelRead(input);
            } else {
                input.release();
            }
        }

        /** Netty removes the handlers of a connection that has closed. */
        @Override
        public void handlerRemoved(ChannelHandlerContext removed) {
            clear();
            context = null;
        }

        /** From the head of the pipeline, so that TLS does not first wait to say goodbye. */
        private void close() {
            clear();
            if (context != null) {
                var _ = context.close();
            }
        }
    }
}
