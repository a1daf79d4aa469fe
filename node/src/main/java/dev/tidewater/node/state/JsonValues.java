package dev.tidewater.node.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamWriteConstraints;
import dev.tidewater.api.Codec;
import dev.tidewater.engine.port.JobFailure;
import java.io.IOException;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Shows whatever a job's codecs decode, so that a codec needs no second encoding for people. Records and plain objects
 * are their fields. Any other class that describes itself, as those of Avro and Protobuf do, is taken at its word.
 */
final class JsonValues {
    /** A value may be as deep as Jackson allows by default, and is shown inside an answer or a line. */
    private static final int DEEPEST_DOCUMENT = StreamReadConstraints.DEFAULT_MAX_DEPTH + 16;

    static final JsonFactory FACTORY = JsonFactory.builder()
            .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(DEEPEST_DOCUMENT)
                    .build())
            .streamWriteConstraints(StreamWriteConstraints.builder()
                    .maxNestingDepth(DEEPEST_DOCUMENT)
                    .build())
            .build();

    /** The field that names a record's class, if it is a case of a sealed interface. No Java field can have this name. */
    static final String CASE = "@type";

    /** More than {@code Codecs.record} stores. */
    private static final int DEEPEST = 160;

    /** Parts that are shared are shown each time, so a few bytes could become any amount of JSON. */
    private static final int MAX_BYTES_PER_BYTE = 64;

    private static final int MIN_LIMIT = 1 << 20;
    private static final int GREATEST_LIMIT = 32 << 20;

    private JsonValues() {}

    /** Bytes that have no codec, or that it refuses, or whose value cannot be shown, are shown as they are. */
    static void write(JsonGenerator out, @Nullable Codec<?> codec, byte[] bytes, int offset, int length)
            throws IOException {
        Object value;
        try {
            value = codec == null ? null : codec.decode(bytes, offset, length);
        } catch (Throwable e) {
            writeFailure(out, e, bytes, offset, length);
            return;
        }
        if (value == null) {
            writeBytes(out, Arrays.copyOfRange(bytes, offset, offset + length), Optional.empty());
        } else if (value instanceof CharSequence
                || value instanceof Number
                || !copyIfJson(out, bytes, offset, length)) {
            writeDecoded(out, value, bytes, offset, length);
        }
    }

    /** Shows a value or else, if its own code throws or it has no end, the bytes that it came from. */
    static void writeDecoded(JsonGenerator out, @Nullable Object value, byte[] bytes, int offset, int length)
            throws IOException {
        if (value == null || value instanceof String || value instanceof Long || value instanceof byte[]) {
            write(out, value, List.of());
            return;
        }
        LimitedBuffer shown =
                new LimitedBuffer(Math.clamp((long) MAX_BYTES_PER_BYTE * length, MIN_LIMIT, GREATEST_LIMIT), _ -> true);
        try (JsonGenerator apart = FACTORY.createGenerator(shown)) {
            write(apart, value, List.of());
        } catch (Throwable e) {
            writeFailure(out, e, bytes, offset, length);
            return;
        }
        out.writeRawValue(new String(shown.toByteArray(), UTF_8));
    }

    /** For what is known to be a tree, and has none of a job's objects. */
    static void write(JsonGenerator out, @Nullable Object value) throws IOException {
        write(out, value, List.of());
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

    /** @param path the objects that hold this one. A reference back to one of them is shown as "...". */
    private static void write(JsonGenerator out, @Nullable Object value, List<Object> path) throws IOException {
        switch (value) {
            case null -> out.writeNull();
            case Object _ when path.size() > DEEPEST || isAmong(value, path) -> out.writeString("...");
            case Boolean flag -> out.writeBoolean(flag);
            case Double number -> out.writeNumber(number);
            case Float number -> out.writeNumber(number);
            case Number number -> out.writeNumber(number.toString());
            case Enum<?> constant -> out.writeString(constant.name());
            case CharSequence text -> out.writeString(text.toString());
            case byte[] bytes -> writeBytes(out, bytes, Optional.empty());
            case Optional<?> optional -> write(out, optional.orElse(null), with(path, optional));
            case Collection<?> items -> writeArray(out, items.toArray(), with(path, items));
            case Map<?, ?> map -> writeObject(out, map, with(path, map));
            case Object array when array.getClass().isArray() -> writeArray(out, array, with(path, array));
            case Object plain
            when plain instanceof Record || !describesItself(plain) ->
                writeObject(out, fieldsOf(plain), with(path, plain));
            default -> {
                byte[] text = value.toString().getBytes(UTF_8);
                if (!copyIfJson(out, text, 0, text.length)) {
                    out.writeString(value.toString());
                }
            }
        }
    }

    private static void writeObject(JsonGenerator out, Map<?, ?> fields, List<Object> path) throws IOException {
        out.writeStartObject();
        for (Map.Entry<?, ?> entry : fields.entrySet()) {
            out.writeFieldName(String.valueOf(entry.getKey()));
            write(out, entry.getValue(), path);
        }
        out.writeEndObject();
    }

    private static void writeArray(JsonGenerator out, Object array, List<Object> path) throws IOException {
        out.writeStartArray();
        for (int i = 0; i < Array.getLength(array); i++) {
            write(out, Array.get(array, i), path);
        }
        out.writeEndArray();
    }

    @SuppressWarnings("ReferenceEquality") // An equal part is no cycle, and equals could follow one.
    private static boolean isAmong(Object value, List<Object> path) {
        for (Object holder : path) {
            if (holder == value) {
                return true;
            }
        }
        return false;
    }

    private static List<Object> with(List<Object> path, Object holder) {
        List<Object> longer = new ArrayList<>(path.size() + 1);
        longer.addAll(path);
        longer.add(holder);
        return longer;
    }

    private static void writeFailure(JsonGenerator out, Throwable thrown, byte[] bytes, int offset, int length)
            throws IOException {
        String why = thrown instanceof LimitedBuffer.FullException
                ? thrown.getMessage()
                : JobFailure.of(thrown).toString();
        writeBytes(out, Arrays.copyOfRange(bytes, offset, offset + length), Optional.ofNullable(why));
    }

    private static boolean describesItself(Object value) {
        return !value.toString().equals(value.getClass().getName() + "@" + Integer.toHexString(value.hashCode()));
    }

    private static Map<String, @Nullable Object> fieldsOf(Object value) {
        Map<String, @Nullable Object> fields = new LinkedHashMap<>();
        if (value instanceof Record
                && Arrays.stream(value.getClass().getInterfaces()).anyMatch(Class::isSealed)) {
            fields.put(CASE, value.getClass().getSimpleName());
        }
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
