package dev.tidewater.codecs;

import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * Where the schemas of a topic's records are kept. Give one to {@link AvroCodec#in}, {@link ProtobufCodec#in} or {@link JsonCodec#in}.
 * Making one asks nothing of it, so a job can be built and checked while it is down.
 */
public abstract sealed class SchemaRegistry permits HttpSchemaRegistry, MemorySchemaRegistry {
    public enum Type {
        AVRO,
        PROTOBUF,
        JSON
    }

    SchemaRegistry() {}

    /**
     * One with the HTTP API of Confluent's. Needs {@code jackson-databind}.
     *
     * @param urls separated by commas, and tried in turn
     */
    public static HttpSchemaRegistry at(String urls) {
        return HttpSchemaRegistry.of(urls);
    }

    /** For tests. */
    public static MemorySchemaRegistry inMemory() {
        return new MemorySchemaRegistry();
    }

    /**
     * Blocks. Empty only if the registry itself says that it has no such id.
     *
     * @param subjects that may have the schema, the likeliest first. They decide between contexts that have the same id
     */
    abstract Optional<SchemaText> schemaOf(int id, List<String> subjects) throws IOException;

    /** Blocks, and registers the schema if the subject lacks it. */
    abstract int idOf(String subject, SchemaText schema) throws IOException;

    /** Blocks. */
    abstract boolean has(String subject, SchemaText schema) throws IOException;

    /** Blocks. The ids of a subject's versions, newest first, unless the registry refuses to give them. */
    abstract Optional<List<Integer>> idsOf(String subject) throws IOException;

    /** Runs a task that calls those, without making the caller wait for a network. */
    abstract void execute(Runnable task);

    /** How long to leave it alone after a question that brought no schema. */
    abstract long retryNanos();
}
