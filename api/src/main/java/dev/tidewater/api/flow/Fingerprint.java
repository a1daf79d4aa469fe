package dev.tidewater.api.flow;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A hash of what a value holds, which shows whether it has been changed. Objects cannot be copied in general. */
final class Fingerprint {
    /** These end a cycle, and bound the cost of a large value. */
    private static final int MAX_DEPTH = 16;

    private static final int MAX_PARTS = 4096;

    /** Empty for a class that has a hash code of its own, which knows what counts and what is only a cache. */
    private static final ClassValue<List<Field>> FIELDS = new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
            return type.isRecord() || !hasOwnHashCode(type) ? fieldsOf(type) : List.of();
        }
    };

    private int hash;
    private int parts;

    private Fingerprint() {}

    static int of(@Nullable Object value) {
        Fingerprint print = new Fingerprint();
        try {
            print.add(value, 0);
        } catch (RuntimeException | StackOverflowError e) {
            // A job need not have classes that can be hashed or walked. What came before that part still counts.
            print.mix(1);
        }
        return print.hash;
    }

    /** A value whose hash differs each time shows nothing. */
    static boolean hasChanged(@Nullable Object value, int before) {
        int now = of(value);
        return now != before && now == of(value);
    }

    private void add(@Nullable Object value, int depth) {
        if (value == null || depth > MAX_DEPTH || ++parts > MAX_PARTS) {
            mix(0);
        } else if (value instanceof String || value instanceof Enum<?>) {
            mix(value.hashCode());
        } else if (value instanceof Number number) {
            mix(Long.hashCode(number.longValue()));
            mix(number.hashCode());
        } else if (value instanceof StringBuilder || value instanceof StringBuffer) {
            mix(value.toString().hashCode());
        } else if (value instanceof Optional<?> optional) {
            add(optional.orElse(null), depth + 1);
        } else if (value instanceof Collection<?> collection) {
            addAll(collection, depth);
        } else if (value instanceof Map<?, ?> map) {
            addAll(map.keySet(), depth);
            addAll(map.values(), depth);
        } else if (value instanceof Object[] array) {
            addAll(Arrays.asList(array), depth);
        } else if (value.getClass().isArray()) {
            mix(Arrays.deepHashCode(new Object[] {value}));
        } else {
            addFields(value, depth);
        }
    }

    private void addAll(Collection<?> values, int depth) {
        mix(values.size());
        for (Object value : values) {
            if (parts > MAX_PARTS) {
                return;
            }
            add(value, depth + 1);
        }
    }

    private void addFields(Object value, int depth) {
        List<Field> fields = FIELDS.get(value.getClass());
        if (fields.isEmpty()) {
            mix(value.hashCode());
        }
        for (Field field : fields) {
            try {
                add(field.get(value), depth + 1);
            } catch (IllegalAccessException e) {
                throw new IllegalStateException("cannot read " + field + ", although it was made accessible", e);
            }
        }
    }

    private void mix(int part) {
        hash = 1_000_003 * hash + part;
    }

    private static boolean hasOwnHashCode(Class<?> type) {
        try {
            return type.getMethod("hashCode").getDeclaringClass() != Object.class;
        } catch (NoSuchMethodException e) {
            return false;
        }
    }

    private static List<Field> fieldsOf(Class<?> type) {
        List<Field> fields = new ArrayList<>();
        for (Class<?> level = type; level != null && !level.getModule().isNamed(); level = level.getSuperclass()) {
            for (Field field : level.getDeclaredFields()) {
                boolean isData = (field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0;
                if (isData && !field.isSynthetic() && field.trySetAccessible()) {
                    fields.add(field);
                }
            }
        }
        return List.copyOf(fields);
    }
}
