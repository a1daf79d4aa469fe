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
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import com.fasterxml.jackson.databind.ser.ContextualSerializer;
import com.fasterxml.jackson.databind.ser.std.MapSerializer;
import com.fasterxml.jackson.databind.type.MapType;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Writes a map in its own order where that order is part of its declared type. The mapper sorts every other map by its keys. */
final class JsonOrderedMaps extends JsonSerializer<Map<?, ?>> implements ContextualSerializer {
    private final MapSerializer plain;
    private final JavaType root;

    private JsonOrderedMaps(MapSerializer plain, JavaType root) {
        this.plain = plain;
        this.root = root;
    }

    static ObjectMapper keptIn(ObjectMapper mapper, Class<?> root) {
        BeanSerializerModifier modifier = new BeanSerializerModifier() {
            private static final long serialVersionUID = 1;

            @Override
            public JsonSerializer<?> modifyMapSerializer(
                    SerializationConfig config, MapType type, BeanDescription bean, JsonSerializer<?> plain) {
                return plain instanceof MapSerializer jacksons && isOrdered(type)
                        ? new JsonOrderedMaps(jacksons, config.constructType(root))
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
        boolean isOrdered =
                property == null ? holdsOrdered(root) : holdsOrdered(property.getType()) || isReadInOrder(property);
        return isOrdered && inContext instanceof MapSerializer jacksons
                ? new JsonOrderedMaps(jacksons, root)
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
    private static Map<?, ?> pinned(Map<?, ?> map) {
        Map<Object, Integer> positions = new HashMap<>();
        map.keySet().forEach(key -> positions.put(key, positions.size()));
        Map<Object, Object> pinned = new TreeMap<>(Comparator.comparingInt(key -> positions.getOrDefault(key, -1)));
        pinned.putAll(map);
        return pinned;
    }
}
