package dev.tidewater.api;

import java.util.List;
import java.util.OptionalInt;

/**
 * A codec whose records name a schema that another system keeps, such as a schema registry. No method may wait for that system. Until
 * it has answered, they throw an {@link UnknownSchemaException} that is {@linkplain UnknownSchemaException#isPending pending}.
 *
 * <p>Only {@link #decodeInput} and {@link #encodeOutput} deal in such records. {@link #encode} and {@link #decode} have a form of
 * their own, so that state and internal topics can be read without that system.
 */
public interface RemoteSchemaCodec<T> extends Codec<T> {
    /** The codec that writes the keys or the values of this topic. Each call must return an equal codec. */
    RemoteSchemaCodec<T> forOutput(String topic, boolean isKey);

    /**
     * The codec for an output's keys, which gives each the bytes that earlier versions of the job gave it. Each call must return an equal codec.
     *
     * @param areUpserts whether a record must replace the earlier ones of its key
     */
    default RemoteSchemaCodec<T> keepingPublishedKeys(boolean areUpserts) {
        return this;
    }

    /**
     * Tells the codec of an output's keys which ids the job has written them with under its {@link #outputSubject}, oldest first.
     * It is to write that of its own schema if that is among them, or else the first whose schema has its key.
     * This comes before {@link #requireOutputSchema}, and has no effect once that has returned.
     */
    default void onPublishedWith(List<Integer> schemaIds) {}

    /** The name under which the job records {@link #outputSchemaId}. It tells the key types of one topic apart. */
    default String outputSubject() {
        return "";
    }

    /** The id that {@link #encodeOutput} writes, for the job to record. It is asked only after {@link #requireOutputSchema} has returned. */
    default OptionalInt outputSchemaId() {
        return OptionalInt.empty();
    }

    @Override
    default boolean readsSeveralSchemas() {
        return true;
    }

    /**
     * Returns once {@link #encodeOutput} has all that it needs, and always does so from then on. A stage runs none of the job's
     * functions until then.
     *
     * @throws UnknownSchemaException if it is still waiting
     */
    void requireOutputSchema();
}
