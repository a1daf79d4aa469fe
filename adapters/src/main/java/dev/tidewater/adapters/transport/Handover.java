package dev.tidewater.adapters.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Moves an accepted connection from the thread of handshakes to the I/O thread, once its peer has proved its membership.
 * So nothing that a stranger does takes time from heartbeats. What the peer sends meanwhile is held, and passed on in order.
 */
final class Handover extends ChannelInboundHandlerAdapter {
    private final EventLoopGroup io;
    private final Refusals refusals;
    private final Consumer<Channel> onArrival;
    private final Queue<Object> held = new ArrayDeque<>();

    /** @param onArrival adds the handlers that read the connection, on the I/O thread */
    Handover(EventLoopGroup io, Refusals refusals, Consumer<Channel> onArrival) {
        this.io = io;
        this.refusals = refusals;
        this.onArrival = onArrival;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
            Channel channel = context.channel();
            Optional.ofNullable(context.pipeline().get(UnauthenticatedLimit.Account.class))
                    .ifPresent(context.pipeline()::remove);
            move(channel, io);
        }
    }

    static void move(Channel channel, EventLoopGroup thread) {
        var _ = channel.deregister().addListener(_ -> {
            if (channel.isOpen()) {
                var _ = thread.register(channel);
            }
        });
    }

    @Override
    public void channelRegistered(ChannelHandlerContext context) {
        if (io.next().inEventLoop()) {
            onArrival.accept(context.channel());
            while (!held.isEmpty() && context.channel().isOpen()) {
                context.fireChannelRead(held.remove());
            }
            context.pipeline().remove(this);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        held.add(bytes);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        FrameReader.closeAfter(cause, context, refusals);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        held.forEach(ReferenceCountUtil::release);
        held.clear();
    }
}
