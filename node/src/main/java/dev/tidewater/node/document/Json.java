package dev.tidewater.node.document;

import com.fasterxml.jackson.jr.ob.JSON;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Records as JSON objects with snake_case names. Jackson's data binding would do this too, but loading it triples the
 * time that a command takes (journal/decisions/node-start-up.md).
 */
public final class Json {
    private static final Pattern CAPITAL = Pattern.compile("(?=[A-Z])");

    private record Field(String name, Method accessor) {}

    /** A large job's status has tens of thousands of fields, and looking each one up took longer than all the rest. */
    private static final ClassValue<List<Field>> FIELDS = new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
            return Stream.of(type.getRecordComponents())
                    .map(component -> new Field(nameOf(component), component.getAccessor()))
                    .toList();
        }
    };

    private Json() {}

    public static byte[] write(Record document) {
        return write(document, JSON.std);
    }

    public static byte[] writeIndented(Record document) {
        return write(document, JSON.std.with(JSON.Feature.PRETTY_PRINT_OUTPUT));
    }

    /** Ignores fields that the record lacks, and throws {@link IllegalArgumentException} for any other mismatch. */
    public static <T extends Record> T read(byte[] text, Class<T> type) {
        return type.cast(fromTree(parse(text), type, "the document"));
    }

    /** Also refuses a field that the record lacks: with a misspelt {@code dry_run}, a command would be carried out. */
    public static <T extends Record> T readCommand(byte[] text, Class<T> type) {
        Object tree = parse(text);
        List<String> known = FIELDS.get(type).stream().map(Field::name).toList();
        if (tree instanceof Map<?, ?> fields) {
            for (Object name : fields.keySet()) {
                if (!known.contains(name)) {
                    throw new IllegalArgumentException(
                            "there is no field '" + name + "'; use " + String.join(", ", known));
                }
            }
        }
        return type.cast(fromTree(tree, type, "the document"));
    }

    private static @Nullable Object parse(byte[] text) {
        try {
            return JSON.std.anyFrom(text);
        } catch (IOException e) {
            throw new IllegalArgumentException("the document is not JSON", e);
        }
    }

    private static byte[] write(Record document, JSON json) {
        try {
            return json.with(JSON.Feature.WRITE_NULL_PROPERTIES).asBytes(toTree(document));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static @Nullable Object toTree(Object value) {
        return switch (value) {
            case Record record -> fieldsOf(record);
            case List<?> list -> list.stream().map(Json::toTree).toList();
            case Optional<?> optional -> optional.map(Json::toTree).orElse(null);
            default -> value;
        };
    }

    private static Map<String, @Nullable Object> fieldsOf(Record record) {
        Map<String, @Nullable Object> fields = new LinkedHashMap<>();
        for (Field field : FIELDS.get(record.getClass())) {
            try {
                fields.put(field.name(), toTree(field.accessor().invoke(record)));
            } catch (ReflectiveOperationException e) {
                throw new IllegalStateException(record.getClass() + " must be public", e);
            }
        }
        return fields;
    }

    private static Object fromTree(@Nullable Object value, Type type, String name) {
        if (type instanceof ParameterizedType generic) {
            Type element = generic.getActualTypeArguments()[0];
            if (generic.getRawType() == Optional.class) {
                return Optional.ofNullable(value).map(present -> fromTree(present, element, name));
            }
            if (value instanceof List<?> list) {
                return list.stream().map(item -> fromTree(item, element, name)).toList();
            }
        }
        return switch (value) {
            case null -> throw new IllegalArgumentException(name + " is missing");
            case Map<?, ?> fields when type instanceof Class<?> kind && kind.isRecord() -> recordOf(fields, kind);
            case Integer number when type == int.class || type == Integer.class || type == long.class -> number;
            case Integer number when type == Long.class -> number.longValue();
            case Long number when type == long.class || type == Long.class -> number;
            case Boolean flag when type == boolean.class || type == Boolean.class -> flag;
            case String text when type == String.class -> text;
            default -> throw new IllegalArgumentException(name + " cannot be " + value);
        };
    }

    private static Object recordOf(Map<?, ?> fields, Class<?> type) {
        RecordComponent[] components = type.getRecordComponents();
        Class<?>[] types = new Class<?>[components.length];
        Object[] values = new Object[components.length];
        for (int i = 0; i < components.length; i++) {
            String name = nameOf(components[i]);
            types[i] = components[i].getType();
            values[i] = fromTree(fields.get(name), components[i].getGenericType(), "'" + name + "'");
        }
        try {
            return type.getConstructor(types).newInstance(values);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(type + " must be public", e);
        }
    }

    public static String nameOf(RecordComponent component) {
        return CAPITAL.matcher(component.getName()).replaceAll("_").toLowerCase(Locale.ROOT);
    }
}
