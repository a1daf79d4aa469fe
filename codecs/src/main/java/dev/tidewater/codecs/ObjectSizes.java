package dev.tidewater.codecs;

import java.lang.constant.Constable;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Estimates the heap of an object and of those that its fields hold. It looks no deeper. */
final class ObjectSizes {
    private static final ClassValue<List<Field>> FIELDS = new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
            return Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
                    .flatMap(owner -> Stream.of(owner.getDeclaredFields()))
                    .filter(field -> !Modifier.isStatic(field.getModifiers()) && field.trySetAccessible())
                    .toList();
        }
    };

    private static final List<Object> SHARED = List.of(List.of(), Set.of(), Map.of());

    private ObjectSizes() {}

    static long of(Object value) {
        long bytes = 0;
        for (Field field : FIELDS.get(value.getClass())) {
            try {
                bytes += widthOf(field.getType()) + heldBy(field.get(value));
            } catch (IllegalAccessException e) {
                throw new IllegalStateException(field + " was made accessible, but is not", e);
            }
        }
        return bytes;
    }

    /** Text and numbers are either the input's, which has paid for them, or constants. */
    @SuppressWarnings("ReferenceEquality")
    private static long heldBy(@Nullable Object held) {
        if (held == null
                || held instanceof Constable
                || held instanceof Number
                || SHARED.stream().anyMatch(each -> each == held)) {
            return 0;
        }
        Class<?> item = held.getClass().getComponentType();
        return HeapBudget.TEXT_BYTES + (item == null ? 0 : widthOf(item) * Array.getLength(held));
    }

    private static long widthOf(Class<?> type) {
        if (type == byte.class || type == boolean.class) {
            return 1;
        }
        return type == long.class || type == double.class ? Long.BYTES : HeapBudget.REFERENCE_BYTES;
    }
}
