package dev.tidewater.codecs;

import dev.tidewater.api.UnknownSchemaException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** What the schema ids in one topic's keys, or in its values, stand for. Each is looked up once. Any thread may call it. */
final class WriterSchemas<T> {
    /** Garbage may show a new id in every record. */
    private static final int MAX_UNANSWERED = 1024;

    private final RegistryFormat<T> format;
    private final SchemaRegistry registry;
    private final List<String> subjects;
    private final Map<Integer, RegistryLookup<RegistryFormat.Reader<T>>> readers = new ConcurrentHashMap<>();

    /** @param subjects as for {@link SchemaRegistry#schemaOf} */
    WriterSchemas(RegistryFormat<T> format, SchemaRegistry registry, List<String> subjects) {
        this.format = format;
        this.registry = registry;
        this.subjects = subjects;
    }

    /** @throws UnknownSchemaException until the registry has given a schema that the job can read */
    RegistryFormat.Reader<T> readerOf(int id) {
        RegistryLookup<RegistryFormat.Reader<T>> lookup = readers.get(id);
        if (lookup == null) {
            if (readers.values().stream().filter(other -> !other.isAnswered()).count() >= MAX_UNANSWERED) {
                readers.values().removeIf(other -> !other.isAnswered());
            }
            lookup = readers.computeIfAbsent(id, any -> new RegistryLookup<>(registry, () -> fetchReader(id)));
        }
        return lookup.get();
    }

    private RegistryFormat.Reader<T> fetchReader(int id) throws IOException {
        byte[] named = RegistryFraming.headerOf(id);
        SchemaText written = registry.schemaOf(id, subjects)
                .orElseThrow(
                        () -> new UnknownSchemaException(
                                named,
                                "The registry has no such id under the topic's subjects. Check that the sender uses the same registry."
                                        + " If that has several contexts, name the sender's subject or context with withSubject(...), where \":.:\" is the default one"));
        try {
            if (!written.type().equals(format.type().name())) {
                throw new IllegalArgumentException("it is " + written.type() + ", and not " + format.type());
            }
            return format.readerOf(written);
        } catch (IllegalArgumentException e) {
            throw RegistryFraming.unreadable(named, String.valueOf(e.getMessage()));
        }
    }
}
