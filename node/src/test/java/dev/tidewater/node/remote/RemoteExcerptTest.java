package dev.tidewater.node.remote;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tidewater.node.document.Json;
import dev.tidewater.node.document.SavepointInfo;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** One stage of a savepoint is asked of a node, whose export begins with a line of a given type. */
class RemoteExcerptTest {
    private final ByteArrayOutputStream printed = new ByteArrayOutputStream();

    @Test
    void anExcerptIsPrinted() throws IOException {
        exportAStageFrom("excerpt");

        assertThat(printed.toByteArray()).isEqualTo(export("excerpt"));
    }

    @Test
    void theWholeSavepointOfANodeThatKnowsNoExcerptsIsRefused() {
        assertThatThrownBy(() -> exportAStageFrom("savepoint")).hasMessageContaining("only whole savepoints");
        assertThat(printed.size()).isZero();
    }

    private void exportAStageFrom(String type) throws IOException {
        SavepointInfo info = new SavepointInfo(
                "id", "complete", Optional.empty(), "", Optional.empty(), 0, List.of(), Optional.empty());
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext(SavepointInfo.PATH, exchange -> send(exchange, Json.write(info)));
        node.createContext("/v1/exports", exchange -> send(exchange, export(type)));
        node.start();
        try {
            RemoteJob job = new RemoteJob(
                    List.of("http://127.0.0.1:" + node.getAddress().getPort()));
            new RemoteSavepoints(job).export("id", new Query().with("stage", "trips"), printed);
        } finally {
            node.stop(0);
        }
    }

    private static byte[] export(String type) {
        return "{\"type\":\"%s\",\"format\":1}\n{\"type\":\"end\",\"cells\":0}\n"
                .formatted(type)
                .getBytes(UTF_8);
    }

    private static void send(HttpExchange exchange, byte[] body) throws IOException {
        exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, body.length);
        try (exchange) {
            exchange.getResponseBody().write(body);
        }
    }
}
