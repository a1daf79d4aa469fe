package dev.tidewater.codecs;

import dev.tidewater.api.Codec;
import dev.tidewater.api.UnknownSchemaException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Keeps state in a job's first stage although its key codec names several schemas. That state is found by the sender's bytes, so an
 * input's key of any schema but one waits. It is for a job that has stored such state; a new job needs none.
 */
public final class OneSchemaKeys {
    private OneSchemaKeys() {}

    /** @param id the one that the stored keys have */
    public static <T> Codec<T> of(Codec<T> keys, int id) {
        return of(keys, RegistryFraming.headerOf(id));
    }

    /** @param header with which the stored keys begin, such as the ten bytes of Avro's single-object encoding */
    public static <T> Codec<T> of(Codec<T> keys, byte[] header) {
        return new Pinned<>(keys.forKeys(), HexFormat.of().formatHex(header));
    }

    private record Pinned<T>(Codec<T> keys, String headerInHex) implements Codec<T> {
        @Override
        public T decodeInput(byte[] bytes, int offset, int length) {
            T key = keys.decodeInput(bytes, offset, length);
            byte[] header = Arrays.copyOfRange(bytes, offset, offset + Math.min(length, headerInHex.length() / 2));
            if (!HexFormat.of().formatHex(header).equals(headerInHex)) {
                throw new UnknownSchemaException(
                        header,
                        "Its key would not find the state that is stored under the id in OneSchemaKeys.of(...)."
                                + " To read both ids, start a new job without that call");
            }
            return key;
        }

        @Override
        public Optional<String> unreadFieldIn(byte[] bytes, int offset, int length) {
            return keys.unreadFieldIn(bytes, offset, length);
        }

        @Override
        public Codec<T> forInput(String topic, boolean isKey) {
            return new Pinned<>(keys.forInput(topic, isKey), headerInHex);
        }

        @Override
        public Codec<T> canonical() {
            return new Pinned<>(keys.canonical(), headerInHex);
        }

        @Override
        public byte[] encode(T key) {
            return keys.encode(key);
        }

        @Override
        public byte[] encodeOutput(T key) {
            return keys.encodeOutput(key);
        }

        @Override
        public T decode(byte[] bytes, int offset, int length) {
            return keys.decode(bytes, offset, length);
        }

        @Override
        public List<Codec<?>> parts() {
            return List.of(keys);
        }

        @Override
        public Set<String> olderFormats() {
            return keys.olderFormats();
        }

        @Override
        public String keyFormat() {
            return keys.keyFormat();
        }

        @Override
        public String format() {
            return keys.format();
        }
    }
}
