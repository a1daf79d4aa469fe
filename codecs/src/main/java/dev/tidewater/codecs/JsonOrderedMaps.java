package dev.tidewater.codecs;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.type.WritableTypeId;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import com.fasterxml.jackson.databind.ser.ContextualSerializer;
import com.fasterxml.jackson.databind.ser.std.MapSerializer;
import com.fasterxml.jackson.databind.type.MapType;
import com.fasterxml.jackson.databind.type.TypeFactory;
import java.io.IOException;
import java.io.StringWriter;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Writes maps in another order than the mapper would. In a value, a map keeps its own where that is part of its declared type. */
final class JsonOrderedMaps extends JsonSerializer<Map<?, ?>> implements ContextualSerializer {
    /** Lists a map's keys in the order in which to write them. */
    private interface Order {
        Collection<?> of(Map<?, ?> map, MapSerializer plain) throws IOException;
    }

    private final MapSerializer plain;
    private final Predicate<@Nullable BeanProperty> applies;
    private final Order order;

    private JsonOrderedMaps(MapSerializer plain, Predicate<@Nullable BeanProperty> applies, Order order) {
        this.plain = plain;
        this.applies = applies;
        this.order = order;
    }

    static ObjectMapper keptIn(ObjectMapper mapper, Class<?> root) {
        return orderedIn(
                mapper,
                JsonOrderedMaps::isOrdered,
                property -> property == null
                        ? holdsOrdered(mapper.constructType(root))
                        : holdsOrdered(property.getType()) || isReadInOrder(property),
                (map, any) -> map.keySet());
    }

    /** For the keys of a mapper that sorts no maps, and so may be given one whose keys cannot be compared. */
    static ObjectMapper allSortedIn(ObjectMapper mapper) {
        return orderedIn(mapper, any -> true, any -> true, (map, plain) -> sorted(map, plain, mapper))
                .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS);
    }

    private static Collection<?> sorted(Map<?, ?> map, MapSerializer plain, ObjectMapper mapper) throws IOException {
        SerializerProvider provider = mapper.getSerializerProviderInstance();
        Map<Object, String> names = new HashMap<>();
        for (Object key : map.keySet()) {
            StringWriter name = new StringWriter();
            try (JsonGenerator out = mapper.createGenerator(name)) {
                out.writeStartObject();
                writerOf(key, plain, provider).serialize(key, out, provider);
                out.writeNull();
            }
            names.put(key, name.toString());
        }
        return map.keySet().stream().sorted(Comparator.comparing(names::get)).toList();
    }

    @SuppressWarnings("unchecked") // It is the serializer of that map's keys.
    private static JsonSerializer<Object> writerOf(
            @Nullable Object key, MapSerializer plain, SerializerProvider provider) throws JsonMappingException {
        return key == null
                ? provider.findNullKeySerializer(TypeFactory.unknownType(), null)
                : (JsonSerializer<Object>) plain.getKeySerializer();
    }

    private static ObjectMapper orderedIn(
            ObjectMapper mapper, Predicate<JavaType> wanted, Predicate<@Nullable BeanProperty> applies, Order order) {
        BeanSerializerModifier modifier = new BeanSerializerModifier() {
            private static final long serialVersionUID = 1;

            @Override
            public JsonSerializer<?> modifyMapSerializer(
                    SerializationConfig config, MapType type, BeanDescription bean, JsonSerializer<?> plain) {
                return plain instanceof MapSerializer jacksons && wanted.test(type)
                        ? new JsonOrderedMaps(jacksons, applies, order)
                        : plain;
            }
        };
        return JsonMembers.copyOf(mapper)
                .registerModule(new SimpleModule("ordered maps").setSerializerModifier(modifier));
    }

    @Override
    public JsonSerializer<?> createContextual(SerializerProvider provider, @Nullable BeanProperty property)
            throws JsonMappingException {
        JsonSerializer<?> inContext = plain.createContextual(provider, property);
        return applies.test(property) && inContext instanceof MapSerializer jacksons
                ? new JsonOrderedMaps(jacksons, applies, order)
                : inContext;
    }

    private static boolean isOrdered(JavaType type) {
        return type.isTypeOrSubTypeOf(LinkedHashMap.class)
                || type.getRawClass().getName().equals("java.util.SequencedMap");
    }

    private static boolean holdsOrdered(JavaType type) {
        return isOrdered(type) || (type.getContentType() != null && holdsOrdered(type.getContentType()));
    }

    private static boolean isReadInOrder(BeanProperty property) {
        JsonDeserialize reading = property.getAnnotation(JsonDeserialize.class);
        return reading != null && LinkedHashMap.class.isAssignableFrom(reading.as());
    }

    @Override
    public boolean isEmpty(SerializerProvider provider, Map<?, ?> map) {
        return plain.isEmpty(provider, map);
    }

    @Override
    public void serialize(Map<?, ?> map, JsonGenerator out, SerializerProvider provider) throws IOException {
        plain.serialize(pinned(map), out, provider);
    }

    @Override
    public void serializeWithType(Map<?, ?> map, JsonGenerator out, SerializerProvider provider, TypeSerializer types)
            throws IOException {
        WritableTypeId id = types.writeTypePrefix(out, types.typeId(map, JsonToken.START_OBJECT));
        plain.serializeWithoutTypeInfo(pinned(map), out, provider);
        types.writeTypeSuffix(out, id);
    }

    /** Jackson leaves a map as it is only if that is a sorted one, so this one is sorted by position. */
    private Map<?, ?> pinned(Map<?, ?> map) throws IOException {
        Map<Object, Integer> positions = new HashMap<>();
        order.of(map, plain).forEach(key -> positions.put(key, positions.size()));
        Map<Object, Object> pinned = new TreeMap<>(Comparator.comparingInt(key -> positions.getOrDefault(key, -1)));
        pinned.putAll(map);
        return pinned;
    }
}
