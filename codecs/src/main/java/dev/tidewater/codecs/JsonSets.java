package dev.tidewater.codecs;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.exc.InvalidDefinitionException;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import com.fasterxml.jackson.databind.ser.ContextualSerializer;
import com.fasterxml.jackson.databind.ser.impl.StringCollectionSerializer;
import com.fasterxml.jackson.databind.ser.std.CollectionSerializer;
import com.fasterxml.jackson.databind.ser.std.EnumSetSerializer;
import com.fasterxml.jackson.databind.type.CollectionType;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Writes a set's elements in the order of their JSON, so that equal sets give equal bytes. */
final class JsonSets extends JsonSerializer<Object> implements ContextualSerializer {
    private static final class Element {
        final @Nullable Object value;
        final byte[] json;

        Element(@Nullable Object value, byte[] json) {
            this.value = value;
            this.json = json;
        }
    }

    /** The elements of one value's sets. Without it, each set within a set would double the work. */
    private static final class Written {
        final IdentityHashMap<@Nullable Object, byte[]> json = new IdentityHashMap<>();

        /** The sets that are being sorted. An element can lead back to one, by a field that the set's own field leaves out. */
        final Set<Object> open = Collections.newSetFromMap(new IdentityHashMap<>());
    }

    private final ObjectMapper mapper;

    /** Whether to sort the sets of a field, or for null those that are in no field. */
    private final Predicate<@Nullable BeanProperty> sorts;

    private final JsonSerializer<?> original;
    private final JsonSerializer<Object> plain;

    @SuppressWarnings("unchecked") // It is Jackson's serializer for a collection, and is given nothing else.
    private JsonSets(
            ObjectMapper mapper,
            Predicate<@Nullable BeanProperty> sorts,
            JsonSerializer<?> original,
            JsonSerializer<?> plain) {
        this.sorts = sorts;
        this.mapper = mapper;
        this.original = original;
        this.plain = (JsonSerializer<Object>) plain;
    }

    /** Leaves alone a set whose order may be part of what a value means. */
    static ObjectMapper sortedIn(ObjectMapper original) {
        return sortedIn(
                original,
                type -> type.isTypeOrSubTypeOf(Set.class),
                property -> property == null
                        || (holds(property.getType(), JsonSets::isUnordered) && !isReadInOrder(property)));
    }

    /** Leaves alone only what is declared as a set that sorts itself. */
    static ObjectMapper allSortedIn(ObjectMapper original, Class<?> root) {
        return sortedIn(
                original,
                type -> type.isTypeOrSubTypeOf(Set.class) || type.isTypeOrSuperTypeOf(AbstractSet.class),
                property -> {
                    JavaType declared = property == null ? original.constructType(root) : property.getType();
                    return !holds(declared, JsonSets::sortsItself)
                            || holds(declared, type -> type.isTypeOrSubTypeOf(Set.class) && !sortsItself(type));
                });
    }

    private static ObjectMapper sortedIn(
            ObjectMapper original, Predicate<JavaType> mayBeSet, Predicate<@Nullable BeanProperty> sorts) {
        ObjectMapper mapper = original.copy();
        return mapper.registerModule(new SimpleModule("sorted sets")
                .setSerializerModifier(new BeanSerializerModifier() {
                    private static final long serialVersionUID = 1;

                    @Override
                    public JsonSerializer<?> modifyCollectionSerializer(
                            SerializationConfig config,
                            CollectionType type,
                            BeanDescription bean,
                            JsonSerializer<?> plain) {
                        if (plain instanceof EnumSetSerializer) {
                            // It takes no other kind of set, and a field that is declared as a Set may hold either.
                            JsonSerializer<?> forAny =
                                    new CollectionSerializer(type.getContentType(), false, null, null);
                            return new JsonSets(mapper, sorts, plain, forAny);
                        }
                        boolean isJacksons =
                                plain instanceof CollectionSerializer || plain instanceof StringCollectionSerializer;
                        return isJacksons && mayBeSet.test(type) ? new JsonSets(mapper, sorts, plain, plain) : plain;
                    }
                }));
    }

    /** Whether it is declared as a set whose order is neither fixed nor part of what it means. */
    static boolean isUnordered(JavaType type) {
        return type.isTypeOrSubTypeOf(Set.class) && !sortsItself(type) && !type.isTypeOrSubTypeOf(LinkedHashSet.class);
    }

    private static boolean sortsItself(JavaType type) {
        return type.isTypeOrSubTypeOf(SortedSet.class) || type.isTypeOrSubTypeOf(EnumSet.class);
    }

    @Override
    public JsonSerializer<?> createContextual(SerializerProvider provider, @Nullable BeanProperty property)
            throws JsonMappingException {
        return sorts.test(property)
                ? new JsonSets(mapper, sorts, original, provider.handleSecondaryContextualization(plain, property))
                : provider.handleSecondaryContextualization(original, property);
    }

    /** The job then relies on the order, as it would with a field of that type. */
    private static boolean isReadInOrder(BeanProperty property) {
        JsonDeserialize reading = property.getAnnotation(JsonDeserialize.class);
        return reading != null && LinkedHashSet.class.isAssignableFrom(reading.as());
    }

    @Override
    public boolean isEmpty(SerializerProvider provider, Object set) {
        return plain.isEmpty(provider, set);
    }

    @Override
    public void serialize(Object set, JsonGenerator out, SerializerProvider provider) throws IOException {
        plain.serialize(set instanceof Set<?> ? sorted(set, provider) : set, out, provider);
    }

    @Override
    public void serializeWithType(Object set, JsonGenerator out, SerializerProvider provider, TypeSerializer types)
            throws IOException {
        plain.serializeWithType(
                set instanceof Set<?> ? new LinkedHashSet<>(sorted(set, provider)) : set, out, provider, types);
    }

    private static boolean holds(JavaType type, Predicate<JavaType> wanted) {
        return wanted.test(type)
                || type.getBindings().getTypeParameters().stream().anyMatch(part -> holds(part, wanted))
                || (type.isArrayType() && holds(type.getContentType(), wanted));
    }

    private List<@Nullable Object> sorted(Object set, SerializerProvider provider) throws IOException {
        Written written = provider.getAttribute(Written.class) instanceof Written earlier ? earlier : new Written();
        provider.setAttribute(Written.class, written);
        if (!written.open.add(set)) {
            return new ArrayList<>((Collection<?>) set);
        }
        try {
            return sorted((Collection<?>) set, written);
        } finally {
            written.open.remove(set);
        }
    }

    private List<@Nullable Object> sorted(Collection<?> set, Written written) throws IOException {
        ObjectWriter writer = mapper.writer().withAttribute(Written.class, written);
        List<Element> elements = new ArrayList<>();
        for (Object value : set) {
            byte[] json = written.json.get(value);
            if (json == null) {
                json = jsonOf(value, writer);
                written.json.put(value, json);
            }
            elements.add(new Element(value, json));
        }
        elements.sort(Comparator.comparing(element -> element.json, Arrays::compareUnsigned));
        List<@Nullable Object> sorted = new ArrayList<>();
        elements.forEach(element -> sorted.add(element.value));
        return sorted;
    }

    /** Stored keys are in the order of their elements' own JSON, so the field's serializer is only for those that have none. */
    private byte[] jsonOf(@Nullable Object element, ObjectWriter writer) throws IOException {
        try {
            return writer.writeValueAsBytes(element);
        } catch (InvalidDefinitionException e) {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            try (JsonGenerator out = mapper.createGenerator(bytes)) {
                plain.serialize(Collections.singletonList(element), out, mapper.getSerializerProviderInstance());
            }
            return bytes.toByteArray();
        }
    }
}
