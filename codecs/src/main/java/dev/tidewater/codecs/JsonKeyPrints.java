package dev.tidewater.codecs;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializerBase;
import com.fasterxml.jackson.databind.util.ClassUtil;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.Array;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Date;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * Has Jackson write the awkward values of each of a key's fields, and hashes the bytes. So a setting counts wherever it was made, and only
 * if it bears on that field. Jobs store the prints, so the values here must never change.
 */
final class JsonKeyPrints {
    /** A generic type can unfold for ever. */
    private static final int MAX_DEPTH = 8;

    private static final String TEXT = "a/<\"\u001f\u00e9\u2028\ud83d\ude00";
    private static final OffsetDateTime TIME = OffsetDateTime.parse("2001-02-03T04:05:06.007008009+10:00");

    private static final List<Object> SCALARS = List.of(
            "",
            TEXT,
            '\u00e9',
            true,
            (byte) -1,
            (short) -1,
            -1,
            Long.MIN_VALUE,
            1e10f,
            2e23,
            Double.NaN,
            new BigDecimal("1E+3"),
            new BigDecimal("1.10"),
            new UUID(-1, 1));

    /** Only for a field of their very type. Times need a jar that a job may add later, and an array's text differs in each JVM. */
    private static final List<Object> OF_EXACT_TYPES = List.of(
            new byte[] {-5, -1},
            Date.from(TIME.toInstant()),
            Instant.from(TIME),
            LocalDate.from(TIME),
            LocalDateTime.from(TIME),
            ZonedDateTime.from(TIME),
            TIME,
            Duration.ofMillis(1001));

    /** Jackson tells only a subclass which values it leaves out. */
    private static final class Omissions extends BeanPropertyWriter {
        private static final long serialVersionUID = 1;

        Omissions(BeanPropertyWriter property) {
            super(property);
        }

        String describe() {
            Object left = _suppressableValue;
            String nulls = willSuppressNulls() && !getType().isPrimitive() ? "null" : "";
            if (left == MARKER_FOR_EMPTY) {
                Class<?> type = boxed(getType());
                boolean isNeverEmpty = type.isEnum() || type == Boolean.class || Number.class.isAssignableFrom(type);
                return nulls + (isNeverEmpty || type.isRecord() ? "" : ",empty");
            }
            boolean isPlain = left instanceof Number || left instanceof String || left instanceof Boolean;
            return nulls + (left == null ? "" : isPlain ? ",=" + left : ",others");
        }
    }

    private final ObjectMapper mapper;
    private final SerializerProvider provider;
    private final Map<String, String> prints = new TreeMap<>();
    private final Set<JavaType> seen = new HashSet<>();

    private JsonKeyPrints(ObjectMapper mapper) {
        this.mapper = mapper;
        this.provider = mapper.getSerializerProviderInstance();
    }

    /** The path of the whole key is empty. */
    static Map<String, String> of(Class<?> type, ObjectMapper mapper) {
        JsonKeyPrints all = new JsonKeyPrints(mapper);
        JavaType root = mapper.constructType(type);
        all.prints.put("", all.printOf(root, null));
        all.addFieldsOf(root, "", 0);
        return all.prints;
    }

    private void addFieldsOf(JavaType type, String path, int depth) {
        if (depth == MAX_DEPTH || !seen.add(type)) {
            return;
        }
        writtenAs(type).ifPresent(plain -> {
            prints.put(path + "()", printOf(plain, null));
            addFieldsOf(plain, path + "()", depth + 1);
        });
        Map<String, BeanPropertyWriter> properties = propertiesOf(type);
        JsonFields.membersOf(type, mapper).forEach((name, member) -> {
            String inner = path.isEmpty() ? name : path + "." + name;
            if (properties.containsKey(name) || hasKeysOtherThanText(type)) {
                prints.put(inner, printOf(member, properties.get(name)));
            }
            addFieldsOf(member, inner, depth + 1);
        });
        new TreeMap<>(properties).forEach((name, property) -> {
            if (property.isUnwrapping()) {
                addFieldsOf(property.getType(), path.isEmpty() ? name : path + "." + name, depth + 1);
            }
        });
        AnnotatedMember others =
                mapper.getSerializationConfig().introspect(type).findAnyGetter();
        if (others != null) {
            prints.put(path + "*", printOf(others.getType(), null));
            addFieldsOf(others.getType(), path + "*", depth + 1);
        }
    }

    /** The maps that are tried have text for keys, so Jackson refuses them for such a type. */
    private static boolean hasKeysOtherThanText(JavaType type) {
        return type.isMapLikeType() && !type.getKeyType().getRawClass().isAssignableFrom(String.class);
    }

    /** Whether it is written as its {@code toString()}, and no value of it can be made up. */
    private boolean isOpaqueText(JavaType type, @Nullable BeanPropertyWriter property) {
        try {
            return valuesOf(type, 0).isEmpty()
                    && (property != null && property.hasSerializer()
                                    ? property.getSerializer()
                                    : provider.findValueSerializer(type))
                            instanceof ToStringSerializerBase;
        } catch (JsonMappingException e) {
            // A type that cannot be written says so when it is asked to be.
            return false;
        }
    }

    /** The type of the value that Jackson writes in a wrapper's place. */
    private Optional<JavaType> writtenAs(JavaType type) {
        if (type.hasRawClass(Optional.class)) {
            return Optional.of(type.containedTypeOrUnknown(0));
        }
        return isOpaqueText(type, null)
                ? Optional.of(mapper.constructType(String.class))
                : Optional.ofNullable(
                                mapper.getSerializationConfig().introspect(type).findJsonValueAccessor())
                        .map(AnnotatedMember::getType);
    }

    private Map<String, BeanPropertyWriter> propertiesOf(JavaType type) {
        Map<String, BeanPropertyWriter> properties = new HashMap<>();
        try {
            provider.findValueSerializer(type).properties().forEachRemaining(property -> {
                if (property instanceof BeanPropertyWriter writer) {
                    properties.put(Shape.escape(writer.getName()), writer);
                }
            });
        } catch (JsonMappingException e) {
            // A type that cannot be written says so when it is asked to be.
            return Map.of();
        }
        return properties;
    }

    private String printOf(JavaType type, @Nullable BeanPropertyWriter property) {
        CRC32 hash = new CRC32();
        if (property != null) {
            hash.update(new Omissions(property).describe().getBytes(UTF_8));
        }
        if (property != null && property.hasSerializer() && isOpaqueText(type, property)) {
            hash.update(bytesOf(TEXT, mapper.constructType(String.class), null));
        }
        for (Object value : valuesOf(type, 0)) {
            hash.update(bytesOf(value, type, property));
            hash.update(0);
        }
        return Long.toHexString(hash.getValue());
    }

    /** Empty if it is refused. */
    private byte[] bytesOf(Object value, JavaType type, @Nullable BeanProperty property) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (JsonGenerator out = mapper.createGenerator(bytes)) {
            JsonSerializer<Object> serializer = property instanceof BeanPropertyWriter own && own.hasSerializer()
                    ? own.getSerializer()
                    : provider.findPrimaryPropertySerializer(
                            type.isContainerType() ? type : mapper.constructType(value.getClass()), property);
            serializer.serialize(value, out, provider);
        } catch (IOException | RuntimeException e) {
            return new byte[0];
        }
        return bytes.toByteArray();
    }

    private static List<Object> valuesOf(JavaType type, int depth) {
        Class<?> raw = boxed(type);
        List<Object> values = new ArrayList<>(SCALARS);
        OF_EXACT_TYPES.stream().filter(value -> value.getClass() == raw).forEach(values::add);
        if (raw == Object.class) {
            values.addAll(containersOf(null, raw));
        } else if (JsonNode.class.isAssignableFrom(raw)) {
            values.add(tree());
        } else if (type.isContainerType() && depth < MAX_DEPTH) {
            values.addAll(containersOf(null, raw));
            valuesOf(type.getContentType(), depth + 1).forEach(inner -> values.addAll(containersOf(inner, raw)));
        }
        return values.stream().filter(raw::isInstance).toList();
    }

    /** One with this element alone, of the first kind that fits, or of each kind for an {@code Object}. */
    private static List<Object> containersOf(@Nullable Object element, Class<?> type) {
        if (type.isArray()) {
            Object array = Array.newInstance(type.getComponentType(), 1);
            if (element != null) {
                Array.set(array, 0, element);
            }
            return List.of(array);
        }
        List<Object> one = Collections.singletonList(element);
        return Stream.<Object>of(
                        new ArrayList<>(one),
                        new LinkedHashMap<>(Collections.singletonMap(TEXT, element)),
                        new TreeMap<>(Collections.singletonMap(TEXT, element)),
                        new LinkedHashSet<>(one))
                .filter(type::isInstance)
                .limit(type == Object.class ? 2 : 1)
                .toList();
    }

    private static JsonNode tree() {
        ObjectNode tree = JsonNodeFactory.instance.objectNode().putNull("a");
        tree.putArray("b");
        return tree.put("c", TEXT).put("d", 2e23).put("e", new BigDecimal("1E+3"));
    }

    private static Class<?> boxed(JavaType type) {
        return type.isPrimitive() ? ClassUtil.wrapperType(type.getRawClass()) : type.getRawClass();
    }
}
