package dev.tidewater.node.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.tidewater.api.Codec;
import dev.tidewater.engine.port.JobFailure;
import java.io.IOException;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Shows whatever a job's codecs decode, so that a codec needs no second encoding for people. Records and plain objects
 * are their fields. Any other class that describes itself, as those of Avro and Protobuf do, is taken at its word.
 */
final class JsonValues {
    static final JsonFactory FACTORY = new JsonFactory();

    /** Also ends a cycle. */
    private static final int DEEPEST = 32;

    private JsonValues() {}

    /** Bytes that have no codec, or that it refuses, are shown as they are. */
    static void write(JsonGenerator out, @Nullable Codec<?> codec, byte[] bytes, int offset, int length)
            throws IOException {
        Object value;
        try {
            value = codec == null ? null : codec.decode(bytes, offset, length);
        } catch (Throwable thrown) {
            Throwable e = JobFailure.of(thrown);
            writeBytes(out, Arrays.copyOfRange(bytes, offset, offset + length), Optional.of(e.toString()));
            return;
        }
        if (value == null) {
            writeBytes(out, Arrays.copyOfRange(bytes, offset, offset + length), Optional.empty());
        } else if (value instanceof CharSequence
                || value instanceof Number
                || !copyIfJson(out, bytes, offset, length)) {
            write(out, value, 0);
        }
    }

    static void write(JsonGenerator out, @Nullable Object value) throws IOException {
        write(out, value, 0);
    }

    /** Returns false, having written nothing, unless the bytes are one object or array. */
    static boolean copyIfJson(JsonGenerator out, byte[] bytes, int offset, int length) throws IOException {
        if (length < 2 || (bytes[offset] != '{' && bytes[offset] != '[')) {
            return false;
        }
        try (JsonParser in = FACTORY.createParser(bytes, offset, length)) {
            in.nextToken();
            if (in.skipChildren().nextToken() != null) {
                return false;
            }
        } catch (IOException _) {
            return false;
        }
        try (JsonParser in = FACTORY.createParser(bytes, offset, length)) {
            for (JsonToken token = in.nextToken(); token != null; token = in.nextToken()) {
                out.copyCurrentEventExact(in);
            }
        }
        return true;
    }

    private static void write(JsonGenerator out, @Nullable Object value, int depth) throws IOException {
        switch (value) {
            case null -> out.writeNull();
            case Object _ when depth > DEEPEST -> out.writeString("...");
            case Boolean flag -> out.writeBoolean(flag);
            case Double number -> out.writeNumber(number);
            case Float number -> out.writeNumber(number);
            case Number number -> out.writeNumber(number.toString());
            case Enum<?> constant -> out.writeString(constant.name());
            case CharSequence text -> out.writeString(text.toString());
            case byte[] bytes -> writeBytes(out, bytes, Optional.empty());
            case Optional<?> optional -> write(out, optional.orElse(null), depth + 1);
            case Collection<?> items -> write(out, items.toArray(), depth);
            case Map<?, ?> map -> {
                out.writeStartObject();
                for (Map.Entry<?, ?> entry : map.entrySet()) {
                    out.writeFieldName(String.valueOf(entry.getKey()));
                    write(out, entry.getValue(), depth + 1);
                }
                out.writeEndObject();
            }
            case Object array
            when array.getClass().isArray() -> {
                out.writeStartArray();
                for (int i = 0; i < Array.getLength(array); i++) {
                    write(out, Array.get(array, i), depth + 1);
                }
                out.writeEndArray();
            }
            case Object plain
            when plain instanceof Record || !describesItself(plain) -> write(out, fieldsOf(plain), depth);
            default -> {
                byte[] text = value.toString().getBytes(UTF_8);
                if (!copyIfJson(out, text, 0, text.length)) {
                    out.writeString(value.toString());
                }
            }
        }
    }

    private static boolean describesItself(Object value) {
        return !value.toString().equals(value.getClass().getName() + "@" + Integer.toHexString(value.hashCode()));
    }

    private static Map<String, @Nullable Object> fieldsOf(Object value) {
        Map<String, @Nullable Object> fields = new LinkedHashMap<>();
        for (Class<?> type = value.getClass(); type != null; type = type.getSuperclass()) {
            for (Field field : type.getDeclaredFields()) {
                if (!Modifier.isStatic(field.getModifiers()) && !field.isSynthetic() && field.trySetAccessible()) {
                    try {
                        fields.put(field.getName(), field.get(value));
                    } catch (IllegalAccessException e) {
                        throw new IllegalStateException(e);
                    }
                }
            }
        }
        return fields;
    }

    private static void writeBytes(JsonGenerator out, byte[] bytes, Optional<String> error) throws IOException {
        out.writeStartObject();
        out.writeBinaryField("base64", bytes);
        if (error.isPresent()) {
            out.writeStringField("error", error.get());
        }
        out.writeEndObject();
    }
}
