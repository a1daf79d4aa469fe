package dev.tidewater.api;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.Arrays;
import java.util.Optional;

/** Java's primitive types. A value of any travels as the bits of a long, so that a field needs no box. */
enum Primitive implements ValueType {
    BOOLEAN(boolean.class, WireKind.BOOLEAN, 0, 1),
    BYTE(byte.class, WireKind.INTEGER, Byte.MIN_VALUE, Byte.MAX_VALUE),
    SHORT(short.class, WireKind.INTEGER, Short.MIN_VALUE, Short.MAX_VALUE),
    INT(int.class, WireKind.INTEGER, Integer.MIN_VALUE, Integer.MAX_VALUE),
    LONG(long.class, WireKind.INTEGER, Long.MIN_VALUE, Long.MAX_VALUE),
    CHAR(char.class, WireKind.CHAR, Character.MIN_VALUE, Character.MAX_VALUE),
    FLOAT(float.class, WireKind.FLOAT, 0, 0),
    DOUBLE(double.class, WireKind.DOUBLE, 0, 0);

    private final Class<?> type;
    private final WireKind kind;
    private final long min;
    private final long max;

    Primitive(Class<?> type, WireKind kind, long min, long max) {
        this.type = type;
        this.kind = kind;
        this.min = min;
        this.max = max;
    }

    static Optional<ValueType> of(Class<?> primitiveOrBox) {
        Class<?> type = MethodType.methodType(primitiveOrBox).unwrap().returnType();
        return Arrays.stream(values())
                .filter(each -> each.type == type)
                .findFirst()
                .map(bare -> primitiveOrBox.isPrimitive() ? bare : bare.boxedAs(primitiveOrBox));
    }

    private <T> ValueType boxedAs(Class<T> box) {
        return new Scalars.Scalar<>(box, kind, this::write, in -> box.cast(read(in)));
    }

    @Override
    public WireKind kind() {
        return kind;
    }

    @Override
    public String label() {
        return type.getName();
    }

    void writeBits(long bits, ValueWriter out) {
        if (this == DOUBLE) {
            out.writeFixed(bits, Double.BYTES);
        } else if (this == FLOAT) {
            out.writeFixed(bits, Float.BYTES);
        } else {
            out.writeSigned(bits);
        }
    }

    long readBits(ValueReader in) {
        if (this == DOUBLE) {
            return in.readFixed(Double.BYTES);
        }
        return this == FLOAT ? in.readFixed(Float.BYTES) : in.readSigned(min, max);
    }

    @Override
    public void write(Object value, ValueWriter out) {
        long bits = switch (this) {
            case BOOLEAN -> (Boolean) value ? 1 : 0;
            case BYTE, SHORT, INT, LONG -> ((Number) value).longValue();
            case CHAR -> (Character) value;
            case FLOAT -> Float.floatToIntBits((Float) value);
            case DOUBLE -> Double.doubleToLongBits((Double) value);
        };
        writeBits(bits, out);
    }

    @Override
    public Object read(ValueReader in) {
        long bits = readBits(in);
        return switch (this) {
            case BOOLEAN -> bits == 1;
            case BYTE -> (byte) bits;
            case SHORT -> (short) bits;
            case INT -> (int) bits;
            case LONG -> bits;
            case CHAR -> (char) bits;
            case FLOAT -> Float.intBitsToFloat((int) bits);
            case DOUBLE -> Double.longBitsToDouble(bits);
        };
    }

    /** Makes a handle that returns this type return its bits. */
    MethodHandle toBits(MethodHandle source) throws ReflectiveOperationException {
        MethodHandle whole = switch (this) {
            case FLOAT -> through(source, Float.class, "floatToIntBits", int.class);
            case DOUBLE -> through(source, Double.class, "doubleToLongBits", long.class);
            default -> source;
        };
        return returning(whole, long.class);
    }

    /** Makes a handle that returns bits return this type. */
    MethodHandle fromBits(MethodHandle source) throws ReflectiveOperationException {
        return switch (this) {
            case FLOAT -> through(returning(source, int.class), Float.class, "intBitsToFloat", type);
            case DOUBLE -> through(source, Double.class, "longBitsToDouble", type);
            default -> returning(source, type);
        };
    }

    private static MethodHandle returning(MethodHandle source, Class<?> result) {
        return MethodHandles.explicitCastArguments(source, source.type().changeReturnType(result));
    }

    private static MethodHandle through(MethodHandle source, Class<?> owner, String method, Class<?> result)
            throws ReflectiveOperationException {
        MethodType type = MethodType.methodType(result, source.type().returnType());
        return MethodHandles.filterReturnValue(
                source, MethodHandles.publicLookup().findStatic(owner, method, type));
    }
}
