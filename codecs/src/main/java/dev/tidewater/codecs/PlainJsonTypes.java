package dev.tidewater.codecs;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotationMap;
import com.fasterxml.jackson.databind.ser.BeanSerializer;
import com.fasterxml.jackson.databind.ser.PropertyWriter;
import dev.tidewater.codecs.PlainJson.Property;
import dev.tidewater.codecs.PlainJson.Scalar;
import java.lang.annotation.Annotation;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds the {@link PlainJson} of a type. A record has one if Jackson writes and reads just its components, under the same names,
 * and it has no annotation but for one that renames a component. The mapper must have our own settings.
 */
final class PlainJsonTypes {
    private static final Map<Type, PlainJson> SCALARS = Map.of(
            long.class, Scalar.LONG,
            Long.class, Scalar.LONG,
            int.class, Scalar.INT,
            Integer.class, Scalar.INT,
            boolean.class, Scalar.BOOLEAN,
            Boolean.class, Scalar.BOOLEAN,
            String.class, Scalar.TEXT);

    private final ObjectMapper mapper;

    /** The records that hold the type in hand. One that holds itself has no bound on its depth. */
    private final List<Class<?>> enclosing;

    private PlainJsonTypes(ObjectMapper mapper, List<Class<?>> enclosing) {
        this.mapper = mapper;
        this.enclosing = enclosing;
    }

    static Optional<PlainJson> find(Class<?> type, ObjectMapper mapper) {
        try {
            return new PlainJsonTypes(mapper, List.of()).of(type);
        } catch (JsonMappingException | ReflectiveOperationException | RuntimeException | LinkageError e) {
            // Jackson says what is wrong with the type when it is given a value. A job may bring an older Jackson.
            return Optional.empty();
        }
    }

    private Optional<PlainJson> of(Type type) throws JsonMappingException, ReflectiveOperationException {
        if (type instanceof ParameterizedType list && list.getRawType() == List.class) {
            return of(list.getActualTypeArguments()[0]).map(PlainJson.ListOf::new);
        }
        if (type instanceof Class<?> record && record.isRecord() && !enclosing.contains(record)) {
            List<Class<?>> path =
                    Stream.concat(enclosing.stream(), Stream.of(record)).toList();
            return new PlainJsonTypes(mapper, path).ofRecord(record);
        }
        return Optional.ofNullable(SCALARS.get(type));
    }

    private Optional<PlainJson> ofRecord(Class<?> type) throws JsonMappingException, ReflectiveOperationException {
        BeanDescription read = mapper.getDeserializationConfig().introspect(mapper.constructType(type));
        JsonSerializer<Object> serializer =
                mapper.getSerializerProviderInstance().findValueSerializer(type);
        if (!(serializer instanceof BeanSerializer) || !isOnlyRenamed(read.getClassInfo())) {
            return Optional.empty();
        }
        RecordComponent[] components = type.getRecordComponents();
        Constructor<?> constructor = type.getDeclaredConstructor(
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
        constructor.setAccessible(true);
        List<Property> properties = new ArrayList<>();
        for (Iterator<PropertyWriter> writers = serializer.properties(); writers.hasNext(); ) {
            PropertyWriter writer = writers.next();
            int index = parameterNamed(writer.getName(), read, constructor);
            Optional<Property> property =
                    index < 0 ? Optional.empty() : propertyOf(writer, components[index], index, properties.isEmpty());
            if (property.isEmpty()) {
                return Optional.empty();
            }
            properties.add(property.get());
        }
        return properties.isEmpty() || properties.size() != components.length
                ? Optional.empty()
                : Optional.of(new PlainJson.RecordOf(constructor, properties));
    }

    private Optional<Property> propertyOf(PropertyWriter writer, RecordComponent component, int index, boolean isFirst)
            throws JsonMappingException, ReflectiveOperationException {
        Method accessor = component.getAccessor();
        if (!accessor.equals(writer.getMember().getMember())
                || !writer.getName().chars().allMatch(PlainJsonWriter::isPlain)) {
            return Optional.empty();
        }
        Field field = component.getDeclaringRecord().getDeclaredField(component.getName());
        accessor.setAccessible(true);
        field.setAccessible(true);
        byte[] prefix = ((isFirst ? "{" : ",") + '"' + writer.getName() + "\":").getBytes(StandardCharsets.US_ASCII);
        return of(component.getGenericType()).map(json -> new Property(prefix, index, accessor, field, json));
    }

    /** The place of the constructor's parameter that Jackson gives a property to, or -1. */
    private static int parameterNamed(String name, BeanDescription read, Constructor<?> constructor) {
        return read.findProperties().stream()
                .filter(property -> property.getName().equals(name) && property.hasConstructorParameter())
                .map(property -> property.getConstructorParameter())
                .filter(parameter -> constructor.equals(parameter.getOwner().getMember()))
                .mapToInt(parameter -> parameter.getIndex())
                .findFirst()
                .orElse(-1);
    }

    private static boolean isOnlyRenamed(AnnotatedClass type) {
        List<AnnotatedMember> members = new ArrayList<>(type.getFactoryMethods());
        type.fields().forEach(members::add);
        type.memberMethods().forEach(members::add);
        type.getConstructors().forEach(constructor -> {
            members.add(constructor);
            for (int i = 0; i < constructor.getParameterCount(); i++) {
                members.add(constructor.getParameter(i));
            }
        });
        return !type.hasAnnotations() && members.stream().allMatch(PlainJsonTypes::isOnlyRenamed);
    }

    private static boolean isOnlyRenamed(AnnotatedMember member) {
        AnnotationMap all = member.getAllAnnotations();
        for (Annotation annotation : all == null ? List.<Annotation>of() : all.annotations()) {
            if (!(annotation instanceof JsonProperty property && property.access() == JsonProperty.Access.AUTO)) {
                return false;
            }
        }
        return true;
    }
}
