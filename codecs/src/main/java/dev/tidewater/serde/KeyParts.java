package dev.tidewater.serde;

import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Walks the objects that a key is made of, and builds keys in which one of them is replaced. */
final class KeyParts {
    /** Their objects refer to whole schemas, which are no part of a key. */
    private static final List<String> NOT_SEARCHED = List.of("org.apache.avro.Schema", "com.google.protobuf.");

    private static final ClassValue<List<Field>> FIELDS = new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
            return Stream.<Class<?>>iterate(type, each -> each != null, Class::getSuperclass)
                    .takeWhile(each -> NOT_SEARCHED.stream().noneMatch(each.getName()::startsWith))
                    .flatMap(each -> Stream.of(each.getDeclaredFields()))
                    .filter(field -> (field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0)
                    .filter(field -> !field.isSynthetic() && field.trySetAccessible())
                    .toList();
        }
    };

    private static final ClassValue<Map<Field, Method>> ACCESSORS = new ClassValue<>() {
        @Override
        protected Map<Field, Method> computeValue(Class<?> type) {
            Map<Field, Method> accessors = new HashMap<>();
            for (Field field : FIELDS.get(type)) {
                Stream.of(type.getMethods())
                        .filter(method -> isAccessorOf(method, field) && method.trySetAccessible())
                        .forEach(method -> accessors.put(field, method));
            }
            return accessors;
        }
    };

    /**
     * One step from a key to a part of it.
     *
     * @param field null if the holder is a collection, an array or an optional
     */
    record Step(Object holder, @Nullable Field field) {
        /** What it has in common with the same step in other keys. */
        Object kind() {
            return field == null ? holder.getClass() : field;
        }
    }

    private KeyParts() {}

    /** @param visitor is given each part with the way to it, which it must not keep */
    static void visit(Object key, BiConsumer<Object, List<Step>> visitor) {
        visit(key, new ArrayList<>(), visitor, Collections.newSetFromMap(new IdentityHashMap<>(4)));
    }

    /**
     * A key with another part at the end of a way. Records and collections on that way are built anew, and other objects are changed.
     *
     * @param undo gains what puts those back, even if this throws
     */
    static Object replace(List<Step> way, Object part, Object other, Deque<Runnable> undo)
            throws ReflectiveOperationException {
        Object old = part;
        Object made = other;
        for (int i = way.size() - 1; i >= 0; i--) {
            Step step = way.get(i);
            made = step.field() == null
                    ? withElement(step.holder(), old, made)
                    : withField(step.holder(), step.field(), made, undo);
            old = step.holder();
        }
        return made;
    }

    private static void visit(
            @Nullable Object value, List<Step> way, BiConsumer<Object, List<Step>> visitor, Set<Object> seen) {
        if (value == null || !(isLeaf(value) || seen.add(value))) {
            return;
        }
        visitor.accept(value, way);
        if (isLeaf(value)) {
            return;
        }
        Optional<Collection<?>> elements = elementsOf(value);
        if (elements.isPresent()) {
            way.add(new Step(value, null));
            elements.get().forEach(element -> visit(element, way, visitor, seen));
            way.remove(way.size() - 1);
        } else {
            for (Field field : FIELDS.get(value.getClass())) {
                way.add(new Step(value, field));
                Object held = get(field, value);
                visit(held, way, visitor, seen);
                if (held instanceof Map || held instanceof Collection) {
                    visit(copyByAccessor(value, field, held), way, visitor, seen);
                }
                way.remove(way.size() - 1);
            }
        }
        // One object may lie in two places, and be written differently in each.
        seen.remove(value);
    }

    /** A serializer may see only what an accessor returns, such as a {@code Map.copyOf} of the field. Null if that is what the field holds. */
    @SuppressWarnings("ReferenceEquality") // A copy is equal.
    private static @Nullable Object copyByAccessor(Object holder, Field field, Object held) {
        Method accessor = ACCESSORS.get(holder.getClass()).get(field);
        try {
            Object given = accessor == null ? held : accessor.invoke(holder);
            return given == held ? null : given;
        } catch (ReflectiveOperationException refused) {
            return null;
        }
    }

    private static boolean isAccessorOf(Method method, Field field) {
        return method.getParameterCount() == 0
                && (method.getName().equals(field.getName())
                        || method.getName().equalsIgnoreCase("get" + field.getName()));
    }

    private static boolean isLeaf(Object value) {
        return value instanceof CharSequence
                || value instanceof Enum
                || (value instanceof Comparable && value.getClass().getName().startsWith("java."));
    }

    private static Optional<Collection<?>> elementsOf(Object value) {
        if (value instanceof Collection<?> elements) {
            return Optional.of(elements);
        } else if (value instanceof Object[] array) {
            return Optional.of(Arrays.asList(array));
        } else if (value instanceof Optional<?> optional) {
            return Optional.of(optional.stream().toList());
        } else if (value instanceof Map<?, ?> map) {
            List<Object> both = new ArrayList<>(map.keySet());
            both.addAll(map.values());
            return Optional.of(both);
        }
        return Optional.empty();
    }

    @SuppressWarnings("unchecked") // A sorted map's copy gets keys of the same type.
    private static Object withElement(Object holder, Object old, Object other) {
        if (holder instanceof Map<?, ?> map) {
            Map<Object, Object> copy = map instanceof SortedMap<?, ?> sorted
                    ? new TreeMap<>(((SortedMap<Object, ?>) sorted).comparator())
                    : new LinkedHashMap<>();
            map.forEach((key, value) -> copy.put(swap(key, old, other), swap(value, old, other)));
            return copy;
        }
        List<Object> elements = new ArrayList<>(elementsOf(holder).orElseThrow());
        elements.replaceAll(element -> swap(element, old, other));
        if (holder instanceof Object[]) {
            return elements.toArray(
                    (Object[]) Array.newInstance(holder.getClass().getComponentType(), 0));
        } else if (holder instanceof Optional) {
            return Optional.of(other);
        }
        return holder instanceof Set ? new LinkedHashSet<>(elements) : elements;
    }

    @SuppressWarnings("ReferenceEquality") // An equal part may be of another class.
    private static Object swap(Object element, Object old, Object other) {
        return element == old ? other : element;
    }

    private static Object withField(Object holder, Field field, Object value, Deque<Runnable> undo)
            throws ReflectiveOperationException {
        if (!holder.getClass().isRecord()) {
            Object before = field.get(holder);
            field.set(holder, value);
            undo.push(() -> set(field, holder, before));
            return holder;
        }
        RecordComponent[] components = holder.getClass().getRecordComponents();
        Object[] values = new Object[components.length];
        for (int i = 0; i < values.length; i++) {
            Field own = holder.getClass().getDeclaredField(components[i].getName());
            own.setAccessible(true);
            values[i] = own.equals(field) ? value : own.get(holder);
        }
        Constructor<?> canonical = holder.getClass()
                .getDeclaredConstructor(
                        Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
        canonical.setAccessible(true);
        return canonical.newInstance(values);
    }

    private static @Nullable Object get(Field field, Object holder) {
        try {
            return field.get(holder);
        } catch (IllegalAccessException e) {
            throw new AssertionError(e);
        }
    }

    private static void set(Field field, Object holder, Object value) {
        try {
            field.set(holder, value);
        } catch (IllegalAccessException e) {
            throw new AssertionError(e);
        }
    }
}
