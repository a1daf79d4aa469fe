package dev.tidewater.codecs;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** A registry for tests, which answers at once on the calling thread. It takes any schema, compatible or not. */
public final class MemorySchemaRegistry extends SchemaRegistry {
    private final List<SchemaText> schemas = new ArrayList<>();
    private final Map<String, Set<SchemaText>> subjects = new HashMap<>();
    private boolean isDown;

    MemorySchemaRegistry() {}

    /** Returns the id, as a sender would get it. This works even while it is down. */
    public int register(String subject, Type type, String schema) {
        return add(subject, new SchemaText(type, schema));
    }

    /** A subject's schemas, oldest first. Those that {@link ProtobufCodec} registers are file descriptors in Base64. */
    public synchronized List<String> schemasOf(String subject) {
        return subjects.getOrDefault(subject, Set.of()).stream()
                .map(SchemaText::text)
                .toList();
    }

    /** While it is down, a codec can use only the schemas that it has already had. */
    public synchronized void setDown(boolean down) {
        isDown = down;
    }

    @Override
    synchronized Optional<SchemaText> schemaOf(int id, List<String> likelySubjects) throws IOException {
        requireUp();
        return id <= schemas.size() ? Optional.of(schemas.get(id - 1)) : Optional.empty();
    }

    @Override
    synchronized int idOf(String subject, SchemaText schema) throws IOException {
        requireUp();
        return add(subject, schema);
    }

    @Override
    synchronized boolean has(String subject, SchemaText schema) throws IOException {
        requireUp();
        return subjects.getOrDefault(subject, Set.of()).contains(schema);
    }

    @Override
    synchronized Optional<List<Integer>> idsOf(String subject) {
        List<Integer> ids = new ArrayList<>();
        subjects.getOrDefault(subject, Set.of()).forEach(version -> ids.add(0, schemas.indexOf(version) + 1));
        return Optional.of(ids);
    }

    @Override
    void execute(Runnable task) {
        task.run();
    }

    @Override
    long retryNanos() {
        return 0;
    }

    private synchronized int add(String subject, SchemaText schema) {
        if (!schemas.contains(schema)) {
            schemas.add(schema);
        }
        subjects.computeIfAbsent(subject, any -> new LinkedHashSet<>()).add(schema);
        return schemas.indexOf(schema) + 1;
    }

    private void requireUp() throws IOException {
        if (isDown) {
            throw new IOException("the registry is down");
        }
    }
}
