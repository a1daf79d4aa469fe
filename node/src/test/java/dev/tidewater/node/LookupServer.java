package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;

/** Answers {@code /KEY/NUMBER} with that path after 5 ms, and keeps count. */
final class LookupServer implements AutoCloseable {
    private static final Duration DELAY = Duration.ofMillis(5);

    static {
        System.setProperty("sun.net.httpserver.nodelay", "true");
        System.setProperty("sun.net.httpserver.maxIdleConnections", "1000");
    }

    private final HttpServer http = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1024);
    private final Map<String, Integer> highest = new HashMap<>();
    private final List<String> tooEarly = new ArrayList<>();
    private int requests;
    private int distinct;
    private int open;
    private int mostAtOnce;
    private int holdFrom = Integer.MAX_VALUE;

    LookupServer() throws IOException {
        http.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        http.createContext("/", this::answer);
        http.start();
    }

    String url() {
        return "http://127.0.0.1:" + http.getAddress().getPort();
    }

    /** Answers so many more, and leaves later ones waiting until {@link #goOn}. */
    synchronized void holdAfter(int more) {
        holdFrom = requests + more;
    }

    synchronized boolean isHolding() {
        return requests > holdFrom;
    }

    synchronized void goOn() {
        holdFrom = Integer.MAX_VALUE;
        notifyAll();
    }

    synchronized int requests() {
        return requests;
    }

    synchronized int distinctRequests() {
        return distinct;
    }

    synchronized int mostAtOnce() {
        return mostAtOnce;
    }

    /** Those that came before the previous one of their key. */
    synchronized List<String> requestsTooEarly() {
        return List.copyOf(tooEarly);
    }

    @Override
    public void close() {
        goOn();
        http.stop(0);
    }

    private void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            String path = exchange.getRequestURI().getPath();
            begin(path);
            Thread.sleep(DELAY);
            end();
            exchange.sendResponseHeaders(200, path.length());
            exchange.getResponseBody().write(path.getBytes(UTF_8));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized void begin(String path) throws InterruptedException {
        String[] parts = path.split("/", -1);
        int number = Integer.parseInt(parts[2]);
        int before = highest.getOrDefault(parts[1], 0);
        if (number > before + 1) {
            tooEarly.add(path);
        }
        highest.merge(parts[1], number, Math::max);
        distinct += Math.max(0, number - before);
        mostAtOnce = Math.max(mostAtOnce, ++open);
        int serial = ++requests;
        while (serial > holdFrom) {
            wait();
        }
    }

    private synchronized void end() {
        open--;
    }
}
