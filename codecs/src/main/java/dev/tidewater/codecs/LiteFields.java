package dev.tidewater.codecs;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Internal;
import com.google.protobuf.MessageLite;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/**
 * Describes a Protobuf message that has no descriptor, by the constants and the getters of its generated class. A getter does
 * not show how a whole number is written, so that is found out by parsing one.
 */
final class LiteFields {
    private static final String NUMBER = "_FIELD_NUMBER";
    private static final int PROBE = 77;
    private static final int PROBE_IF_ZIGZAG = -39;

    private static final Map<Class<?>, String> LABELS = Map.ofEntries(
            Map.entry(int.class, "int"),
            Map.entry(Integer.class, "int"),
            Map.entry(long.class, "long"),
            Map.entry(Long.class, "long"),
            Map.entry(float.class, "float"),
            Map.entry(Float.class, "float"),
            Map.entry(double.class, "double"),
            Map.entry(Double.class, "double"),
            Map.entry(boolean.class, "bool"),
            Map.entry(Boolean.class, "bool"),
            Map.entry(String.class, "string"),
            Map.entry(ByteString.class, "bytes"));

    private interface Type {}

    /** A message or an enum. */
    private record Generated(Class<?> type) implements Type {}

    private record Repeated(Type element) implements Type {}

    private record Entry(Type key, Type value) implements Type {}

    private record Scalar(String label) implements Type {}

    private LiteFields() {}

    /** Empty if the class is not as the generator writes them, as after obfuscation. */
    static String describe(MessageLite example) {
        try {
            return Shape.<Type>describe(new Generated(example.getClass()), LiteFields::shapeOf);
        } catch (IllegalStateException e) {
            return "";
        }
    }

    private static Shape<Type> shapeOf(Type type) {
        if (type instanceof Scalar scalar) {
            return Shape.of(scalar.label());
        }
        if (type instanceof Repeated repeated) {
            return new Shape<>("list", Map.of("element", repeated.element()));
        }
        if (type instanceof Entry entry) {
            return new Shape<>("message", new TreeMap<>(Map.of("1=key", entry.key(), "2=value", entry.value())));
        }
        Class<?> generated = ((Generated) type).type();
        try {
            return generated.isEnum() ? constantsOf(generated) : fieldsOf(generated);
        } catch (ReflectiveOperationException | IOException e) {
            throw new IllegalStateException(e);
        }
    }

    private static Shape<Type> constantsOf(Class<?> type) {
        Map<Integer, String> names = new TreeMap<>();
        for (Object constant : type.getEnumConstants()) {
            String name = ((Enum<?>) constant).name();
            if (!name.equals("UNRECOGNIZED")) {
                names.put(((Internal.EnumLite) constant).getNumber(), name);
            }
        }
        Map<String, Type> members = new LinkedHashMap<>();
        names.forEach((number, name) -> members.put(number + "=" + name, new Scalar("any")));
        return new Shape<>("constants", members);
    }

    private static Shape<Type> fieldsOf(Class<?> message) throws ReflectiveOperationException, IOException {
        Map<Integer, String> names = new TreeMap<>();
        for (Field constant : message.getFields()) {
            String name = constant.getName();
            if (name.endsWith(NUMBER) && Modifier.isStatic(constant.getModifiers())) {
                names.put(
                        constant.getInt(null),
                        name.substring(0, name.length() - NUMBER.length()).toLowerCase(Locale.ROOT));
            }
        }
        Map<String, Type> members = new LinkedHashMap<>();
        for (Map.Entry<Integer, String> field : names.entrySet()) {
            Type type = typeOf(getterOf(message, field.getValue()), field.getKey());
            members.put(field.getKey() + "=" + field.getValue() + markOf(type), type);
        }
        return new Shape<>("message", members);
    }

    /** As {@link ProtobufFields} marks a repeated message. */
    private static String markOf(Type type) {
        if (!(type instanceof Repeated repeated)) {
            return "";
        }
        if (repeated.element() instanceof Generated generated) {
            return generated.type().isEnum() ? "" : "=%list";
        }
        return repeated.element() instanceof Entry ? "=%map" : "";
    }

    private static Method getterOf(Class<?> message, String field) throws NoSuchMethodException {
        for (String ending : List.of("", "list")) {
            String wanted = "get" + field.replace("_", "") + ending;
            for (Method method : message.getDeclaredMethods()) {
                if (method.getParameterCount() == 0
                        && !method.isBridge()
                        && Modifier.isPublic(method.getModifiers())
                        && method.getName().replace("_", "").equalsIgnoreCase(wanted)) {
                    return method;
                }
            }
        }
        throw new NoSuchMethodException(field);
    }

    private static Type typeOf(Method getter, int number) throws ReflectiveOperationException, IOException {
        Class<?> returned = getter.getReturnType();
        if (!(getter.getGenericReturnType() instanceof ParameterizedType generic)) {
            // The full runtime has a class of its own for a list of strings.
            return List.class.isAssignableFrom(returned)
                    ? new Repeated(new Scalar("string"))
                    : elementOf(returned, getter, number);
        }
        Class<?> first = (Class<?>) generic.getActualTypeArguments()[0];
        return new Repeated(
                returned == Map.class
                        ? new Entry(plain(first), plain((Class<?>) generic.getActualTypeArguments()[1]))
                        : elementOf(first, getter, number));
    }

    private static Type plain(Class<?> type) {
        String label = LABELS.get(type);
        return label == null ? new Generated(type) : new Scalar(label);
    }

    private static Type elementOf(Class<?> type, Method getter, int number)
            throws ReflectiveOperationException, IOException {
        String label = LABELS.getOrDefault(type, "");
        if (!label.equals("int") && !label.equals("long")) {
            return plain(type);
        }
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        CodedOutputStream out = CodedOutputStream.newInstance(bytes);
        out.writeInt32(number, PROBE);
        out.flush();
        MessageLite empty = (MessageLite)
                getter.getDeclaringClass().getMethod("getDefaultInstance").invoke(null);
        Object read = getter.invoke(empty.getParserForType().parsePartialFrom(bytes.toByteArray()));
        Object value = read instanceof List<?> list && !list.isEmpty() ? list.get(0) : read;
        long found = value instanceof Number whole ? whole.longValue() : 0;
        String bits = label.equals("int") ? "32" : "64";
        return new Scalar(found == PROBE ? label : (found == PROBE_IF_ZIGZAG ? "sint" : "fixed") + bits);
    }
}
