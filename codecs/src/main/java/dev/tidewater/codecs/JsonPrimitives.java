package dev.tidewater.codecs;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.CreatorProperty;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.introspect.AnnotatedField;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import java.lang.reflect.Array;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells a primitive that an input lacks, and that would be read as zero, from one that its class works out for itself. Jackson misses
 * an absent primitive unless a constructor takes it, and counts any field behind a getter as a property.
 */
final class JsonPrimitives {
    private static final ClassValue<Long> FIELD_COUNTS = new ClassValue<>() {
        @Override
        protected Long computeValue(Class<?> type) {
            long own = Arrays.stream(type.getDeclaredFields())
                    .filter(field -> !Modifier.isStatic(field.getModifiers()))
                    .count();
            return own + (type.getSuperclass() == null ? 0 : get(type.getSuperclass()));
        }
    };

    private final BeanDescription description;

    JsonPrimitives(BeanDescription description) {
        this.description = description;
    }

    static boolean needsCheck(SettableBeanProperty property, DeserializationConfig config) {
        Nulls nulls = property.getMetadata().getValueNulls();
        return property.getType().isPrimitive()
                && !(property instanceof CreatorProperty)
                && config.isEnabled(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
                && nulls != Nulls.SKIP
                && nulls != Nulls.AS_EMPTY;
    }

    /**
     * The value alone cannot tell, since what is worked out may come to zero.
     *
     * @param given the properties that the input has
     */
    boolean isWorkedOut(SettableBeanProperty absent, BeanDeserializerBase bean, Set<String> given, Object value) {
        if (!mayBeWorkedOut(absent, bean)) {
            return false;
        }
        Class<?> type = description.getBeanClass();
        boolean hasSetter = absent.getMember() instanceof AnnotatedMethod;
        Set<Field> fields = absent.getMember() instanceof AnnotatedField field
                ? Set.of(field.getAnnotated())
                : assignedBy(absent.getMember(), type);
        List<@Nullable AnnotatedMember> code = new ArrayList<>();
        code.add(bean.getValueInstantiator().getWithArgsCreator());
        code.add(description.findAnySetterAccessor());
        bean.properties().forEachRemaining(other -> {
            // Of two setters for one field, one must have been called.
            if (!hasSetter || given.contains(other.getName())) {
                code.add(other.getMember());
            }
        });
        description.findProperties().stream()
                .filter(property -> property.getName().equals(absent.getName()))
                .forEach(property -> code.add(property.getGetter()));
        return fields.stream()
                .allMatch(field -> !isZero(field, value)
                        || code.stream()
                                .anyMatch(member -> assignedBy(member, type).contains(field)));
    }

    private static Set<Field> assignedBy(@Nullable AnnotatedMember member, Class<?> type) {
        return member != null && member.getMember() instanceof Executable code
                ? AssignedFields.by(code, type)
                : Set.of();
    }

    /** A builder's fields are gone by now, and count as zero. */
    private static boolean isZero(Field field, Object value) {
        if (!field.getDeclaringClass().isInstance(value) || !field.trySetAccessible()) {
            return true;
        }
        try {
            return field.get(value).equals(Array.get(Array.newInstance(field.getType(), 1), 0));
        } catch (IllegalAccessException e) {
            throw new IllegalStateException("cannot read " + field, e);
        }
    }

    private static boolean mayBeWorkedOut(SettableBeanProperty property, BeanDeserializerBase bean) {
        if (property.getMember() instanceof AnnotatedMethod) {
            return hasSecondSetter(bean);
        }
        if (!(property.getMember() instanceof AnnotatedField field) || field.hasAnnotation(JsonProperty.class)) {
            return false;
        }
        boolean hasCreator = bean.getValueInstantiator().canCreateFromObjectWith();
        boolean hasSetter = false;
        for (Iterator<SettableBeanProperty> all = bean.properties(); all.hasNext(); ) {
            hasSetter |= all.next().getMember() instanceof AnnotatedMethod;
        }
        return field.isPublic() ? hasCreator && Modifier.isFinal(field.getModifiers()) : hasCreator || hasSetter;
    }

    /** Whether it has more setters than fields, so that two must be ways to give one value. */
    private static boolean hasSecondSetter(BeanDeserializerBase bean) {
        return bean.getPropertyCount()
                > FIELD_COUNTS.get(bean.getValueInstantiator().getValueClass());
    }
}
