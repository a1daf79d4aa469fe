package dev.tidewater.codecs;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tidewater.api.Codec;
import java.util.List;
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
        return json::decodeInput;
    }

    @Override
    public SchemaText schema() {
        return new SchemaText(type(), schemaText.get());
    }

    @Override
    public Optional<byte[]> pathIn(SchemaText earlier) {
        return rulesOf(earlier.text()).equals(rulesOf(schemaText.get())) ? Optional.of(path()) : Optional.empty();
    }

    private static JsonNode rulesOf(String schema) {
        try {
            JsonNode rules = new ObjectMapper().readTree(schema);
            removeRemarks(rules);
            return rules;
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException("it is not JSON: " + e.getOriginalMessage(), e);
        }
    }

    /** A property of one of these names is an object, and so stays. */
    private static void removeRemarks(JsonNode schema) {
        for (String remark : List.of("title", "description", "$comment")) {
            if (schema instanceof ObjectNode object && object.path(remark).isTextual()) {
                object.remove(remark);
            }
        }
        schema.forEach(JsonInRegistry::removeRemarks);
    }

    @Override
    public byte[] write(T value, Codec<T> stored) {
        return stored.encodeOutput(value);
    }
}
