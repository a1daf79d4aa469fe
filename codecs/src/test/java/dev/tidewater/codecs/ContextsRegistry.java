package dev.tidewater.codecs;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A registry with contexts, which finds ids and subjects by the rules that Confluent's server has in its source. */
final class ContextsRegistry implements AutoCloseable {
    private static final ObjectMapper JSON = new ObjectMapper();

    private record Version(String context, String name, int id, int number, JsonNode schema) {
        String subject() {
            return context + name;
        }
    }

    /** Subjects and paths. */
    final Set<String> forbidden = ConcurrentHashMap.newKeySet();

    /** The subjects that some names stand for. */
    final Map<String, String> aliases = new ConcurrentHashMap<>();

    private final List<Version> versions = new CopyOnWriteArrayList<>();
    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final boolean isOld;

    /** @param isOld whether an id's answer leaves out its subject */
    ContextsRegistry(boolean isOld) throws IOException {
        this.isOld = isOld;
        server.createContext("/", this::answer);
        server.start();
    }

    String url() {
        return "http://localhost:" + server.getAddress().getPort();
    }

    /** Its id is the next of its context. Each reference is to a subject's first version. */
    void add(String subject, String schema, String... references) {
        ObjectNode body = JSON.createObjectNode().put("schema", schema);
        Stream.of(references)
                .forEach(name -> body.withArray("references")
                        .addObject()
                        .put("name", name)
                        .put("subject", name)
                        .put("version", 1));
        add(subject, body);
    }

    JsonNode latestOf(String subject) {
        return versions.stream()
                .filter(it -> it.subject().equals(subject))
                .reduce((earlier, later) -> later)
                .orElseThrow()
                .schema();
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private Version add(String subject, JsonNode schema) {
        String context = contextOf(subject);
        long ids = versions.stream().filter(it -> it.context().equals(context)).count();
        long earlier =
                versions.stream().filter(it -> it.subject().equals(subject)).count();
        versions.add(
                new Version(context, subject.substring(context.length()), (int) ids + 1, (int) earlier + 1, schema));
        return versions.get(versions.size() - 1);
    }

    private void answer(HttpExchange exchange) throws IOException {
        String path = exchange.getRequestURI().getPath();
        String context = path.startsWith("/contexts/") ? ":" + path.split("/", -1)[2] + ":" : "";
        String[] parts = path.replaceFirst("^/contexts/[^/]+", "").split("/", -1);
        String query = String.valueOf(exchange.getRequestURI().getRawQuery());
        String named = parts[1].equals("subjects")
                ? parts[2]
                : query.startsWith("subject=") ? URLDecoder.decode(query.split("[=&]", -1)[1], UTF_8) : "";
        String subject = contextOf(named).isEmpty() ? context + aliases.getOrDefault(named, named) : named;
        Optional<Object> found = switch (parts[1]) {
            case "contexts" ->
                Optional.of(Stream.concat(Stream.of(""), versions.stream().map(Version::context))
                        .distinct()
                        .toList());
            case "schemas" ->
                byId(Integer.parseInt(parts[3]), subject)
                        .map(it -> parts.length > 4 ? List.of(it.subject()) : describe(it, !isOld));
            default ->
                bySubject(subject, parts, JSON.readTree(exchange.getRequestBody()))
                        .map(it -> describe(it, true));
        };
        int status = forbidden.contains(subject) || forbidden.contains(path) ? 403 : found.isPresent() ? 200 : 404;
        byte[] body = JSON.writeValueAsBytes(
                status == 200
                        ? found.orElseThrow()
                        : Map.of("error_code", parts.length == 5 && parts[1].equals("subjects") ? 40401 : 40403));
        exchange.sendResponseHeaders(status, body.length);
        exchange.getResponseBody().write(body);
        exchange.close();
    }

    private Optional<Version> byId(int id, String subject) {
        String context = contextOf(subject);
        Optional<Version> ofContext = versions.stream()
                .filter(it -> it.id() == id && it.context().equals(context))
                .findFirst();
        return subject.equals(context)
                ? ofContext
                : search(subject, it -> it.id() == id).or(() -> ofContext.filter(any -> context.isEmpty() && !isOld));
    }

    private Optional<Version> bySubject(String subject, String[] parts, JsonNode body) {
        return switch (parts.length) {
            case 3 -> search(subject, it -> it.schema().equals(body));
            case 4 -> Optional.of(add(subject, body));
            default -> search(subject, it -> parts[4].equals("latest") || parts[4].equals("" + it.number()));
        };
    }

    /** The default context comes first. */
    private Optional<Version> search(String subject, Predicate<Version> test) {
        return versions.stream()
                .filter(it -> it.subject().equals(subject) || it.name().equals(subject))
                .filter(test)
                .min(Comparator.comparing(Version::context));
    }

    private static JsonNode describe(Version version, boolean withSubject) {
        ObjectNode answer = version.schema().deepCopy();
        return withSubject
                ? answer.put("subject", version.subject())
                        .put("id", version.id())
                        .put("version", version.number())
                : answer;
    }

    private static String contextOf(String subject) {
        return subject.substring(0, subject.lastIndexOf(':') + 1);
    }
}
