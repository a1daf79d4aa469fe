package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.api.Codec;
import dev.tidewater.api.UnknownSchemaException;
import dev.tidewater.engine.storage.schema.KeyFieldChecks;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A broadcast table's key codec as its copy uses it. A row whose key has an unread field could replace another key's, so it counts as unreadable.
 *
 * @param waits false if the job has always merged such rows; see {@link KeyFieldChecks}
 * @param onMerged is told the field then
 */
record TableKeys<K>(Codec<K> plain, boolean waits, Consumer<String> onMerged) implements Codec<K> {
    @Override
    public K decodeInput(byte[] bytes, int offset, int length) {
        K key = plain.decodeInput(bytes, offset, length);
        Optional<String> field = plain.unreadFieldIn(bytes, offset, length);
        if (field.isPresent() && waits) {
            throw new UnknownSchemaException(
                    new byte[] {bytes[offset]}, "its key has " + KeyFieldChecks.describe(field.get(), true));
        }
        field.ifPresent(onMerged);
        return key;
    }

    @Override
    public K decode(byte[] bytes, int offset, int length) {
        return plain.decode(bytes, offset, length);
    }

    /** A codec may hold back bytes that another JVM would not give. A copy's never leave this one. */
    @Override
    public byte[] encode(K key) {
        try {
            return plain.encode(key);
        } catch (UnknownSchemaException e) {
            if (e.isPending()) {
                throw e;
            }
            return plain.encodeOutput(key);
        }
    }

    @Override
    public Codec<K> canonical() {
        return new TableKeys<>(plain.canonical(), waits, onMerged);
    }
}
