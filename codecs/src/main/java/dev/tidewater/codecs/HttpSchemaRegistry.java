package dev.tidewater.codecs;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;

/** A registry with the HTTP API of Confluent's. Its threads start with the first question, and end when there are no more. */
public final class HttpSchemaRegistry extends SchemaRegistry {
    private static final int NO_SUCH_SUBJECT = 40401;
    private static final int NO_SUCH_VERSION = 40402;
    private static final int THREADS = 4;
    private static final int MAX_WAITING = 1024;
    private static final int DEEPEST_REFERENCE = 64;

    private final RegistryRequests requests;
    private final ThreadPoolExecutor threads = new ThreadPoolExecutor(
            THREADS, THREADS, 10, TimeUnit.SECONDS, new LinkedBlockingQueue<>(MAX_WAITING), task -> {
                Thread thread = new Thread(task, "schema-registry");
                thread.setDaemon(true);
                return thread;
            });

    private HttpSchemaRegistry(RegistryRequests requests) {
        this.requests = requests;
        threads.allowCoreThreadTimeOut(true);
    }

    static HttpSchemaRegistry of(String urls) {
        return new HttpSchemaRegistry(RegistryRequests.to(urls));
    }

    /** Take the password from the environment or a file, since a job's parameters are shown to operators. */
    public HttpSchemaRegistry withBasicAuth(String user, String password) {
        String pair = user.strip() + ":" + password.strip();
        String header = "Basic " + Base64.getEncoder().encodeToString(pair.getBytes(UTF_8));
        return withHeader("Authorization", () -> header);
    }

    /** @param token is asked before each request, and may block */
    public HttpSchemaRegistry withBearerToken(Supplier<String> token) {
        return withHeader("Authorization", () -> "Bearer " + token.get().strip());
    }

    /** @param value is asked before each request, and may block */
    public HttpSchemaRegistry withHeader(String name, Supplier<String> value) {
        return new HttpSchemaRegistry(requests.withHeader(name, value));
    }

    /** For a private authority or a client's certificate. Otherwise the JVM's own settings apply. */
    public HttpSchemaRegistry withTls(SSLContext context) {
        return new HttpSchemaRegistry(requests.withTls(context.getSocketFactory()));
    }

    @Override
    Optional<SchemaText> schemaOf(int id, List<String> subjects) throws IOException {
        Optional<IdSearch.Found> found = new IdSearch(requests, id).under(subjects);
        return found.isEmpty()
                ? Optional.empty()
                : Optional.of(schemaIn(found.get().answer(), found.get().subject(), "", new HashMap<>(), 0));
    }

    @Override
    int idOf(String subject, SchemaText schema) throws IOException {
        return numberIn(register(subject, schema, new HashMap<>()), "id");
    }

    @Override
    boolean has(String subject, SchemaText schema) throws IOException {
        return find(subject, schema, bodyOf(subject, schema, new HashMap<>())).isPresent();
    }

    @Override
    Optional<List<Integer>> idsOf(String subject) throws IOException {
        try {
            return Optional.of(listIds(subject));
        } catch (RegistryRequests.RefusedException | RegistryRequests.HungUpException e) {
            return Optional.empty();
        }
    }

    private List<Integer> listIds(String subject) throws IOException {
        List<Integer> ids = new ArrayList<>();
        Optional<JsonNode> latest = versionOf(subject, "latest");
        if (latest.isPresent()) {
            ids.add(numberIn(latest.get(), "id"));
            for (int version = numberIn(latest.get(), "version") - 1; version > 0; version--) {
                Optional<JsonNode> earlier = versionOf(subject, Integer.toString(version));
                if (earlier.isPresent()) {
                    ids.add(numberIn(earlier.get(), "id"));
                }
            }
        }
        return ids;
    }

    @Override
    void execute(Runnable task) {
        threads.execute(task);
    }

    @Override
    long retryNanos() {
        return TimeUnit.SECONDS.toNanos(1);
    }

    /** @param fetched by their paths, since many schemas may refer to one */
    private SchemaText schemaIn(JsonNode answer, Subject owner, String name, Map<String, SchemaText> fetched, int depth)
            throws IOException {
        if (!answer.path("schema").isTextual()) {
            throw new IOException("the registry's answer has no schema");
        } else if (depth > DEEPEST_REFERENCE) {
            throw new IOException("the schema's references are more than " + DEEPEST_REFERENCE + " deep");
        }
        List<SchemaText> references = new ArrayList<>();
        String type = answer.path("schemaType").asText(Type.AVRO.name());
        // JSON names its own fields.
        if (!type.equals(Type.JSON.name())) {
            for (JsonNode reference : answer.path("references")) {
                String named = reference.path("subject").asText();
                Subject subject = Subject.of(named).within(owner);
                // A topic's records outlast the versions that a sender has soft-deleted.
                String version = numberIn(reference, "version") + "?deleted=true";
                String path = subject + "/" + version;
                SchemaText referred = fetched.get(path);
                if (referred == null) {
                    Optional<JsonNode> found = referenceOf(type, subject.toString(), version);
                    if (found.isEmpty()) {
                        // It is gone for good. A format that cannot do without it names the type that it lacks.
                        continue;
                    }
                    referred = schemaIn(
                            found.get(), subject, reference.path("name").asText(named), fetched, depth + 1);
                    fetched.put(path, referred);
                }
                references.add(referred);
            }
        }
        return new SchemaText(type, name, answer.path("schema").asText(), references);
    }

    /**
     * It looks first, so that a job whose schemas others register needs only the right to read.
     *
     * @param versions what the registry has said of the references so far, each of which has its name for a subject
     */
    private JsonNode register(String subject, SchemaText schema, Map<String, JsonNode> versions) throws IOException {
        JsonNode body = bodyOf(subject, schema, versions);
        Optional<JsonNode> known = find(subject, schema, body);
        if (known.isPresent()) {
            return known.get();
        }
        body = withContextsOfReferences(subject, body, versions);
        JsonNode added = requests.send(pathOf(subject) + "/versions", body);
        // That answer has the id alone, and a reference needs its version.
        return schema.name().isEmpty() ? added : requests.send(pathOf(subject), body);
    }

    /** Registers its references, in its own context. */
    private JsonNode bodyOf(String subject, SchemaText schema, Map<String, JsonNode> versions) throws IOException {
        ObjectNode body = JsonNodeFactory.instance.objectNode().put("schema", schema.text());
        if (!schema.type().equals(Type.AVRO.name())) {
            body.put("schemaType", schema.type());
        }
        if (!schema.references().isEmpty()) {
            ArrayNode references = body.putArray("references");
            for (SchemaText reference : schema.references()) {
                String name = reference.name();
                if (!versions.containsKey(name)) {
                    versions.put(name, register(Subject.of(subject).context() + name, reference, versions));
                }
                int version = numberIn(Objects.requireNonNull(versions.get(name)), "version");
                references.addObject().put("name", name).put("subject", name).put("version", version);
            }
        }
        return body;
    }

    /** The number of a version that was found in another context means nothing in this one. */
    private JsonNode withContextsOfReferences(String subject, JsonNode body, Map<String, JsonNode> versions) {
        JsonNode copy = body.deepCopy();
        for (JsonNode reference : copy.path("references")) {
            foreignOwnerOf(
                            Objects.requireNonNull(
                                    versions.get(reference.path("name").asText())),
                            subject)
                    .ifPresent(owner -> ((ObjectNode) reference).put("subject", owner.toString()));
        }
        return copy;
    }

    /** The registry also looks in other contexts. An id from there is of use only if the subject's readers would be led there too. */
    private Optional<JsonNode> find(String subject, SchemaText schema, JsonNode body) throws IOException {
        Optional<JsonNode> known =
                requests.send(pathOf(subject), body, Set.of(NO_SUCH_SUBJECT, IdSearch.NO_SUCH_SCHEMA));
        Optional<Subject> owner = known.flatMap(answer -> foreignOwnerOf(answer, subject));
        if (owner.isEmpty() || !schema.name().isEmpty()) {
            return known;
        }
        Optional<IdSearch.Found> asRead =
                new IdSearch(requests, numberIn(known.orElseThrow(), "id")).under(Subject.of(subject));
        return asRead.map(IdSearch.Found::subject).equals(owner) ? known : Optional.empty();
    }

    /** The subject in an answer, if that is of another context than the one that was asked for. */
    private Optional<Subject> foreignOwnerOf(JsonNode answer, String asked) {
        return Optional.of(Subject.of(answer.path("subject").asText(asked)))
                .filter(owner -> !requests.namesContext()
                        && !owner.context().equals(Subject.of(asked).context()));
    }

    /** A Protobuf record can be read without its imports, which only add to the checks of its types. */
    private Optional<JsonNode> referenceOf(String type, String subject, String version) throws IOException {
        try {
            return versionOf(subject, version);
        } catch (RegistryRequests.RefusedException e) {
            if (type.equals(Type.PROTOBUF.name())) {
                return Optional.empty();
            }
            throw e;
        }
    }

    private Optional<JsonNode> versionOf(String subject, String version) throws IOException {
        return requests.send(pathOf(subject) + "/versions/" + version, null, Set.of(NO_SUCH_SUBJECT, NO_SUCH_VERSION));
    }

    private static int numberIn(JsonNode answer, String field) throws IOException {
        if (!answer.path(field).isInt()) {
            throw new IOException("the registry's answer has no " + field);
        }
        return answer.path(field).intValue();
    }

    static String pathOf(String subject) {
        return "/subjects/" + URLEncoder.encode(subject, UTF_8).replace("+", "%20");
    }
}
