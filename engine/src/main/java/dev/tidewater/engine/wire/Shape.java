package dev.tidewater.engine.wire;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * How one Java type lies in bytes. Numbers are varints; strings, byte arrays and lists start with their size; a record
 * is its components in order; a sealed interface is a hash of the record's simple name, then the record. Types may not
 * be recursive, so the depth of decoding is fixed by the type and not by the bytes.
 */
record Shape(BiConsumer<Object, ByteWriter> writer, Function<ByteReader, Object> reader) {
    private static final Map<Type, Shape> SCALARS = Map.of(
            long.class, new Shape((value, out) -> out.writeVarLong((Long) value), ByteReader::readVarLong),
            int.class, new Shape((value, out) -> out.writeVarLong((Integer) value), in -> (int) in.readVarLong()),
            boolean.class, new Shape((value, out) -> out.writeByte((Boolean) value ? 1 : 0), in -> in.readByte() != 0),
            byte[].class, new Shape((value, out) -> out.writeSized((byte[]) value), ByteReader::readSized),
            String.class,
                    new Shape(
                            (value, out) -> out.writeSized(((String) value).getBytes(StandardCharsets.UTF_8)),
                            in -> new String(in.readSized(), StandardCharsets.UTF_8)));

    void write(Object value, ByteWriter out) {
        writer.accept(value, out);
    }

    Object read(ByteReader in) {
        return reader.apply(in);
    }

    static Shape of(Type type) {
        Shape scalar = SCALARS.get(type == Long.class ? long.class : type);
        if (scalar != null) {
            return scalar;
        }
        return switch (type) {
            case ParameterizedType list
            when list.getRawType() == List.class -> listOf(of(list.getActualTypeArguments()[0]));
            case ParameterizedType maybe
            when maybe.getRawType() == Optional.class -> optionalOf(of(maybe.getActualTypeArguments()[0]));
            case Class<?> plain when plain.isEnum() -> enumOf(plain.getEnumConstants());
            case Class<?> plain when plain.isRecord() -> recordOf(plain);
            case Class<?> plain when plain.isSealed() -> choiceOf(plain);
            default -> throw new IllegalArgumentException(type + " has no wire format");
        };
    }

    private static Shape listOf(Shape element) {
        return new Shape(
                (value, out) -> {
                    List<?> list = (List<?>) value;
                    out.writeVarLong(list.size());
                    list.forEach(item -> element.write(item, out));
                },
                in -> {
                    int size = in.readVarInt();
                    if (size > in.remaining()) {
                        throw new MalformedException(
                                "a list of " + size + " cannot fit in " + in.remaining() + " bytes");
                    }
                    List<Object> list = new ArrayList<>();
                    for (int i = 0; i < size; i++) {
                        list.add(element.read(in));
                    }
                    return Collections.unmodifiableList(list);
                });
    }

    private static Shape optionalOf(Shape element) {
        return new Shape(
                (value, out) -> {
                    Optional<?> optional = (Optional<?>) value;
                    out.writeByte(optional.isPresent() ? 1 : 0);
                    optional.ifPresent(item -> element.write(item, out));
                },
                in -> in.readByte() == 0 ? Optional.empty() : Optional.of(element.read(in)));
    }

    private static Shape enumOf(Object[] constants) {
        return new Shape((value, out) -> out.writeByte(((Enum<?>) value).ordinal()), in -> {
            int ordinal = in.readByte();
            if (ordinal >= constants.length) {
                throw new MalformedException("no constant has number " + ordinal);
            }
            return constants[ordinal];
        });
    }

    private static Shape recordOf(Class<?> type) {
        RecordComponent[] components = type.getRecordComponents();
        Shape[] shapes =
                Stream.of(components).map(it -> of(it.getGenericType())).toArray(Shape[]::new);
        Method[] accessors =
                Stream.of(components).map(RecordComponent::getAccessor).toArray(Method[]::new);
        Constructor<?> constructor = reflect(() -> type.getDeclaredConstructor(
                Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new)));
        constructor.setAccessible(true);
        Method.setAccessible(accessors, true);
        return new Shape(
                (value, out) -> {
                    for (int i = 0; i < shapes.length; i++) {
                        Method accessor = accessors[i];
                        shapes[i].write(reflect(() -> accessor.invoke(value)), out);
                    }
                },
                in -> {
                    Object[] values = new Object[shapes.length];
                    Arrays.setAll(values, i -> shapes[i].read(in));
                    return reflect(() -> constructor.newInstance(values));
                });
    }

    private static Shape choiceOf(Class<?> type) {
        Map<Integer, Shape> byTag = new HashMap<>();
        leavesOf(type).forEach(leaf -> {
            if (byTag.put(tagOf(leaf), recordOf(leaf)) != null) {
                throw new IllegalArgumentException(leaf + " has the same tag as another " + type.getSimpleName());
            }
        });
        return new Shape(
                (value, out) -> {
                    int tag = tagOf(value.getClass());
                    Objects.requireNonNull(byTag.get(tag)).write(value, out.writeInt(tag));
                },
                in -> {
                    Shape shape = byTag.get(in.readInt());
                    if (shape == null) {
                        throw new MalformedException("an unknown kind of " + type.getSimpleName());
                    }
                    return shape.read(in);
                });
    }

    private static Stream<Class<?>> leavesOf(Class<?> type) {
        return type.isRecord()
                ? Stream.of(type)
                : Stream.of(type.getPermittedSubclasses()).flatMap(Shape::leavesOf);
    }

    private static int tagOf(Class<?> leaf) {
        return leaf.getSimpleName().hashCode();
    }

    private interface Reflection<T> {
        T call() throws ReflectiveOperationException;
    }

    private static <T> T reflect(Reflection<T> reflection) {
        try {
            return reflection.call();
        } catch (InvocationTargetException e) {
            throw new MalformedException("a record refuses its components: " + e.getCause());
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }
}
