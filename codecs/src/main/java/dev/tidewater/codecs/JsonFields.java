package dev.tidewater.codecs;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.AnnotationIntrospector;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.jsonFormatVisitors.JsonArrayFormatVisitor;
import com.fasterxml.jackson.databind.jsonFormatVisitors.JsonBooleanFormatVisitor;
import com.fasterxml.jackson.databind.jsonFormatVisitors.JsonFormatVisitorWrapper;
import com.fasterxml.jackson.databind.jsonFormatVisitors.JsonIntegerFormatVisitor;
import com.fasterxml.jackson.databind.jsonFormatVisitors.JsonMapFormatVisitor;
import com.fasterxml.jackson.databind.jsonFormatVisitors.JsonNumberFormatVisitor;
import com.fasterxml.jackson.databind.jsonFormatVisitors.JsonObjectFormatVisitor;
import com.fasterxml.jackson.databind.jsonFormatVisitors.JsonStringFormatVisitor;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.databind.type.TypeFactory;
import dev.tidewater.api.spi.RecordFormat;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Asks Jackson how it writes one type, so that annotations and the mapper's settings count. */
final class JsonFields extends JsonFormatVisitorWrapper.Base {
    private final Map<String, JavaType> members = new LinkedHashMap<>();
    private String label = Shape.any().label();

    private JsonFields() {}

    /** A stored key's description must never change, so the times that {@link JsonTimes} adds have no type here. */
    static String describe(Class<?> type, ObjectMapper mapper) {
        return Shape.describe(
                mapper.constructType(type),
                each -> JsonTimes.writes(each, mapper) ? Shape.any() : shapeOf(each, mapper));
    }

    static String describeValues(Class<?> type, ObjectMapper mapper) {
        return Shape.describe(mapper.constructType(type), each -> {
            Shape<JavaType> shape = shapeOf(each, mapper);
            return each.isPrimitive() && !type.isPrimitive()
                    ? Shape.of(RecordFormat.NEVER_NULL + shape.label())
                    : shape;
        });
    }

    static boolean hasUnorderedSet(Class<?> type, ObjectMapper mapper) {
        return has(type, mapper, JsonSets::isUnordered);
    }

    static boolean hasOffset(Class<?> type, ObjectMapper mapper) {
        return has(
                type, mapper, each -> each.hasRawClass(OffsetDateTime.class) || each.hasRawClass(ZonedDateTime.class));
    }

    static boolean has(Class<?> type, ObjectMapper mapper, Predicate<JavaType> wanted) {
        AtomicBoolean found = new AtomicBoolean();
        String unused = Shape.describe(mapper.constructType(type), each -> {
            found.compareAndSet(false, wanted.test(each));
            return shapeOf(each, mapper);
        });
        return found.get();
    }

    /** Its properties, subtypes or elements, by escaped names. */
    static Map<String, JavaType> membersOf(JavaType type, ObjectMapper mapper) {
        return shapeOf(type, mapper).members();
    }

    /** Throws {@link IllegalArgumentException} if another process could write the same key with its properties in another order. */
    static void requireFixedOrder(Class<?> type, ObjectMapper mapper) {
        String unused = Shape.describe(mapper.constructType(type), each -> {
            Shape<JavaType> shape = shapeOf(each, mapper);
            List<String> loose = shape.label().equals("object") ? looseProperties(each, mapper) : List.of();
            if (loose.size() > 1) {
                throw new IllegalArgumentException(
                        "%s cannot be part of a key in JSON, since Java lists the getters of %s in no fixed order. Give it a @JsonPropertyOrder of all its properties. If keys are stored already, the refusal of an upgrade shows their order. For an output, take the order of its published keys"
                                .formatted(each.getRawClass().getName(), loose));
            }
            return shape;
        });
    }

    /** Those that have no field, and that nothing else puts in order. */
    private static List<String> looseProperties(JavaType type, ObjectMapper mapper) {
        SerializationConfig config = mapper.getSerializationConfig();
        BeanDescription bean = config.introspect(type);
        AnnotationIntrospector annotations = config.getAnnotationIntrospector();
        Boolean sorts = annotations.findSerializationSortAlphabetically(bean.getClassInfo());
        if (sorts == null ? config.shouldSortPropertiesAlphabetically() : sorts) {
            return List.of();
        }
        String[] order = annotations.findSerializationPropertyOrder(bean.getClassInfo());
        Set<String> placed = new HashSet<>(order == null ? List.of() : List.of(order));
        bean.getClassInfo().fields().forEach(field -> placed.add(field.getName()));
        return bean.findProperties().stream()
                .filter(property -> property.couldSerialize()
                        && !property.hasConstructorParameter()
                        && !property.getMetadata().hasIndex()
                        && !placed.contains(property.getName())
                        && !placed.contains(property.getInternalName()))
                .map(BeanPropertyDefinition::getName)
                .sorted()
                .toList();
    }

    private static Shape<JavaType> shapeOf(JavaType type, ObjectMapper mapper) {
        if (type.isJavaLangObject()) {
            return Shape.any();
        }
        Map<String, JavaType> subtypes = subtypesOf(type, mapper);
        if (type.isAbstract() && !subtypes.isEmpty()) {
            return new Shape<>("sealed", subtypes);
        }
        JsonFields fields = new JsonFields();
        try {
            mapper.acceptJsonFormatVisitor(type, fields);
        } catch (JsonMappingException | RuntimeException e) {
            // A serializer that cannot describe itself may still write, and one that cannot write says so when it is
            // asked to.
            return Shape.any();
        }
        subtypes.forEach(fields.members::putIfAbsent);
        return new Shape<>(fields.label, fields.members);
    }

    private static Map<String, JavaType> subtypesOf(JavaType type, ObjectMapper mapper) {
        Map<String, JavaType> subtypes = new TreeMap<>();
        if (type.isContainerType()) {
            return subtypes;
        }
        SerializationConfig config = mapper.getSerializationConfig();
        for (NamedType named : mapper.getSubtypeResolver()
                .collectAndResolveSubtypesByClass(
                        config, config.introspectClassAnnotations(type).getClassInfo())) {
            Class<?> subtype = named.getType();
            if (!type.hasRawClass(subtype) && type.isTypeOrSuperTypeOf(subtype)) {
                subtypes.put(
                        Shape.escape(named.hasName() ? named.getName() : subtype.getSimpleName()),
                        mapper.constructType(subtype));
            }
        }
        return subtypes;
    }

    @Override
    public JsonObjectFormatVisitor expectObjectFormat(JavaType type) {
        label = "object";
        return new JsonObjectFormatVisitor.Base(getProvider()) {
            @Override
            public void property(BeanProperty property) {
                add(Shape.escape(property.getName()), property.getType());
            }

            @Override
            public void optionalProperty(BeanProperty property) {
                property(property);
            }
        };
    }

    @Override
    public JsonArrayFormatVisitor expectArrayFormat(JavaType type) {
        label = type != null && type.isTypeOrSubTypeOf(Set.class) ? "set" : "list";
        add("element", type == null ? null : type.getContentType());
        return new JsonArrayFormatVisitor.Base(getProvider());
    }

    @Override
    public JsonMapFormatVisitor expectMapFormat(JavaType type) {
        label = "map";
        add("key", type.getKeyType());
        add("value", type.getContentType());
        return new JsonMapFormatVisitor.Base(getProvider());
    }

    @Override
    public JsonStringFormatVisitor expectStringFormat(JavaType type) {
        label = "text";
        return new JsonStringFormatVisitor.Base() {
            @Override
            public void enumTypes(Set<String> constants) {
                label = "enum";
                new TreeSet<>(constants).forEach(constant -> add(Shape.escape(constant), null));
            }
        };
    }

    @Override
    public JsonIntegerFormatVisitor expectIntegerFormat(JavaType type) {
        label = "long";
        return new JsonIntegerFormatVisitor.Base() {
            @Override
            public void numberType(JsonParser.NumberType number) {
                label = labelOf(number);
            }
        };
    }

    @Override
    public JsonNumberFormatVisitor expectNumberFormat(JavaType type) {
        label = "number";
        return new JsonNumberFormatVisitor.Base() {
            @Override
            public void numberType(JsonParser.NumberType number) {
                label = labelOf(number);
            }
        };
    }

    @Override
    public JsonBooleanFormatVisitor expectBooleanFormat(JavaType type) {
        label = "boolean";
        return new JsonBooleanFormatVisitor.Base();
    }

    private void add(String name, @Nullable JavaType type) {
        members.put(name, type == null ? TypeFactory.unknownType() : type);
    }

    private static String labelOf(JsonParser.NumberType number) {
        return switch (number) {
            case INT -> "int";
            case LONG -> "long";
            case BIG_INTEGER -> "integer";
            case FLOAT -> "single";
            case DOUBLE -> "number";
            case BIG_DECIMAL -> "decimal";
        };
    }
}
