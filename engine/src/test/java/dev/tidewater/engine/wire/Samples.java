package dev.tidewater.engine.wire;

import dev.tidewater.engine.fuzz.Specimens;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Makes a record whose numbers and strings all differ, and lists any record's values by name. */
final class Samples {
    private int last = 120;

    private Samples() {}

    /** Only its own lists and optionals are filled, since the records that it holds have samples of their own. */
    static Object of(Class<?> record) {
        return new Samples().recordOf(record, true);
    }

    /** For example {@code range.slice.from} to {@code 123}. */
    static Map<String, String> valuesOf(Object record) {
        Map<String, String> values = new LinkedHashMap<>();
        flatten("", record, values);
        return values;
    }

    private Object recordOf(Class<?> type, boolean filled) {
        RecordComponent[] components = RecordShape.storedComponentsOf(type);
        Constructor<?> constructor = RecordShape.reflect(() -> type.getDeclaredConstructor(
                Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new)));
        constructor.setAccessible(true);
        Object[] values = Stream.of(components)
                .map(component -> valueOf(component.getGenericType(), filled))
                .toArray();
        try {
            return RecordShape.reflect(() -> constructor.newInstance(values));
        } catch (MalformedException refused) {
            return new Specimens().of(type);
        }
    }

    private Object valueOf(Type type, boolean filled) {
        if (type instanceof ParameterizedType generic) {
            Optional<Object> content =
                    filled ? Optional.of(valueOf(generic.getActualTypeArguments()[0], false)) : Optional.empty();
            return generic.getRawType() == List.class ? content.stream().toList() : content;
        }
        int next = ++last;
        return switch ((Class<?>) type) {
            case Class<?> plain when plain.isEnum() -> plain.getEnumConstants()[next % plain.getEnumConstants().length];
            case Class<?> plain
            when plain.isRecord() || plain.isInterface() ->
                recordOf(Numbering.casesOf(plain).findFirst().orElseThrow(), false);
            case Class<?> plain when plain == String.class -> "s" + next;
            case Class<?> plain when plain == byte[].class -> new byte[] {(byte) next, 0};
            case Class<?> plain when plain == boolean.class || plain == Boolean.class -> next % 2 == 0;
            case Class<?> plain when plain == int.class || plain == Integer.class -> next;
            default -> (long) next;
        };
    }

    private static void flatten(String path, Object value, Map<String, String> values) {
        switch (value) {
            case Optional<?> optional ->
                optional.ifPresentOrElse(it -> flatten(path, it, values), () -> values.put(path, "none"));
            case List<?> list -> {
                values.put(path + ".size", Integer.toString(list.size()));
                for (int i = 0; i < list.size(); i++) {
                    flatten(path + "." + i, list.get(i), values);
                }
            }
            case Record record -> {
                if (record.getClass().isAnnotationPresent(Case.class)) {
                    values.put(within(path, "case"), record.getClass().getSimpleName());
                }
                for (RecordComponent component : RecordShape.storedComponentsOf(record.getClass())) {
                    Method accessor = component.getAccessor();
                    accessor.setAccessible(true);
                    Object inner = RecordShape.reflect(() -> accessor.invoke(record));
                    boolean isEmbedded = component.isAnnotationPresent(Embedded.class);
                    flatten(isEmbedded ? path : within(path, component.getName()), inner, values);
                }
            }
            case byte[] bytes -> values.put(path, HexFormat.of().formatHex(bytes));
            default -> values.put(path, value.toString());
        }
    }

    private static String within(String path, String name) {
        return path.isEmpty() ? name : path + "." + name;
    }
}
