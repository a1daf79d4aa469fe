package dev.tidewater.engine.wire;

import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * How one Java type lies in bytes; {@link WireType} has the layouts. Types may not be recursive, so the depth of decoding
 * is fixed by the type and not by the bytes.
 */
record Shape(WireType wireType, BiConsumer<Object, ByteWriter> writer, Function<ByteReader, Object> reader) {
    private static final Shape LONG =
            new Shape(WireType.VARINT, (value, out) -> out.writeVarLong((Long) value), ByteReader::readVarLong);
    private static final Shape INT =
            new Shape(WireType.VARINT, (value, out) -> out.writeVarLong((Integer) value), Shape::readInt);
    private static final Shape BOOLEAN =
            new Shape(WireType.VARINT, (value, out) -> out.writeByte((Boolean) value ? 1 : 0), Shape::readBoolean);
    private static final Shape BYTES =
            new Shape(WireType.BYTES, (value, out) -> out.writeSized((byte[]) value), ByteReader::readSized);
    private static final Shape STRING = new Shape(
            WireType.BYTES,
            (value, out) -> out.writeSized(((String) value).getBytes(StandardCharsets.UTF_8)),
            in -> new String(in.readSized(), StandardCharsets.UTF_8));
    private static final Map<Type, Shape> SCALARS = Map.of(
            long.class, LONG,
            Long.class, LONG,
            int.class, INT,
            Integer.class, INT,
            boolean.class, BOOLEAN,
            Boolean.class, BOOLEAN,
            byte[].class, BYTES,
            String.class, STRING);

    void write(Object value, ByteWriter out) {
        writer.accept(value, out);
    }

    Object read(ByteReader in) {
        return reader.apply(in);
    }

    /** @throws IllegalArgumentException if anything that the type can hold lacks a number, or shares one */
    static Shape of(Type type) {
        Shape scalar = SCALARS.get(type);
        if (scalar != null) {
            return scalar;
        }
        return switch (type) {
            case ParameterizedType list
            when list.getRawType() == List.class -> listOf(of(list.getActualTypeArguments()[0]));
            case Class<?> plain when plain.isEnum() -> enumOf(plain);
            case Class<?> plain
            when plain.isRecord() || plain.isAnnotationPresent(Inline.class) -> RecordShape.of(plain);
            case Class<?> plain when plain.isSealed() -> choiceOf(plain);
            default -> throw new IllegalArgumentException(type + " has no wire format");
        };
    }

    private static int readInt(ByteReader in) {
        long value = in.readVarLong();
        if (value != (int) value) {
            throw new MalformedException(value + " does not fit in an int");
        }
        return (int) value;
    }

    private static boolean readBoolean(ByteReader in) {
        int value = in.readByte();
        if (value > 1) {
            throw new MalformedException(value + " is not a boolean");
        }
        return value == 1;
    }

    private static Shape listOf(Shape element) {
        return new Shape(
                WireType.LIST,
                (value, out) -> {
                    List<?> list = (List<?>) value;
                    out.writeVarLong(element.wireType.tag(list.size()));
                    list.forEach(item -> element.write(item, out));
                },
                in -> {
                    int tag = in.readVarInt();
                    int size = WireType.numberOf(tag);
                    if (tag != element.wireType.tag(size)) {
                        throw new MalformedException("a list of " + element.wireType + " holds " + WireType.of(tag));
                    }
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

    private static Shape enumOf(Class<?> type) {
        Map<Object, Object> byNumber = new HashMap<>();
        Object[] constants = type.getEnumConstants();
        int[] numbers = new int[constants.length];
        for (int i = 0; i < constants.length; i++) {
            String name = ((Enum<?>) constants[i]).name();
            numbers[i] = addCase(byNumber, RecordShape.reflect(() -> type.getField(name)), constants[i]);
        }
        return new Shape(
                WireType.VARINT,
                (value, out) -> out.writeVarLong(numbers[((Enum<?>) value).ordinal()]),
                in -> known(byNumber, in.readVarInt(), type));
    }

    private static Shape choiceOf(Class<?> type) {
        record Leaf(int number, Shape shape) {}
        Map<Object, Shape> byNumber = new HashMap<>();
        Map<Class<?>, Leaf> byClass = new HashMap<>();
        leavesOf(type).distinct().forEach(leaf -> {
            Shape shape = RecordShape.of(leaf);
            byClass.put(leaf, new Leaf(addCase(byNumber, leaf, shape), shape));
        });
        return new Shape(
                WireType.CHOICE,
                (value, out) -> {
                    Leaf leaf = Objects.requireNonNull(byClass.get(value.getClass()));
                    leaf.shape().write(value, out.writeVarLong(leaf.number()));
                },
                in -> known(byNumber, in.readVarInt(), type).read(in));
    }

    private static Stream<Class<?>> leavesOf(Class<?> type) {
        return type.isRecord()
                ? Stream.of(type)
                : Stream.of(type.getPermittedSubclasses()).flatMap(Shape::leavesOf);
    }

    private static <T> int addCase(Map<Object, T> byNumber, AnnotatedElement element, T meaning) {
        Case numbered = element.getAnnotation(Case.class);
        if (numbered == null || numbered.value() <= 0) {
            throw new IllegalArgumentException(element + " needs a @Case with a positive number");
        }
        if (byNumber.put(numbered.value(), meaning) != null) {
            throw new IllegalArgumentException(element + " shares @Case(" + numbered.value() + ") with another");
        }
        return numbered.value();
    }

    private static <T> T known(Map<Object, T> cases, Object found, Class<?> type) {
        T meaning = cases.get(found);
        if (meaning == null) {
            throw new MalformedException("this build knows no case " + found + " of " + type.getSimpleName()
                    + "; a later build may have written it");
        }
        return meaning;
    }
}
