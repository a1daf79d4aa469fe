package dev.tidewater.codecs;

import dev.tidewater.api.UnknownSchemaException;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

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

    /** What stands before each key or value. Blocks. */
    byte[] prefixOf(RegistryFormat<?> format, String subject, SchemaRegistry registry) throws IOException {
        List<Integer> earlierIds =
                this == OF_THE_SCHEMA ? List.of() : registry.idsThatWouldPrecede(subject, format.schema());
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
        return RegistryFraming.concat(RegistryFraming.headerOf(registry.idOf(subject, format.schema())), format.path());
    }
}
