package dev.tidewater.node.drill;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_PARTIAL;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;

/**
 * As much of an S3 bucket as a drill needs to take the real client through uploads and reads without touching the job's
 * store. Objects are in memory, are used only on the server's one thread, and are never listed.
 */
final class LoopbackBucket implements AutoCloseable {
    private static final String HOST = "127.0.0.1";
    private static final String EMPTY_LISTING = "<ListBucketResult/>";
    private static final int NO_BODY = -1;

    static {
        // The server takes this only as a system property. Without it, each answer waits 40 ms for an ACK.
        System.setProperty("sun.net.httpserver.nodelay", "true");
    }

    /** Nothing checks signatures, so the name is what keeps other users of the machine out. */
    private final String bucket = UUID.randomUUID().toString();

    private final Map<String, byte[]> objects = new HashMap<>();
    private final HttpServer server;

    LoopbackBucket() throws IOException {
        server =
                HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral(HOST), 0), 0, "/" + bucket, this::handle);
        server.start();
    }

    String location() {
        return "s3://" + bucket + "?endpoint=http://" + HOST + ":"
                + server.getAddress().getPort();
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void handle(HttpExchange exchange) throws IOException {
        try (exchange) {
            String path = exchange.getRequestURI().getPath().substring(1 + bucket.length());
            String name = path.isEmpty() ? "" : path.substring(1);
            switch (exchange.getRequestMethod()) {
                case "PUT" -> {
                    objects.put(name, exchange.getRequestBody().readAllBytes());
                    exchange.sendResponseHeaders(HTTP_OK, NO_BODY);
                }
                case "GET" -> {
                    if (name.isEmpty()) {
                        send(exchange, HTTP_OK, EMPTY_LISTING.getBytes(UTF_8));
                    } else {
                        read(exchange, name);
                    }
                }
                default -> exchange.sendResponseHeaders(HTTP_BAD_METHOD, NO_BODY);
            }
        }
    }

    private void read(HttpExchange exchange, String name) throws IOException {
        byte[] object = objects.get(name);
        if (object == null) {
            exchange.sendResponseHeaders(HTTP_NOT_FOUND, NO_BODY);
            return;
        }
        String[] range = exchange.getRequestHeaders().getFirst("Range").split("[=-]", -1);
        int until = Math.min(object.length, Integer.parseInt(range[2]) + 1);
        send(exchange, HTTP_PARTIAL, Arrays.copyOfRange(object, Integer.parseInt(range[1]), until));
    }

    private static void send(HttpExchange exchange, int code, byte[] body) throws IOException {
        exchange.sendResponseHeaders(code, body.length);
        exchange.getResponseBody().write(body);
    }
}
