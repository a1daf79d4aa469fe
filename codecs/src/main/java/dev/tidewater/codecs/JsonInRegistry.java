package dev.tidewater.codecs;

import dev.tidewater.api.Codec;
import java.util.function.Supplier;

/** JSON names its own fields, so each record is judged by the codec's rules for inputs, whatever its schema says. */
record JsonInRegistry<T>(Codec<T> json, Supplier<String> schemaText) implements RegistryFormat<T> {
    @Override
    public SchemaRegistry.Type type() {
        return SchemaRegistry.Type.JSON;
    }

    @Override
    public Reader<T> readerOf(SchemaText written) {
        return json::decodeInput;
    }

    @Override
    public SchemaText schema() {
        return new SchemaText(type(), schemaText.get());
    }

    @Override
    public byte[] write(T value, Codec<T> stored) {
        return stored.encodeOutput(value);
    }
}
