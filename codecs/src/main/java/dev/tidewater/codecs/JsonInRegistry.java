package dev.tidewater.codecs;

import dev.tidewater.api.Codec;
import java.util.Optional;
import java.util.function.Supplier;

/** JSON names its own fields, so each record is judged by the codec's rules for inputs, whatever its schema says. */
record JsonInRegistry<T>(Codec<T> json, Supplier<String> schemaText) implements RegistryFormat<T> {
    @Override
    public SchemaRegistry.Type type() {
        return SchemaRegistry.Type.JSON;
    }

    @Override
    public Reader<T> readerOf(SchemaText written) {
        return new Reader<>() {
            @Override
            public T read(byte[] bytes, int offset, int length) {
                return json.decodeInput(bytes, offset, length);
            }

            @Override
            public Optional<String> unreadFieldIn(byte[] bytes, int offset, int length) {
                return json.unreadFieldIn(bytes, offset, length);
            }
        };
    }

    @Override
    public SchemaText schema() {
        return new SchemaText(type(), schemaText.get());
    }

    @Override
    public Optional<byte[]> pathIn(SchemaText earlier) {
        return SchemaRemarks.removedFrom(earlier.text()).equals(SchemaRemarks.removedFrom(schemaText.get()))
                ? Optional.of(path())
                : Optional.empty();
    }

    @Override
    public SchemaText essence() {
        return new SchemaText(
                type(), SchemaRemarks.removedFrom(schemaText.get()).toString());
    }

    @Override
    public byte[] write(T value, Codec<T> stored) {
        return stored.encodeOutput(value);
    }
}
