package dev.tidewater.node.state;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** JSON as maps, lists, strings, booleans, nulls and {@link Digits}, which compare as the text does but for spacing and the order of fields. */
final class JsonTree {
    /** A number as it was written, so that nothing is rounded before its type is known. */
    record Digits(String text) {
        @Override
        public String toString() {
            return text;
        }
    }

    private JsonTree() {}

    static @Nullable Object parse(byte[] bytes, int offset, int length) throws IOException {
        try (JsonParser in = JsonValues.FACTORY.createParser(bytes, offset, length)) {
            in.nextToken();
            Object tree = read(in);
            if (in.nextToken() != null) {
                throw new JsonParseException(in, "more follows the value");
            }
            return tree;
        }
    }

    static byte[] toBytes(@Nullable Object tree) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (JsonGenerator out = JsonValues.FACTORY.createGenerator(bytes)) {
            write(out, tree);
        }
        return bytes.toByteArray();
    }

    /** A copy in which no object has that field. */
    static @Nullable Object without(String field, @Nullable Object tree) {
        if (tree instanceof Map<?, ?> fields) {
            Map<Object, @Nullable Object> rest = new LinkedHashMap<>();
            fields.forEach((name, value) -> rest.put(name, without(field, value)));
            rest.remove(field);
            return rest;
        }
        return tree instanceof List<?> items
                ? items.stream().map(item -> without(field, item)).toList()
                : tree;
    }

    /**
     * Throws {@link IllegalArgumentException} if a codec that read one tree and wrote the other has dropped a field or made one up.
     * It may spell a value in its own way, sort a set, and leave out a null.
     */
    static void requireSameFields(@Nullable Object given, @Nullable Object written) {
        if (Objects.equals(given, written)) {
            return;
        }
        findExcess(given, written, false).ifPresent(path -> {
            throw new IllegalArgumentException(
                    "it would lose " + path + ", so correct or remove that; a set takes each element once");
        });
        findExcess(written, given, true).ifPresent(path -> {
            throw new IllegalArgumentException("it lacks " + path + ", so give that, if only as null");
        });
    }

    /** A path that one tree has more often than the other. All the elements of an array have one path. */
    private static Optional<String> findExcess(@Nullable Object tree, @Nullable Object other, boolean withNulls) {
        Map<String, Integer> counts = new LinkedHashMap<>();
        forEachPath(tree, "", withNulls, (path, _) -> counts.merge(path, 1, Integer::sum));
        forEachPath(other, "", withNulls, (path, _) -> counts.merge(path, -1, Integer::sum));
        return counts.keySet().stream()
                .filter(path -> counts.getOrDefault(path, 0) > 0)
                .findFirst();
    }

    static void forEachPath(
            @Nullable Object tree, String path, boolean withNulls, BiConsumer<String, @Nullable Object> action) {
        if (tree != null || withNulls) {
            action.accept(path, tree);
        }
        if (tree instanceof Map<?, ?> fields) {
            fields.forEach((name, value) -> forEachPath(value, path + "." + name, withNulls, action));
        } else if (tree instanceof List<?> items) {
            items.forEach(item -> forEachPath(item, path + "[]", withNulls, action));
        }
    }

    private static @Nullable Object read(JsonParser in) throws IOException {
        return switch (in.currentToken()) {
            case START_OBJECT -> {
                Map<String, @Nullable Object> fields = new LinkedHashMap<>();
                for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
                    if (fields.containsKey(name)) {
                        throw new JsonParseException(in, "the field '" + name + "' is repeated");
                    }
                    in.nextToken();
                    fields.put(name, read(in));
                }
                yield fields;
            }
            case START_ARRAY -> {
                List<@Nullable Object> items = new ArrayList<>();
                while (in.nextToken() != JsonToken.END_ARRAY) {
                    items.add(read(in));
                }
                yield items;
            }
            case VALUE_STRING -> in.getText();
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> new Digits(in.getText());
            case VALUE_TRUE, VALUE_FALSE -> in.getBooleanValue();
            case VALUE_NULL -> null;
            case null, default -> throw new JsonParseException(in, "a value is missing");
        };
    }

    private static void write(JsonGenerator out, @Nullable Object tree) throws IOException {
        switch (tree) {
            case Map<?, ?> fields -> {
                out.writeStartObject();
                for (Map.Entry<?, ?> field : fields.entrySet()) {
                    out.writeFieldName((String) field.getKey());
                    write(out, field.getValue());
                }
                out.writeEndObject();
            }
            case List<?> items -> {
                out.writeStartArray();
                for (Object item : items) {
                    write(out, item);
                }
                out.writeEndArray();
            }
            case Digits digits -> out.writeNumber(digits.text());
            case null, default -> JsonValues.write(out, tree);
        }
    }
}
