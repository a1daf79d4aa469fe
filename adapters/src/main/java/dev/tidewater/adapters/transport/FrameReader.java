package dev.tidewater.adapters.transport;

import dev.tidewater.engine.port.Network;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The accepting end of a connection. It trusts nothing that it reads. */
final class FrameReader extends ByteToMessageDecoder {
    private static final Logger LOG = LoggerFactory.getLogger(FrameReader.class);

    /**
     * A longer message's array grows as its bytes arrive, so a length alone cannot claim much memory. A piece of a fast move is a
     * little over 768 KiB, and must fit.
     */
    private static final int FIRST_ALLOCATION_BYTES = 800 << 10;

    private final Function<Network.Lane, Inbox> inboxes;
    private final BiConsumer<Channel, Network.Lane> onGreeted;
    private final Refusals refusals;
    private @Nullable Inbox inbox;
    private byte @Nullable [] message;
    private int length;
    private int filled;

    FrameReader(Function<Network.Lane, Inbox> inboxes, BiConsumer<Channel, Network.Lane> onGreeted, Refusals refusals) {
        this.onGreeted = onGreeted;
        this.refusals = refusals;
        this.inboxes = inboxes;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
        try {
            if (inbox != null) {
                readMessage(context, in, inbox);
            } else if (in.readableBytes() >= Frames.GREETING_BYTES) {
                Network.Lane lane = Frames.readGreeting(in);
                inbox = inboxes.apply(lane);
                // Under TLS, no byte comes this far until the peer has proved its membership.
                Optional.ofNullable(context.pipeline().get(UnauthenticatedLimit.Account.class))
                        .ifPresent(context.pipeline()::remove);
                onGreeted.accept(context.channel(), lane);
            }
        } catch (ProtocolException e) {
            refusals.note(context.channel().remoteAddress(), String.valueOf(e.getMessage()));
            in.skipBytes(in.readableBytes());
            var _ = context.close();
        }
    }

    /** The base class would ask for more input after any read that it saw no output from, even while paused. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        discardSomeReadBytes();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        closeAfter(cause, context, refusals);
    }

    static void closeAfter(Throwable cause, ChannelHandlerContext context, Refusals refusals) {
        if (Refusals.isOfTls(cause)) {
            refusals.noteTls(context.channel().remoteAddress(), cause);
        } else if (cause instanceof IOException) {
            LOG.debug("Lost the connection from {}: {}", context.channel().remoteAddress(), cause.toString());
        } else {
            LOG.error("Could not read from {}", context.channel().remoteAddress(), cause);
        }
        var _ = context.close();
    }

    private void readMessage(ChannelHandlerContext context, ByteBuf in, Inbox inbox) throws ProtocolException {
        if (message == null) {
            if (in.readableBytes() < Integer.BYTES) {
                return;
            }
            length = Frames.readLength(in);
            filled = 0;
            message = new byte[Math.min(length, FIRST_ALLOCATION_BYTES)];
        }
        int arrived = Math.min(in.readableBytes(), length - filled);
        if (filled + arrived > message.length) {
            message = Arrays.copyOf(message, (int) Math.min(length, 4L * (filled + arrived)));
        }
        in.readBytes(message, filled, arrived);
        filled += arrived;
        if (filled == length) {
            inbox.receive(message, context.channel());
            message = null;
        }
    }
}
