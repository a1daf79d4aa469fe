package dev.tidewater.codecs;

import dev.tidewater.api.UnknownSchemaException;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/**
 * Which schema id an output writes. A key's id is part of its bytes, so another id would move it to another partition, and its
 * tombstone would delete nothing.
 */
enum OutputIds {
    /** That of the job's schema, as for any value. */
    OF_THE_SCHEMA,
    /** That of an earlier version of the subject, if the key itself is the same in it. */
    KEPT_IF_POSSIBLE,
    /** The same, and the output waits if the key has changed. */
    KEPT;

    /** A gateway may refuse everything for a moment, so a refusal counts only if it recurs between answers. */
    private static final int LISTINGS = 5;

    /**
     * What stands before each key or value. Blocks.
     *
     * @param publishedIds those that the job has recorded for these keys. After a restore they may be another registry's
     */
    byte[] prefixOf(List<Integer> publishedIds, RegistryFormat<?> format, String subject, SchemaRegistry registry)
            throws IOException {
        if (!publishedIds.isEmpty() && registry.has(subject, format.schema())) {
            int own = registry.idOf(subject, format.schema());
            if (publishedIds.contains(own)) {
                return RegistryFraming.concat(RegistryFraming.headerOf(own), format.path());
            }
        }
        for (int id : publishedIds) {
            Optional<byte[]> path = publishedPath(id, format, subject, registry);
            if (path.isPresent()) {
                return RegistryFraming.concat(RegistryFraming.headerOf(id), path.get());
            }
        }
        return chosen(format, subject, registry);
    }

    /** The job's own schemas come first, since it may lack the right to read a schema by its id. */
    private static Optional<byte[]> publishedPath(
            int id, RegistryFormat<?> format, String subject, SchemaRegistry registry) throws IOException {
        SchemaText essence = format.essence();
        if (registry.has(subject, essence) && registry.idOf(subject, essence) == id) {
            return format.pathIn(essence);
        }
        try {
            return pathUnder(id, format, subject, registry);
        } catch (IllegalArgumentException unreadable) {
            return Optional.empty();
        }
    }

    /** Empty unless the registry has a schema of that id, with the same key. */
    private static Optional<byte[]> pathUnder(int id, RegistryFormat<?> format, String subject, SchemaRegistry registry)
            throws IOException {
        return registry.schemaOf(id, List.of(subject))
                .filter(earlier -> earlier.type().equals(format.type().name()))
                .flatMap(format::pathIn);
    }

    private byte[] chosen(RegistryFormat<?> format, String subject, SchemaRegistry registry) throws IOException {
        for (int attempt = 0; attempt < LISTINGS; attempt++) {
            if (this == OF_THE_SCHEMA || registry.has(subject, format.schema())) {
                return registered(format.schema(), format.path(), subject, registry);
            } else if (registry.has(subject, format.essence())) {
                break;
            }
            Optional<List<Integer>> earlierIds = registry.idsOf(subject);
            if (earlierIds.isPresent()) {
                return after(earlierIds.get(), format, subject, registry);
            }
            LockSupport.parkNanos(registry.retryNanos());
        }
        // The registry answers, but shows no versions. A later job finds this schema without them.
        SchemaText essence = format.essence();
        return registered(essence, format.pathIn(essence).orElseThrow(), subject, registry);
    }

    private byte[] after(List<Integer> earlierIds, RegistryFormat<?> format, String subject, SchemaRegistry registry)
            throws IOException {
        for (int id : earlierIds) {
            Optional<byte[]> path = pathUnder(id, format, subject, registry);
            if (path.isPresent()) {
                return RegistryFraming.concat(RegistryFraming.headerOf(id), path.get());
            }
        }
        if (this == KEPT && !earlierIds.isEmpty()) {
            throw UnknownSchemaException.pending(
                    ("the job's key is not that of any schema in the subject %s, so no record would replace or delete one that has been published."
                                    + " Put the key's type back, or write to a new topic. If that is meant, add withSubject(\"%s\") to the key's codec")
                            .formatted(subject, subject));
        }
        return registered(format.schema(), format.path(), subject, registry);
    }

    private static byte[] registered(SchemaText schema, byte[] path, String subject, SchemaRegistry registry)
            throws IOException {
        return RegistryFraming.concat(RegistryFraming.headerOf(registry.idOf(subject, schema)), path);
    }
}
