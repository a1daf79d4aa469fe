package dev.tidewater.node.http;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_ENTITY_TOO_LARGE;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The JDK's HTTP server, with a virtual thread for each request and a table of routes. Until it has a job to ask, it answers
 * 503 for any path that is not in the table yet.
 */
public final class ApiServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ApiServer.class);
    private static final int MAX_BODY_BYTES = 4096;
    private static final int MAX_CONNECTIONS = 4096;

    static {
        // The server takes these only as system properties. Without the first, each answer waits 40 ms for an ACK.
        System.setProperty("sun.net.httpserver.nodelay", "true");
        System.setProperty("sun.net.httpserver.maxReqTime", "30");
        System.setProperty("sun.net.httpserver.maxReqHeaderSize", "65536");
        System.setProperty("sun.net.httpserver.maxIdleConnections", Integer.toString(MAX_CONNECTIONS));
        System.setProperty("jdk.httpserver.maxConnections", Integer.toString(MAX_CONNECTIONS));
    }

    private final HttpServer server;
    private final String url;
    private final Guard guard;
    private final List<Route> routes = new CopyOnWriteArrayList<>();
    private volatile boolean serving;

    private ApiServer(HttpServer server, String advertisedHost, Guard guard) {
        this.server = server;
        this.guard = guard;
        String host = advertisedHost.contains(":") ? "[" + advertisedHost + "]" : advertisedHost;
        this.url = (server instanceof HttpsServer ? "https://" : "http://") + host + ":"
                + server.getAddress().getPort();
    }

    public static ApiServer bind(
            InetSocketAddress address, String advertisedHost, Optional<SSLContext> tls, Guard guard)
            throws IOException {
        HttpServer server = tls.isPresent() ? secured(address, tls.get()) : HttpServer.create(address, MAX_CONNECTIONS);
        ApiServer api = new ApiServer(server, advertisedHost, guard);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext("/", api::handle);
        server.start();
        return api;
    }

    public String url() {
        return url;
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
        server.stop(0);
    }

    private static HttpServer secured(InetSocketAddress address, SSLContext tls) throws IOException {
        HttpsServer server = HttpsServer.create(address, MAX_CONNECTIONS);
        server.setHttpsConfigurator(new HttpsConfigurator(tls));
        return server;
    }

    private void handle(HttpExchange exchange) throws IOException {
        try (exchange) {
            byte[] body = exchange.getRequestBody().readNBytes(MAX_BODY_BYTES + 1);
            Response response = answer(new Request(
                    exchange.getRequestMethod(), exchange.getRequestURI(), exchange.getRequestHeaders(), body));
            exchange.getResponseHeaders().set("Content-Type", "application/json");
            exchange.getResponseHeaders().set("Cache-Control", "no-store");
            // No other site may frame an answer, or load it as a script or an image.
            exchange.getResponseHeaders().set("X-Frame-Options", "DENY");
            exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
            exchange.getResponseHeaders().set("Cross-Origin-Resource-Policy", "same-origin");
            response.headers().forEach(exchange.getResponseHeaders()::set);
            if (exchange.getRequestMethod().equals("HEAD")) {
                exchange.sendResponseHeaders(response.code(), -1);
            } else if (response.stream().isPresent()) {
                exchange.sendResponseHeaders(response.code(), 0);
                stream(exchange, response.stream().get());
            } else {
                exchange.sendResponseHeaders(response.code(), response.body().length);
                exchange.getResponseBody().write(response.body());
            }
        }
    }

    private static void stream(HttpExchange exchange, Response.Streamed body) {
        try {
            body.writeTo(exchange.getResponseBody());
        } catch (IOException | RuntimeException e) {
            LOG.warn(
                    "The answer to {} was cut short: {}",
                    exchange.getRequestURI().getRawPath(),
                    e.toString());
        }
    }

    private Response answer(Request request) {
        boolean complete = serving;
        List<Route> atPath =
                routes.stream().filter(route -> route.covers(request.rawPath())).toList();
        Optional<Route> route = atPath.stream()
                .filter(it -> it.method().equals(request.method()))
                .findFirst();
        try {
            return guard.refusal(request, route.map(Route::access).orElse(Route.Access.READ))
                    .or(() -> route.map(found -> follow(found, request)))
                    .orElseGet(() -> noRoute(request, atPath, complete));
        } catch (IllegalArgumentException e) {
            return Response.error(HTTP_BAD_REQUEST, String.valueOf(e.getMessage()));
        } catch (RuntimeException e) {
            LOG.error("Could not answer {} {}", request.method(), request.rawPath(), e);
            return Response.error(HTTP_INTERNAL_ERROR, "this is a bug in Tidewater; the node's log has the details");
        }
    }

    private static Response follow(Route route, Request request) {
        return request.body().length > MAX_BODY_BYTES
                ? Response.error(HTTP_ENTITY_TOO_LARGE, "the body is over " + MAX_BODY_BYTES + " bytes")
                : route.handler().apply(request);
    }

    private static Response noRoute(Request request, List<Route> atPath, boolean complete) {
        if (!complete) {
            return Response.error(HTTP_UNAVAILABLE, "this node is starting; its log says what it waits for");
        }
        if (atPath.isEmpty()) {
            return Response.error(HTTP_NOT_FOUND, "there is nothing at " + request.rawPath() + "; try /v1/status");
        }
        String allowed = atPath.stream().map(Route::method).distinct().collect(Collectors.joining(", "));
        return Response.error(HTTP_BAD_METHOD, "use " + allowed + " here").withHeaders(Map.of("Allow", allowed));
    }
}
