package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.UnknownSchemaException;
import dev.tidewater.codecs.JsonCodec;
import dev.tidewater.codecs.SchemaRegistry;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A stand-in for a registry answers a request for an alias as Confluent's does: under the name of the subject that it stands for. */
class SubjectAliasTest {
    private static final String TOPICS_SUBJECT = "in-value";
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    record Order(long id) {}

    @Test
    void aRecordOfASubjectInAnotherContextIsRead() throws IOException {
        assertThat(readingOfARecordOf(":.linked:in-value")).isEqualTo("12");
    }

    @Test
    void alsoIfTheTopicsSubjectIsAnAliasOfIt() throws IOException {
        String reading = readingOfARecordOf(":.linked:orders-value");

        assertThat(reading).isEqualTo("12");
    }

    /** The order's id, or what the codec says once the registry has denied the schema. */
    private static String readingOfARecordOf(String subject) throws IOException {
        HttpServer registry = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        registry.createContext("/", exchange -> answer(exchange, subject));
        registry.start();
        try {
            SchemaRegistry client = SchemaRegistry.at(
                    "http://127.0.0.1:" + registry.getAddress().getPort());
            Codec<?> values = Job.reading(
                            "in", Codecs.STRING, JsonCodec.of(Order.class).in(client))
                    .process((_, _, _) -> {})
                    .stages()
                    .getFirst()
                    .valueCodec();
            return await().atMost(PATIENCE)
                    .until(() -> read(values), reading -> reading.equals("12") || reading.contains("no such id"));
        } finally {
            registry.stop(0);
        }
    }

    private static String read(Codec<?> values) {
        byte[] record = "\0\0\0\0\1{\"id\":12}".getBytes(UTF_8);
        try {
            return "" + ((Order) values.decodeInput(record, 0, record.length)).id();
        } catch (UnknownSchemaException e) {
            return String.valueOf(e.getMessage());
        }
    }

    private static void answer(HttpExchange exchange, String subject) throws IOException {
        String path = exchange.getRequestURI().getPath();
        String query = String.valueOf(exchange.getRequestURI().getQuery());
        boolean isKnown = Stream.of(TOPICS_SUBJECT, subject, ":.linked:")
                .anyMatch(name -> List.of(query.split("&", -1)).contains("subject=" + name));
        String schema = """
                {"subject":"%s","version":1,"id":1,"schemaType":"JSON","schema":"{\\"type\\":\\"object\\"}"}""".formatted(subject);
        Map<String, String> answers = new HashMap<>();
        answers.put("/contexts", "[\".\",\".linked\"]");
        Stream.of(TOPICS_SUBJECT, subject)
                .forEach(name -> answers.put("/subjects/" + name + "/versions/latest", schema));
        if (isKnown) {
            answers.put("/schemas/ids/1", schema);
            answers.put("/schemas/ids/1/subjects", "[\"" + subject + "\"]");
        }
        if (!subject.endsWith(TOPICS_SUBJECT)) {
            answers.put("/config/" + TOPICS_SUBJECT, "{\"alias\":\"" + subject + "\"}");
        }
        String denial = "{\"error_code\":" + (path.startsWith("/schemas") ? 40403 : 40401) + "}";
        byte[] body = answers.getOrDefault(path, denial).getBytes(UTF_8);
        exchange.sendResponseHeaders(
                answers.containsKey(path) ? HttpURLConnection.HTTP_OK : HttpURLConnection.HTTP_NOT_FOUND, body.length);
        try (exchange) {
            exchange.getResponseBody().write(body);
        }
    }
}
