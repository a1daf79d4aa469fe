package dev.tidewater.codecs;

import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.jsonFormatVisitors.JsonArrayFormatVisitor;
import com.fasterxml.jackson.databind.jsonFormatVisitors.JsonBooleanFormatVisitor;
import com.fasterxml.jackson.databind.jsonFormatVisitors.JsonFormatVisitable;
import com.fasterxml.jackson.databind.jsonFormatVisitors.JsonFormatVisitorWrapper;
import com.fasterxml.jackson.databind.jsonFormatVisitors.JsonIntegerFormatVisitor;
import com.fasterxml.jackson.databind.jsonFormatVisitors.JsonMapFormatVisitor;
import com.fasterxml.jackson.databind.jsonFormatVisitors.JsonNumberFormatVisitor;
import com.fasterxml.jackson.databind.jsonFormatVisitors.JsonObjectFormatVisitor;
import com.fasterxml.jackson.databind.jsonFormatVisitors.JsonStringFormatVisitor;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Works out a JSON Schema from what a type's serializers say that they write. Where they do not say, as for a polymorphic or a
 * recursive type, it allows anything. Every worker must come to the same text, so properties are sorted.
 */
final class JsonSchemas extends JsonFormatVisitorWrapper.Base {
    private final ObjectNode schema = JsonNodeFactory.instance.objectNode();
    private final Map<String, ObjectNode> properties = new TreeMap<>();
    private final Set<JavaType> enclosing;
    private final boolean mayBeNull;

    private JsonSchemas(SerializerProvider provider, Set<JavaType> enclosing, boolean mayBeNull) {
        super(provider);
        this.enclosing = enclosing;
        this.mayBeNull = mayBeNull;
    }

    static String of(Class<?> type, ObjectMapper mapper) {
        SerializerProvider provider = mapper.getSerializerProviderInstance();
        JavaType root = mapper.constructType(type);
        ObjectNode schema = JsonNodeFactory.instance
                .objectNode()
                .put("$schema", "http://json-schema.org/draft-07/schema#")
                .put("title", type.getSimpleName());
        try {
            return schema.setAll(new JsonSchemas(provider, new HashSet<>(), false)
                            .describe(provider.findValueSerializer(root, null), root))
                    .toString();
        } catch (JsonMappingException e) {
            throw new IllegalArgumentException(
                    "cannot work out a JSON Schema for " + type.getName() + "; give one to in(registry, schema)", e);
        }
    }

    private ObjectNode describe(JsonFormatVisitable serializer, JavaType type) throws JsonMappingException {
        if (type.hasRawClass(byte[].class)) {
            // Its serializer claims to write an array, and writes Base64.
            is("string");
        } else if (getProvider().findTypeSerializer(type) == null && enclosing.add(type)) {
            serializer.acceptJsonFormatVisitor(this, type);
            enclosing.remove(type);
        }
        if (!properties.isEmpty()) {
            schema.putObject("properties").setAll(properties);
        }
        return schema;
    }

    private ObjectNode describePart(JsonFormatVisitable serializer, JavaType type) throws JsonMappingException {
        return new JsonSchemas(getProvider(), enclosing, !type.isPrimitive()).describe(serializer, type);
    }

    @Override
    public JsonObjectFormatVisitor expectObjectFormat(JavaType type) {
        is("object");
        // A registry lets a property be added only to a schema that allows no others.
        if (type.isRecordType() && getProvider().getConfig().introspect(type).findAnyGetter() == null) {
            schema.put("additionalProperties", false);
        }
        return new JsonObjectFormatVisitor.Base(getProvider()) {
            @Override
            public void property(BeanProperty property) throws JsonMappingException {
                optionalProperty(property);
            }

            @Override
            public void optionalProperty(BeanProperty property) throws JsonMappingException {
                BeanPropertyWriter writer = property instanceof BeanPropertyWriter plain ? plain : null;
                if (writer == null || writer.isUnwrapping() || writer.getTypeSerializer() != null) {
                    schema.remove("additionalProperties");
                    return;
                }
                JsonSerializer<?> serializer = writer.hasSerializer()
                        ? writer.getSerializer()
                        : getProvider().findValueSerializer(writer.getType(), writer);
                properties.put(writer.getName(), describePart(serializer, writer.getType()));
            }
        };
    }

    @Override
    public JsonArrayFormatVisitor expectArrayFormat(JavaType type) {
        is("array");
        return new JsonArrayFormatVisitor.Base(getProvider()) {
            @Override
            public void itemsFormat(JsonFormatVisitable serializer, JavaType element) throws JsonMappingException {
                schema.set("items", describePart(serializer, element));
            }
        };
    }

    @Override
    public @Nullable JsonMapFormatVisitor expectMapFormat(JavaType type) {
        is("object");
        return null;
    }

    @Override
    public @Nullable JsonStringFormatVisitor expectStringFormat(JavaType type) {
        is("string");
        return null;
    }

    @Override
    public @Nullable JsonNumberFormatVisitor expectNumberFormat(JavaType type) {
        is("number");
        return null;
    }

    /** Some times claim to be whole, and have a fraction. */
    @Override
    public @Nullable JsonIntegerFormatVisitor expectIntegerFormat(JavaType type) {
        is(type.getRawClass().getName().startsWith("java.time.") ? "number" : "integer");
        return null;
    }

    @Override
    public @Nullable JsonBooleanFormatVisitor expectBooleanFormat(JavaType type) {
        is("boolean");
        return null;
    }

    private void is(String kind) {
        if (mayBeNull) {
            schema.putArray("type").add(kind).add("null");
        } else {
            schema.put("type", kind);
        }
    }
}
