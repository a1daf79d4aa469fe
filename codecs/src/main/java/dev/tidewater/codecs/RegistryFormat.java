package dev.tidewater.codecs;

import dev.tidewater.api.Codec;

/** What Avro, Protobuf and JSON each put behind a schema's id. */
interface RegistryFormat<T> {
    interface Reader<T> {
        T read(byte[] bytes, int offset, int length);
    }

    SchemaRegistry.Type type();

    /**
     * Called once for each schema, and not on the engine's thread.
     *
     * @throws IllegalArgumentException if the job's type cannot hold what that schema wrote
     */
    Reader<T> readerOf(SchemaText written);

    /** The schema to register. */
    SchemaText schema();

    /** @param stored the job's codec, or for a key its {@link Codec#forKeys} */
    byte[] write(T value, Codec<T> stored);
}
