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
