package dev.tidewater.node.http;

import static java.net.HttpURLConnection.HTTP_ENTITY_TOO_LARGE;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The JDK's HTTP server, with a virtual thread for each request. Until it has a job to ask, it answers 503. */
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
    private volatile @Nullable Routes routes;

    private ApiServer(HttpServer server, String advertisedHost) {
        this.server = server;
        String host = advertisedHost.contains(":") ? "[" + advertisedHost + "]" : advertisedHost;
        this.url = "http://" + host + ":" + server.getAddress().getPort();
    }

    public static ApiServer bind(InetSocketAddress address, String advertisedHost) throws IOException {
        HttpServer server = HttpServer.create(address, MAX_CONNECTIONS);
        ApiServer api = new ApiServer(server, advertisedHost);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext("/", api::handle);
        server.start();
        return api;
    }

    public String url() {
        return url;
    }

    public void serve(JobAccess job, String bootstrap) {
        routes = new Routes(job, bootstrap, url);
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void handle(HttpExchange exchange) throws IOException {
        try (exchange) {
            Response response = answer(exchange, exchange.getRequestBody().readNBytes(MAX_BODY_BYTES + 1));
            exchange.getResponseHeaders().set("Content-Type", "application/json");
            exchange.getResponseHeaders().set("Cache-Control", "no-store");
            response.headers().forEach(exchange.getResponseHeaders()::set);
            if (exchange.getRequestMethod().equals("HEAD")) {
                exchange.sendResponseHeaders(response.code(), -1);
            } else {
                exchange.sendResponseHeaders(response.code(), response.body().length);
                exchange.getResponseBody().write(response.body());
            }
        }
    }

    private Response answer(HttpExchange exchange, byte[] body) {
        Routes current = routes;
        if (current == null) {
            return Response.error(HTTP_UNAVAILABLE, "this node is starting; its log says what it waits for");
        }
        if (body.length > MAX_BODY_BYTES) {
            return Response.error(HTTP_ENTITY_TOO_LARGE, "the body is over " + MAX_BODY_BYTES + " bytes");
        }
        try {
            return current.answer(exchange.getRequestMethod(), exchange.getRequestURI(), body);
        } catch (RuntimeException e) {
            LOG.error("Could not answer {} {}", exchange.getRequestMethod(), exchange.getRequestURI(), e);
            return Response.error(HTTP_INTERNAL_ERROR, "this is a bug in Tidewater; the node's log has the details");
        }
    }
}
