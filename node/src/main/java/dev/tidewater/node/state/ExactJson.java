package dev.tidewater.node.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.engine.port.JobFailure;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A field of an export that an import turns back into the same bytes. What {@link JsonValues} shows is meant for people and can lose
 * something. Where it would, the bytes follow in a second field, which counts for as long as the first has not been edited.
 */
final class ExactJson {
    private static final String BYTES = "_bytes";

    /** These share a class, which cannot tell their types. */
    private static final Map<Codec<?>, Type> FIXED_WIDTH = Map.of(
            Codecs.INT, Integer.class,
            Codecs.KAFKA_INT, Integer.class,
            Codecs.KAFKA_LONG, Long.class,
            Codecs.SHORT, Short.class,
            Codecs.DOUBLE, Double.class,
            Codecs.FLOAT, Float.class,
            Codecs.BOOLEAN, Boolean.class);

    private record Shown(byte[] bytes, String json, boolean isExact) {}

    private final Codec<Object> codec;
    private final Optional<Type> type;

    /** Whether it may store a number in less room than its Java type has. The API's codecs do not, and JSON is compared as it is. */
    private final boolean mayNarrow;

    /** Once a value has failed to come back, the rest are not tried, since failing is slow. */
    private boolean isLossy;

    /** A key comes again on each of its lines. */
    private @Nullable Shown last;

    @SuppressWarnings("unchecked") // A value of another type fails in the codec.
    ExactJson(Codec<?> codec) {
        this.codec = (Codec<Object>) codec;
        this.type = typeOf(codec);
        this.mayNarrow = !codec.getClass().getPackageName().equals(Codec.class.getPackageName())
                && !codec.format().equals("json");
    }

    /** Only one thread may write. */
    void write(JsonGenerator out, String field, byte[] bytes) throws IOException {
        if (last == null || !Arrays.equals(last.bytes(), bytes)) {
            byte[] shown = show(bytes);
            last = new Shown(bytes, new String(shown, UTF_8), !isLossy && comesBack(shown, bytes));
        }
        out.writeFieldName(field);
        out.writeRawValue(last.json());
        if (!last.isExact()) {
            out.writeBinaryField(field + BYTES, bytes);
        }
    }

    /** Any thread may read. Throws {@link IllegalArgumentException} unless the field holds something that the codec reads. */
    byte[] read(Map<?, ?> line, String field) {
        Object json = line.get(field);
        if (!line.containsKey(field)) {
            throw new IllegalArgumentException("it has no \"" + field + "\"");
        }
        try {
            if (line.get(field + BYTES) instanceof String text) {
                byte[] exported = Base64.getDecoder().decode(text);
                Class<?> found = decode(exported).getClass();
                byte[] shown = show(exported);
                Object unedited = JsonTree.parse(shown, 0, shown.length);
                // An export of an earlier build names no cases.
                return Objects.equals(json, unedited)
                                || Objects.equals(json, JsonTree.without(JsonValues.CASE, unedited))
                        ? exported
                        : rebuild(json, type.or(() -> Optional.of(found)));
            }
            return rebuild(json, type);
        } catch (IOException | RuntimeException e) {
            String why = e instanceof IllegalArgumentException || e instanceof BadRecordException
                    ? e.getMessage()
                    : e.toString();
            throw new IllegalArgumentException("its \"" + field + "\" does not suit its codec: " + why, e);
        }
    }

    /** Whether what {@link #read} returned stood in the line as bytes. */
    static boolean wereGiven(Map<?, ?> line, String field, byte[] read) {
        return JsonBinder.bytesOf(line.get(field)).isPresent()
                || Base64.getEncoder().encodeToString(read).equals(line.get(field + BYTES));
    }

    private boolean comesBack(byte[] shown, byte[] bytes) {
        try {
            Object json = JsonTree.parse(shown, 0, shown.length);
            // A node that exports must not feed a binary codec text, which it could take for a huge length.
            boolean isStoredAsJson = Arrays.equals(shown, bytes);
            return Arrays.equals(bytes, encode(json, type, isStoredAsJson));
        } catch (Throwable e) {
            JobFailure.passOnIfFatal(e);
            // JSON of an earlier layout says nothing about the next value.
            isLossy = !codec.format().equals("json");
            return false;
        }
    }

    private byte[] rebuild(@Nullable Object json, Optional<Type> as) throws IOException {
        byte[] bytes = encode(json, as, true);
        if (mayNarrow) {
            byte[] shown = show(bytes);
            ExactNumbers.requireSame(json, JsonTree.parse(shown, 0, shown.length));
        }
        return bytes;
    }

    private byte[] encode(@Nullable Object json, Optional<Type> as, boolean mayBeJson) throws IOException {
        Optional<byte[]> raw = JsonBinder.bytesOf(json);
        if (raw.isPresent() && !as.equals(Optional.of(byte[].class))) {
            decode(raw.get());
            return raw.get();
        }
        if (codec.format().equals("json")) {
            byte[] bytes = codec.encode(decode(JsonTree.toBytes(json)));
            Object stored = JsonTree.parse(bytes, 0, bytes.length);
            JsonTree.requireSameFields(json, stored);
            ExactNumbers.requireSame(json, stored);
            return bytes;
        }
        try {
            Type known = as.orElseThrow(() ->
                    new IllegalArgumentException("its class is not known, so give its bytes as {\"base64\":\"...\"}"));
            return codec.encode(Optional.ofNullable(JsonBinder.bind(json, known))
                    .orElseThrow(() -> new IllegalArgumentException("it cannot be null")));
        } catch (IllegalArgumentException e) {
            return (mayBeJson ? asStoredJson(json) : Optional.<byte[]>empty()).orElseThrow(() -> e);
        }
    }

    /** What is stored as JSON is shown as it is. A binary codec may make something of any bytes, but it does not write JSON. */
    private Optional<byte[]> asStoredJson(@Nullable Object json) {
        if (!(json instanceof Map<?, ?> || json instanceof List<?>)) {
            return Optional.empty();
        }
        try {
            byte[] bytes = codec.encode(decode(JsonTree.toBytes(json)));
            return json.equals(JsonTree.parse(bytes, 0, bytes.length)) ? Optional.of(bytes) : Optional.empty();
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            return Optional.empty();
        }
    }

    private Object decode(byte[] bytes) {
        return codec.decode(bytes, 0, bytes.length);
    }

    private byte[] show(byte[] bytes) throws IOException {
        ByteArrayOutputStream shown = new ByteArrayOutputStream();
        try (JsonGenerator out = JsonValues.FACTORY.createGenerator(shown)) {
            JsonValues.write(out, codec, bytes, 0, bytes.length);
        }
        return shown.toByteArray();
    }

    /** What its {@code decode} is declared to return or, if the codec is generic, the one class that it was given. */
    private static Optional<Type> typeOf(Codec<?> codec) {
        try {
            Type declared = FIXED_WIDTH.getOrDefault(
                    codec,
                    codec.getClass()
                            .getMethod("decode", byte[].class, int.class, int.class)
                            .getGenericReturnType());
            if (declared instanceof ParameterizedType generic
                    && generic.getRawType() instanceof Class<?> raw
                    && raw.isRecord()
                    && generic.getActualTypeArguments().length == 1
                    && generic.getActualTypeArguments()[0] instanceof TypeVariable<?>
                    && codec.parts().size() == 1) {
                // It wraps the values of another codec, as the cell of a window does.
                return Optional.of(typeOf(codec.parts().getFirst())
                        .<Type>map(content -> new JsonBinder.Filled(raw, content))
                        .orElse(declared));
            }
            if (!(declared instanceof TypeVariable<?>) && !declared.equals(Object.class)) {
                return Optional.of(declared);
            }
            List<Field> given = Arrays.stream(codec.getClass().getDeclaredFields())
                    .filter(field -> field.getType() == Class.class
                            && !Modifier.isStatic(field.getModifiers())
                            && field.trySetAccessible())
                    .toList();
            return given.size() == 1
                    ? Optional.ofNullable((Type) given.getFirst().get(codec))
                    : Optional.empty();
        } catch (ReflectiveOperationException e) {
            return Optional.empty();
        }
    }
}
