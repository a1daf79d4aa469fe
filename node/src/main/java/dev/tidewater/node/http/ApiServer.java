package dev.tidewater.node.http;

import static dev.tidewater.node.http.HttpConnection.MAX_BODY_BYTES;
import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_ENTITY_TOO_LARGE;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import dev.tidewater.api.UnknownSchemaException;
import dev.tidewater.engine.port.JobFailure;
import dev.tidewater.node.document.Failure;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A table of routes on a port. Until it has a job to ask, it answers 503 for any path that is not in the table yet. */
public final class ApiServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ApiServer.class);

    private final Guard guard;
    private final List<Route> routes = new CopyOnWriteArrayList<>();
    private final HttpListener listener;
    private final String url;
    private volatile boolean serving;
    private volatile Optional<String> obstacle = Optional.empty();

    private ApiServer(InetSocketAddress address, String advertisedHost, Optional<SSLContext> tls, Guard guard)
            throws IOException {
        this.guard = guard;
        this.listener = new HttpListener(tls, this::replyTo, this::maxBodyBytesOf);
        String host = advertisedHost.contains(":") ? "[" + advertisedHost + "]" : advertisedHost;
        this.url = (tls.isPresent() ? "https://" : "http://") + host + ":" + listener.bind(address);
    }

    public static ApiServer bind(
            InetSocketAddress address, String advertisedHost, Optional<SSLContext> tls, Guard guard)
            throws IOException {
        return new ApiServer(address, advertisedHost, tls, guard);
    }

    public String url() {
        return url;
    }

    /** Sets what keeps this node from starting, for whoever asks meanwhile. */
    public void waitsFor(Optional<String> latest) {
        obstacle = latest;
    }

    /** Adds the routes that need a running engine. */
    public void serve(JobAccess job, String bootstrap) {
        add(new JobRoutes(job, bootstrap, url).routes());
        serving = true;
    }

    /** They answer from now on, even while the node is starting. Where two cover a path, the earlier has it. */
    public void add(List<Route> more) {
        routes.addAll(more);
    }

    public List<Route> routes() {
        return List.copyOf(routes);
    }

    @Override
    public void close() {
        listener.close();
    }

    private HttpConnection.Reply replyTo(Request request) {
        boolean complete = serving;
        List<Route> atPath =
                routes.stream().filter(route -> route.covers(request.rawPath())).toList();
        Optional<Route> route = atPath.stream()
                .filter(it -> it.method().equals(request.method()))
                .findFirst();
        // A probe has no token, and asks before its route is there.
        boolean isEarlyProbe = !complete && request.rawPath().equals(JobRoutes.READY);
        Route.Access access = route.map(Route::access).orElse(isEarlyProbe ? Route.Access.OPEN : Route.Access.READ);
        Optional<Response> refusal = orError(request, () -> guard.refusal(request, access));
        return new HttpConnection.Reply(
                refusal.isEmpty() && access != Route.Access.OPEN,
                () -> refusal.or(() -> orError(request, () -> route.map(found -> follow(found, request))))
                        .orElseGet(() -> isEarlyProbe && !isTrusted(request)
                                ? Response.error(HTTP_UNAVAILABLE, Failure.STARTING)
                                : noRoute(request, atPath, complete)));
    }

    private int maxBodyBytesOf(Request head) {
        return routes.stream()
                .filter(route -> route.covers(head.rawPath()) && route.method().equals(head.method()))
                .findFirst()
                .filter(route -> route.maxBodyBytes() > MAX_BODY_BYTES
                        && orError(head, () -> guard.refusal(head, route.access()))
                                .isEmpty())
                .map(Route::maxBodyBytes)
                .orElse(MAX_BODY_BYTES);
    }

    /** What a node waits for names its brokers and its store. */
    private boolean isTrusted(Request request) {
        return orError(request, () -> guard.refusal(request, Route.Access.READ)).isEmpty();
    }

    private static Optional<Response> orError(Request request, Supplier<Optional<Response>> step) {
        try {
            return step.get();
        } catch (UnknownSchemaException e) {
            return Optional.of(Response.error(
                    e.isPending() ? HTTP_UNAVAILABLE : HTTP_BAD_REQUEST, String.valueOf(e.getMessage())));
        } catch (IllegalArgumentException e) {
            return Optional.of(Response.error(HTTP_BAD_REQUEST, String.valueOf(e.getMessage())));
        } catch (Throwable e) {
            // Some routes run the job's codecs.
            LOG.error("Could not answer {} {}", request.method(), request.rawPath(), JobFailure.of(e));
            return Optional.of(Response.error(
                    HTTP_INTERNAL_ERROR, "this is a bug in Tidewater or in the job; the node's log has the details"));
        }
    }

    private static Response follow(Route route, Request request) {
        long bytes = request.header("Content-Length").map(Long::parseLong).orElse(0L);
        int limit = bytes == 0 ? MAX_BODY_BYTES : route.maxBodyBytes();
        return Math.max(bytes, request.body().length) > limit
                ? Response.error(HTTP_ENTITY_TOO_LARGE, "the body is over " + limit + " bytes")
                : route.handler().apply(request);
    }

    private Response noRoute(Request request, List<Route> atPath, boolean complete) {
        if (!complete) {
            return Response.error(
                    HTTP_UNAVAILABLE,
                    Failure.STARTING
                            + obstacle.map(why -> ", and waits: " + why).orElse(""));
        }
        if (atPath.isEmpty()) {
            return Response.error(HTTP_NOT_FOUND, "there is nothing at " + request.rawPath() + "; try /v1/status");
        }
        String allowed = atPath.stream().map(Route::method).distinct().collect(Collectors.joining(", "));
        return Response.error(HTTP_BAD_METHOD, "use " + allowed + " here").withHeaders(Map.of("Allow", allowed));
    }
}
