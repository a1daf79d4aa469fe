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

    /** What stands before each key or value. Blocks. */
    byte[] prefixOf(RegistryFormat<?> format, String subject, SchemaRegistry registry) throws IOException {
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
            Optional<byte[]> path = registry.schemaOf(id)
                    .filter(earlier -> earlier.type().equals(format.type().name()))
                    .flatMap(format::pathIn);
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
