package dev.tidewater.codecs;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Internal;
import com.google.protobuf.MessageLite;
import dev.tidewater.api.spi.RecordFormat;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Describes a Protobuf message that has no descriptor, by the constants and the getters of its generated class. A getter does
 * not show how a whole number is written, so that is found out by parsing one. A {@code uint64} is listed as an {@code int64}, and
 * an {@code sfixed} as a {@code fixed}, since they have the same bytes for every Java value.
 */
final class LiteFields {
    private static final String NUMBER = "_FIELD_NUMBER";
    private static final int PROBE = 77;
    private static final int PROBE_IF_ZIGZAG = -39;
    private static final Pattern CASE_GETTER = Pattern.compile("get(.+)Case");

    /** The numbers of the fields of a map's entry. */
    private static final int KEY = 1;

    private static final int VALUE = 2;

    /** Java reads this as -1, which an {@code int32} writes again in ten bytes and a {@code uint32} in five. */
    private static final long LARGEST_UINT32 = 0xffff_ffffL;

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

    /** A message that has one number in it, and the Java value that this was read as. */
    private record Parsed(long value, int size) {}

    /** Parses a message in which one place is given this varint. */
    private interface Probe {
        Parsed with(long varint) throws ReflectiveOperationException, IOException;
    }

    private interface Writing {
        void to(CodedOutputStream out) throws IOException;
    }

    /** Otherwise it leaves out what earlier codecs did: oneofs, unsigned numbers, and how a map's numbers are written. */
    private final boolean inDetail;

    private LiteFields(boolean inDetail) {
        this.inDetail = inDetail;
    }

    /** Empty if the class is not as the generator writes them, as after obfuscation. */
    static String describe(MessageLite example) {
        try {
            return describe(example, false) + RecordFormat.IN_DETAIL + describe(example, true);
        } catch (IllegalStateException e) {
            return "";
        }
    }

    static String describe(MessageLite example, boolean inDetail) {
        return Shape.<Type>describe(new Generated(example.getClass()), new LiteFields(inDetail)::shapeOf);
    }

    private Shape<Type> shapeOf(Type type) {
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

    private Shape<Type> fieldsOf(Class<?> message) throws ReflectiveOperationException, IOException {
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
        Map<Integer, String> oneofs = inDetail ? oneofsOf(message) : Map.of();
        for (Map.Entry<Integer, String> field : names.entrySet()) {
            Type type = typeOf(getterOf(message, field.getValue()), field.getKey());
            members.put(
                    field.getKey() + "=" + field.getValue() + oneofs.getOrDefault(field.getKey(), markOf(type)), type);
        }
        return new Shape<>("message", members);
    }

    /** A oneof has a getter for which field is set. Its enum has the fields' numbers, and is not that of any field. */
    private static Map<Integer, String> oneofsOf(Class<?> message) throws ReflectiveOperationException {
        Map<Integer, String> oneofs = new TreeMap<>();
        for (Method getter : message.getDeclaredMethods()) {
            Matcher name = CASE_GETTER.matcher(getter.getName());
            Class<?> cases = getter.getReturnType();
            if (name.matches() && cases.isEnum() && !isOfAField(cases)) {
                String oneof =
                        name.group(1).replaceAll("(?<=.)(?=\\p{Upper})", "_").toLowerCase(Locale.ROOT);
                for (Object constant : cases.getEnumConstants()) {
                    oneofs.put((Integer) cases.getMethod("getNumber").invoke(constant), "=" + oneof);
                }
            }
        }
        return oneofs;
    }

    private static boolean isOfAField(Class<?> constants) {
        return Arrays.stream(constants.getDeclaredMethods())
                .anyMatch(method -> method.getName().equals("internalGetValueMap"));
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

    private Type typeOf(Method getter, int number) throws ReflectiveOperationException, IOException {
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
                        ? new Entry(
                                sideOf(first, getter, number, KEY),
                                sideOf((Class<?>) generic.getActualTypeArguments()[1], getter, number, VALUE))
                        : elementOf(first, getter, number));
    }

    private static Type plain(Class<?> type) {
        String label = LABELS.get(type);
        return label == null ? new Generated(type) : new Scalar(label);
    }

    private Type elementOf(Class<?> type, Method getter, int number) throws ReflectiveOperationException, IOException {
        return numberOrPlain(type, varint -> {
            MessageLite message = parse(getter, fieldOf(number, varint));
            Object read = getter.invoke(message);
            return parsed(read instanceof List<?> list ? list : List.of(read), message);
        });
    }

    private Type sideOf(Class<?> type, Method getter, int number, int side)
            throws ReflectiveOperationException, IOException {
        if (!inDetail) {
            return plain(type);
        }
        return numberOrPlain(type, varint -> {
            MessageLite message = parse(getter, written(out -> out.writeByteArray(number, fieldOf(side, varint))));
            Map<?, ?> read = (Map<?, ?>) getter.invoke(message);
            return parsed(side == KEY ? read.keySet() : read.values(), message);
        });
    }

    private Type numberOrPlain(Class<?> type, Probe probe) throws ReflectiveOperationException, IOException {
        String label = LABELS.getOrDefault(type, "");
        if (!label.equals("int") && !label.equals("long")) {
            return plain(type);
        }
        Parsed small = probe.with(PROBE);
        String bits = label.equals("int") ? "32" : "64";
        if (small.value() != PROBE) {
            return new Scalar((small.value() == PROBE_IF_ZIGZAG ? "sint" : "fixed") + bits);
        }
        boolean isUnsigned = inDetail
                && label.equals("int")
                && probe.with(LARGEST_UINT32).size() - small.size() == CodedOutputStream.computeUInt32SizeNoTag(-1) - 1;
        return new Scalar(isUnsigned ? "uint32" : label);
    }

    private static Parsed parsed(Collection<?> values, MessageLite message) {
        long value = !values.isEmpty() && values.iterator().next() instanceof Number whole ? whole.longValue() : 0;
        return new Parsed(value, message.getSerializedSize());
    }

    private static MessageLite parse(Method getter, byte[] bytes) throws ReflectiveOperationException, IOException {
        MessageLite empty = (MessageLite)
                getter.getDeclaringClass().getMethod("getDefaultInstance").invoke(null);
        return empty.getParserForType().parsePartialFrom(bytes);
    }

    private static byte[] fieldOf(int number, long varint) throws IOException {
        return written(out -> out.writeUInt64(number, varint));
    }

    private static byte[] written(Writing writing) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        CodedOutputStream out = CodedOutputStream.newInstance(bytes);
        writing.to(out);
        out.flush();
        return bytes.toByteArray();
    }
}
