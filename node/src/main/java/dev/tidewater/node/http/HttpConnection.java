package dev.tidewater.node.http;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import com.sun.net.httpserver.Headers;
import dev.tidewater.adapters.transport.UnauthenticatedLimit;
import dev.tidewater.engine.port.JobFailure;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one connection's requests, one at a time, and writes their answers. A request counts against the
 * {@link UnauthenticatedLimit} from its first byte until it has shown a good token. One that shows none is the
 * connection's last, and counts until its answer has been sent. Its fields belong to the I/O thread.
 */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
    /** @param answer may block only if the request is authenticated, and then has a thread of its own */
    record Reply(boolean isAuthenticated, Supplier<Response> answer) {}

    static final int MAX_BODY_BYTES = 4096;

    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
    private static final int CHUNK_BYTES = 32 << 10;

    /** A body lies in a buffer that may have just doubled, in its request, and in what is parsed from it. */
    private static final int COPIES_OF_BODY = 6;

    /**
     * A job's handlers can hold every carrier of the virtual threads, and metrics and reads must still be answered then. Requests
     * beyond these few threads do get virtual ones.
     */
    private static final Executor THREADS = new ThreadPoolExecutor(
            0,
            32,
            1,
            TimeUnit.MINUTES,
            new SynchronousQueue<>(),
            Thread.ofPlatform().name("request-", 0).daemon().factory(),
            (request, _) -> Thread.startVirtualThread(request));

    private final Channel channel;
    private final UnauthenticatedLimit.Account account;
    private final AnswerRoom room;
    private final Function<Request, Reply> replies;
    private final ToIntFunction<Request> maxBodyBytes;
    private final ByteArrayOutputStream body = new ByteArrayOutputStream();
    private @Nullable HttpRequest head;
    private int bodyLimit = MAX_BODY_BYTES;
    private boolean answering;
    private boolean sending;
    private boolean keepAlive;

    HttpConnection(
            Channel channel,
            UnauthenticatedLimit.Account account,
            AnswerRoom room,
            Function<Request, Reply> replies,
            ToIntFunction<Request> maxBodyBytes) {
        this.maxBodyBytes = maxBodyBytes;
        this.room = room;
        this.channel = channel;
        this.account = account;
        this.replies = replies;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
        if (answering || !channel.isOpen()) {
            // Requests that are sent ahead would have to be queued. HTTP has the caller repeat those that get no
            // answer.
            keepAlive = false;
            channel.config().setAutoRead(false);
            return;
        }
        if (part.decoderResult().isFailure()) {
            refuse("this is not an HTTP request, or its line or headers are too long");
            return;
        }
        if (part instanceof HttpRequest request) {
            head = request;
            body.reset();
            if (!makeRoomForBodyOf(request)) {
                refuse(Response.error(HTTP_UNAVAILABLE, AnswerRoom.FULL));
                return;
            }
            if (HttpUtil.is100ContinueExpected(request)) {
                var _ = channel.writeAndFlush(
                        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
            }
        }
        if (part instanceof HttpContent content) {
            // One byte more than is allowed shows that there were too many.
            int kept = Math.min(content.content().readableBytes(), bodyLimit + 1 - body.size());
            body.writeBytes(ByteBufUtil.getBytes(content.content().readSlice(kept)));
            if (hasLargeBody()) {
                account.clear();
            }
        }
        if (part instanceof LastHttpContent && head != null) {
            answer(head);
            head = null;
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        // A caller that does not take its answer would keep its room for ever.
        if (event instanceof IdleStateEvent idle && (!answering || (sending && !idle.isFirst()))) {
            var _ = context.close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // The message could quote a token that was sent in the clear.
        LOG.debug("Lost the connection from {}: {}", channel.remoteAddress(), cause.getClass());
        var _ = context.close();
    }

    /** A large body keeps its room until the connection closes, so its request is the last. Returns false if there is none. */
    private boolean makeRoomForBodyOf(HttpRequest wire) {
        long bytes = HttpUtil.getContentLength(wire, 0L);
        try {
            if (bytes <= MAX_BODY_BYTES || bytes > maxBodyBytes.applyAsInt(requestOf(wire))) {
                return true;
            }
        } catch (IllegalArgumentException _) {
            // It is refused once it has been read.
            return true;
        }
        AnswerRoom.Claim claim = room.newClaim();
        var _ = channel.closeFuture().addListener(_ -> claim.release());
        bodyLimit = (int) bytes;
        return claim.take(COPIES_OF_BODY * bytes);
    }

    private boolean hasLargeBody() {
        return bodyLimit > MAX_BODY_BYTES;
    }

    private void answer(HttpRequest wire) {
        Request request;
        try {
            request = requestOf(wire);
        } catch (IllegalArgumentException e) {
            refuse("the request's path or one of its headers is malformed");
            return;
        }
        Reply reply = replies.apply(request);
        answering = true;
        keepAlive = reply.isAuthenticated()
                && !hasLargeBody()
                && HttpUtil.isKeepAlive(wire)
                && wire.protocolVersion().equals(HttpVersion.HTTP_1_1);
        boolean withBody = !wire.method().equals(HttpMethod.HEAD);
        if (reply.isAuthenticated()) {
            account.clear();
            THREADS.execute(() -> {
                Response response = reply.answer().get();
                if (withBody && response.stream().isPresent()) {
                    stream(request, response);
                } else {
                    request.room().keepAtMost(response.body().length);
                    sendFromOtherThread(response, withBody, request.room());
                }
            });
        } else {
            Response response = reply.answer().get();
            account.charge(response.body().length);
            var _ = send(response, withBody);
        }
    }

    private Request requestOf(HttpRequest wire) {
        URI uri = URI.create(wire.uri());
        if (uri.getRawPath() == null || !uri.getRawPath().startsWith("/")) {
            throw new IllegalArgumentException("no path");
        }
        Headers headers = new Headers();
        wire.headers().forEach(header -> headers.add(header.getKey(), header.getValue()));
        return new Request(wire.method().name(), uri, headers, body.toByteArray(), room.newClaim());
    }

    private void refuse(String why) {
        refuse(Response.error(HTTP_BAD_REQUEST, why));
    }

    private void refuse(Response response) {
        answering = true;
        keepAlive = false;
        var _ = send(response, true);
    }

    private void sendFromOtherThread(Response response, boolean withBody, AnswerRoom.Claim claim) {
        try {
            channel.eventLoop().execute(() -> {
                var _ = send(response, withBody).addListener(_ -> claim.release());
            });
        } catch (RejectedExecutionException _) {
            // The server has closed, and this connection with it.
        }
    }

    private ChannelFuture send(Response response, boolean withBody) {
        HttpResponse whole = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                HttpResponseStatus.valueOf(response.code()),
                withBody ? Unpooled.wrappedBuffer(response.body()) : Unpooled.EMPTY_BUFFER);
        HttpUtil.setContentLength(whole, response.body().length);
        HttpUtil.setKeepAlive(whole, keepAlive);
        sending = true;
        return channel.writeAndFlush(withHeaders(whole, response)).addListener(sent -> {
            sending = false;
            if (sent.isSuccess() && keepAlive) {
                answering = false;
            } else {
                var _ = channel.close();
            }
        });
    }

    /** Runs on the request's thread, which waits for each chunk to be sent. */
    private void stream(Request request, Response response) {
        HttpResponse start = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(response.code()));
        HttpUtil.setTransferEncodingChunked(start, true);
        HttpUtil.setKeepAlive(start, false);
        var _ = channel.writeAndFlush(withHeaders(start, response));
        try (OutputStream out = new BufferedOutputStream(new Chunks(), CHUNK_BYTES)) {
            response.stream().orElseThrow().writeTo(out);
        } catch (Throwable e) {
            LOG.warn(
                    "The answer to {} was cut short: {}",
                    request.rawPath(),
                    JobFailure.of(e).toString());
        }
        var _ = channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT).addListener(ChannelFutureListener.CLOSE);
    }

    private static HttpResponse withHeaders(HttpResponse wire, Response response) {
        wire.headers()
                .set("Content-Type", "application/json")
                .set("Cache-Control", "no-store")
                // No other site may frame an answer, or load it as a script or an image.
                .set("X-Frame-Options", "DENY")
                .set("X-Content-Type-Options", "nosniff")
                .set("Cross-Origin-Resource-Policy", "same-origin");
        response.headers().forEach(wire.headers()::set);
        return wire;
    }

    private final class Chunks extends OutputStream {
        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            var sent = channel.writeAndFlush(new DefaultHttpContent(Unpooled.copiedBuffer(bytes, offset, length)))
                    .awaitUninterruptibly();
            if (!sent.isSuccess()) {
                throw new IOException("the caller has gone", sent.cause());
            }
        }
    }
}
