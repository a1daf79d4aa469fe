package dev.tidewater.codecs;

import dev.tidewater.api.Codec;
import java.util.Optional;

/** What Avro, Protobuf and JSON each put behind a schema's id. */
interface RegistryFormat<T> {
    interface Reader<T> {
        T read(byte[] bytes, int offset, int length);

        /** See {@link Codec#unreadFieldIn}. */
        default Optional<String> unreadFieldIn(byte[] bytes, int offset, int length) {
            return Optional.empty();
        }
    }

    SchemaRegistry.Type type();

    /**
     * Called once for each schema, and not on the engine's thread.
     *
     * @throws IllegalArgumentException if the job's type cannot hold what that schema wrote
     */
    Reader<T> readerOf(SchemaText written);

    /** A value that has been read, as the job's codec would give it, which for a key is its {@link Codec#forKeys}. */
    default T canonical(T value, Codec<T> stored) {
        return value;
    }

    /** The full name of the job's type, where senders may name their subjects after it. JSON is read alike under any schema. */
    default Optional<String> recordName() {
        return Optional.empty();
    }

    /** The schema to register. */
    SchemaText schema();

    /** {@link #schema} without what may change while the type stays the same: remarks, and the other messages of a file. */
    SchemaText essence();

    /** What comes between the id of {@link #schema} and a value. */
    default byte[] path() {
        return new byte[0];
    }

    /**
     * As {@link #path}, for another schema. Empty unless that describes the same values in the same bytes.
     *
     * @throws IllegalArgumentException if it cannot be parsed
     */
    Optional<byte[]> pathIn(SchemaText earlier);

    /** @param stored the job's codec, or for a key its {@link Codec#forKeys} */
    byte[] write(T value, Codec<T> stored);
}
