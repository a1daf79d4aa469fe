package dev.tidewater.node.remote;

import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_OK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tidewater.engine.controller.savepoints.SavepointScheduler;
import dev.tidewater.engine.controller.savepoints.SavepointTaker;
import dev.tidewater.node.document.Failure;
import dev.tidewater.node.document.Json;
import dev.tidewater.node.document.SavepointInfo;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RemoteSavepointsTest {
    private static final String EARLIER = "tabs-7b8480df7bb7";

    /** The earlier savepoint is complete once it has been listed so many more times. */
    private final AtomicInteger listingsLeft = new AtomicInteger(3);

    private final List<String> progress = new ArrayList<>();

    @Test
    void waitsForAScheduledSavepoint() throws IOException {
        assertThat(takeDuring(SavepointScheduler.LABEL_PREFIX + "tabs").id()).isEqualTo("mine");
        assertThat(progress).singleElement().asString().contains(EARLIER);
    }

    @Test
    void isRefusedDuringSomebodyElses() {
        assertThatThrownBy(() -> takeDuring("before the migration")).hasMessageContaining(EARLIER);
        assertThat(progress).isEmpty();
    }

    private SavepointInfo takeDuring(String earlierLabel) throws IOException {
        HttpServer http = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        http.createContext(SavepointInfo.PATH, exchange -> answer(exchange, earlierLabel));
        http.start();
        try {
            RemoteJob job = new RemoteJob(
                    List.of("http://127.0.0.1:" + http.getAddress().getPort()));
            return new RemoteSavepoints(job).take(Optional.empty(), false, progress::add);
        } finally {
            http.stop(0);
        }
    }

    private void answer(HttpExchange exchange, String earlierLabel) throws IOException {
        exchange.getRequestBody().readAllBytes();
        if (exchange.getRequestMethod().equals("GET")) {
            String status = listingsLeft.decrementAndGet() > 0 ? "copying" : "complete";
            send(exchange, HTTP_OK, new SavepointInfo.All(List.of(savepoint(EARLIER, status, earlierLabel))));
        } else if (listingsLeft.get() > 0) {
            send(exchange, HTTP_CONFLICT, new Failure("savepoint " + EARLIER + SavepointTaker.BUSY));
        } else {
            send(exchange, HTTP_OK, savepoint("mine", "cutting", ""));
        }
    }

    private static SavepointInfo savepoint(String id, String status, String label) {
        return new SavepointInfo(id, status, Optional.empty(), label, Optional.empty(), 0, List.of(), Optional.empty());
    }

    private static void send(HttpExchange exchange, int code, Record document) throws IOException {
        byte[] body = Json.write(document);
        exchange.sendResponseHeaders(code, body.length);
        try (exchange) {
            exchange.getResponseBody().write(body);
        }
    }
}
