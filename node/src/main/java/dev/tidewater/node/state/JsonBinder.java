package dev.tidewater.node.state;

import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.GenericArrayType;
import java.lang.reflect.InaccessibleObjectException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds a Java value from what {@link JsonValues} shows of it. It guesses nothing: an unknown or missing field, or a number that does
 * not fit, is an {@link IllegalArgumentException}.
 */
final class JsonBinder {
    private static final Map<Class<?>, Function<String, Object>> NUMBERS = Map.of(
            Long.class, Long::valueOf,
            Integer.class, Integer::valueOf,
            Short.class, Short::valueOf,
            Byte.class, Byte::valueOf,
            Double.class, text -> ExactNumbers.requireExact(text, Double.valueOf(text)),
            Float.class, text -> ExactNumbers.requireExact(text, Float.valueOf(text)),
            BigInteger.class, BigInteger::new,
            BigDecimal.class, BigDecimal::new);

    private static final ClassValue<Class<?>> BOXED = new ClassValue<>() {
        @Override
        protected Class<?> computeValue(Class<?> type) {
            return MethodType.methodType(type).wrap().returnType();
        }
    };

    /** The fields that {@link JsonValues} shows, by name. A record's are in the order of its components. */
    private static final ClassValue<Map<String, Field>> FIELDS = new ClassValue<>() {
        @Override
        protected Map<String, Field> computeValue(Class<?> type) {
            Map<String, Field> fields = new LinkedHashMap<>();
            for (Class<?> owner = type; owner != null; owner = owner.getSuperclass()) {
                for (Field field : owner.getDeclaredFields()) {
                    if (!Modifier.isStatic(field.getModifiers()) && !field.isSynthetic()) {
                        fields.put(field.getName(), field);
                    }
                }
            }
            if (type.isRecord()) {
                Arrays.stream(type.getRecordComponents())
                        .forEach(part -> fields.put(part.getName(), fields.remove(part.getName())));
            }
            return fields;
        }
    };

    /** A record with one type parameter, and what that stands for. */
    record Filled(Class<?> raw, Type content) implements Type {}

    private JsonBinder() {}

    static @Nullable Object bind(@Nullable Object json, Type type) {
        Class<?> raw = rawOf(type);
        if (raw == Optional.class) {
            return Optional.ofNullable(json == null ? null : bind(json, argument(type, 0)));
        }
        try {
            return switch (json) {
                case null -> {
                    if (raw.isPrimitive()) {
                        throw mismatch("null", raw);
                    }
                    yield null;
                }
                case Boolean flag when BOXED.get(raw) == Boolean.class -> flag;
                case JsonTree.Digits digits
                when NUMBERS.containsKey(BOXED.get(raw)) -> fromText(digits.text(), BOXED.get(raw));
                case String text -> fromText(text, BOXED.get(raw));
                case List<?> items -> fromList(items, type, raw);
                case Map<?, ?> fields
                when raw == byte[].class ->
                    bytesOf(fields).orElseThrow(() -> mismatch("an object without base64", raw));
                case Map<?, ?> entries when Map.class.isAssignableFrom(raw) -> fromEntries(entries, type, raw);
                case Map<?, ?> fields
                when fields.get(JsonValues.CASE) instanceof String name -> fromCase(name, fields, raw);
                case Map<?, ?> fields ->
                    fromFields(fields, raw, type instanceof Filled filled ? filled.content() : null);
                default -> throw mismatch(json.toString(), raw);
            };
        } catch (ReflectiveOperationException | InaccessibleObjectException e) {
            throw new IllegalArgumentException(
                    "cannot build a " + raw.getSimpleName() + ": " + Objects.requireNonNullElse(e.getCause(), e), e);
        }
    }

    /** The bytes of <code>{"base64":"..."}</code>. */
    static Optional<byte[]> bytesOf(@Nullable Object json) {
        return json instanceof Map<?, ?> fields
                        && fields.get("base64") instanceof String text
                        && fields.size() == (fields.containsKey("error") ? 2 : 1)
                ? Optional.of(Base64.getDecoder().decode(text))
                : Optional.empty();
    }

    /** Numbers may be text too, as a map's keys and NaN are. */
    private static Object fromText(String text, Class<?> type) throws ReflectiveOperationException {
        Function<String, Object> number = NUMBERS.get(type);
        if (number != null) {
            try {
                return number.apply(text);
            } catch (NumberFormatException e) {
                throw mismatch("'" + text + "'", type);
            }
        } else if (type == String.class || type == CharSequence.class) {
            return text;
        } else if (type == Character.class && text.length() == 1) {
            return text.charAt(0);
        } else if (type.isEnum()) {
            return Arrays.stream(type.getEnumConstants())
                    .filter(constant -> ((Enum<?>) constant).name().equals(text))
                    .findFirst()
                    .orElseThrow(() -> mismatch("'" + text + "'", type));
        }
        if (isProtobuf(type)) {
            return Class.forName("com.google.protobuf.TextFormat", true, type.getClassLoader())
                    .getMethod("parse", CharSequence.class, Class.class)
                    .invoke(null, text, type);
        }
        // As the classes of java.time and UUID have.
        for (Method method : type.getMethods()) {
            if (Modifier.isStatic(method.getModifiers())
                    && List.of("parse", "fromString").contains(method.getName())
                    && method.getParameterCount() == 1
                    && method.getParameterTypes()[0].isInstance(text)) {
                return method.invoke(null, text);
            }
        }
        throw mismatch("'" + text + "'", type);
    }

    /** Such a message is shown in Protobuf's text format. Its library is the job's, and so is known here only by name. */
    private static boolean isProtobuf(@Nullable Class<?> type) {
        return type != null
                && (type.getName().equals("com.google.protobuf.AbstractMessage") || isProtobuf(type.getSuperclass()));
    }

    private static Object fromList(List<?> items, Type type, Class<?> raw) {
        if (raw.isArray()) {
            Type element = type instanceof GenericArrayType generic
                    ? generic.getGenericComponentType()
                    : raw.getComponentType();
            Object array = Array.newInstance(raw.getComponentType(), items.size());
            for (int i = 0; i < items.size(); i++) {
                Array.set(array, i, bind(items.get(i), element));
            }
            return array;
        }
        Collection<@Nullable Object> all = List.class.isAssignableFrom(raw) || raw == Collection.class
                ? new ArrayList<>()
                : SortedSet.class.isAssignableFrom(raw) ? new TreeSet<>() : new LinkedHashSet<>();
        if (!raw.isInstance(all)) {
            throw mismatch("an array", raw);
        }
        items.forEach(item -> all.add(bind(item, argument(type, 0))));
        return all;
    }

    private static Object fromEntries(Map<?, ?> entries, Type type, Class<?> raw) {
        Map<@Nullable Object, @Nullable Object> map =
                SortedMap.class.isAssignableFrom(raw) ? new TreeMap<>() : new LinkedHashMap<>();
        entries.forEach((key, value) -> map.put(bind(key, argument(type, 0)), bind(value, argument(type, 1))));
        return map;
    }

    private static Object fromCase(String name, Map<?, ?> json, Class<?> type) throws ReflectiveOperationException {
        List<Class<?>> named = casesOf(type)
                .filter(it -> it.getSimpleName().equals(name))
                .distinct()
                .toList();
        if (named.size() != 1) {
            throw mismatch("'" + name + "'", type);
        }
        Map<?, ?> fields = new LinkedHashMap<>(json);
        fields.remove(JsonValues.CASE);
        return fromFields(fields, named.getFirst(), null);
    }

    private static Stream<Class<?>> casesOf(Class<?> type) {
        return type.isSealed()
                ? Arrays.stream(type.getPermittedSubclasses()).flatMap(JsonBinder::casesOf)
                : Stream.of(type);
    }

    private static Object fromFields(Map<?, ?> json, Class<?> type, @Nullable Type content)
            throws ReflectiveOperationException {
        Map<String, Field> fields = FIELDS.get(type);
        if (type.isPrimitive() || type.getName().startsWith("java.") || Modifier.isAbstract(type.getModifiers())) {
            throw mismatch("an object", type);
        }
        if (!json.keySet().equals(fields.keySet())) {
            throw new IllegalArgumentException(
                    "a " + type.getSimpleName() + " has the fields " + fields.keySet() + ", not " + json.keySet());
        }
        Constructor<?> constructor = type.isRecord()
                ? type.getDeclaredConstructor(
                        fields.values().stream().map(Field::getType).toArray(Class<?>[]::new))
                : type.getDeclaredConstructor();
        constructor.setAccessible(true);
        if (type.isRecord()) {
            return constructor.newInstance(fields.values().stream()
                    .map(field -> valueOf(field, json, content))
                    .toArray());
        }
        Object value = constructor.newInstance();
        for (Field field : fields.values()) {
            field.setAccessible(true);
            field.set(value, valueOf(field, json, content));
        }
        return value;
    }

    private static @Nullable Object valueOf(Field field, Map<?, ?> json, @Nullable Type content) {
        Type declared = field.getGenericType();
        try {
            return bind(
                    json.get(field.getName()),
                    content != null && declared instanceof TypeVariable<?> ? content : declared);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("in the field " + field.getName() + ", " + e.getMessage(), e);
        }
    }

    private static Class<?> rawOf(Type type) {
        return switch (type) {
            case Class<?> plain -> plain;
            case Filled filled -> filled.raw();
            case ParameterizedType generic -> (Class<?>) generic.getRawType();
            case GenericArrayType array ->
                rawOf(array.getGenericComponentType()).arrayType();
            default -> Object.class;
        };
    }

    private static Type argument(Type type, int index) {
        return type instanceof ParameterizedType generic ? generic.getActualTypeArguments()[index] : Object.class;
    }

    private static IllegalArgumentException mismatch(String found, Class<?> type) {
        return new IllegalArgumentException(found + " is not a " + type.getSimpleName());
    }
}
