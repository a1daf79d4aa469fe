package dev.tidewater.api;

import dev.tidewater.api.spi.RecordFormat;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A Java record in a {@link RecordCodec}: a {@link FieldTag} and a value for each field. They come in the order of
 * their hashes, so the order of declaration changes nothing. Zeros and nulls are written too, or a field whose type had changed
 * would look like one that had been added.
 */
final class RecordType implements ValueType {
    private static final MethodType FACTORY = MethodType.methodType(Object.class, long[].class, Object[].class);

    /**
     * @param sharesHash whether another field of this record has the same
     * @param index its place among the constructor's parameters
     * @param primitive its type again, unless its values are objects
     * @param getter takes an Object, and returns a long for a primitive and otherwise an Object
     */
    private record Field(
            String name,
            int hash,
            boolean sharesHash,
            int index,
            ValueType type,
            @Nullable Primitive primitive,
            MethodHandle getter) {
        void writeTag(WireKind kind, ValueWriter out) {
            FieldTag.write(sharesHash ? name : null, hash, kind, out);
        }
    }

    /** Tells a stored null from a field that the bytes lack. */
    private static final Object STORED_NULL = new Object();

    private final Class<?> type;

    // Set once by define(), after this exists, since a record may contain itself.
    private Field[] fields = {};
    private Field[] objectFields = {};
    private @Nullable MethodHandle factory;

    RecordType(Class<?> type) {
        this.type = type;
    }

    /** @param types those of its components, in their order */
    void define(List<ValueType> types) throws ReflectiveOperationException {
        RecordComponent[] components = type.getRecordComponents();
        Constructor<?> canonical = type.getDeclaredConstructor(
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
        canonical.setAccessible(true);
        MethodHandle constructor = MethodHandles.lookup().unreflectConstructor(canonical);
        int[] sources = new int[components.length];
        fields = new Field[components.length];
        for (int i = 0; i < components.length; i++) {
            fields[i] = fieldOf(components, i, types.get(i));
            sources[i] = fields[i].primitive() == null ? 1 : 0;
            constructor = MethodHandles.filterArguments(constructor, i, argument(fields[i], components[i].getType()));
        }
        constructor = constructor.asType(constructor.type().changeReturnType(Object.class));
        factory = MethodHandles.permuteArguments(constructor, FACTORY, sources);
        Arrays.sort(fields, Comparator.comparingInt(Field::hash).thenComparing(Field::name));
        objectFields =
                Arrays.stream(fields).filter(field -> field.primitive() == null).toArray(Field[]::new);
    }

    private static Field fieldOf(RecordComponent[] components, int index, ValueType type)
            throws ReflectiveOperationException {
        RecordComponent component = components[index];
        int hash = RecordFormat.hashOfField(component.getName());
        boolean sharesHash = Arrays.stream(components)
                .anyMatch(other -> !other.getName().equals(component.getName())
                        && RecordFormat.hashOfField(other.getName()) == hash);
        Method accessor = component.getAccessor();
        accessor.setAccessible(true);
        MethodHandle getter = MethodHandles.lookup().unreflect(accessor);
        Primitive primitive = type instanceof Primitive bare ? bare : null;
        getter = primitive == null
                ? getter.asType(MethodType.genericMethodType(1))
                : primitive.toBits(getter).asType(MethodType.methodType(long.class, Object.class));
        return new Field(component.getName(), hash, sharesHash, index, type, primitive, getter);
    }

    /** A handle that takes a field's value out of the array that {@link #read} puts it in. */
    private static MethodHandle argument(Field field, Class<?> declared) throws ReflectiveOperationException {
        Primitive primitive = field.primitive();
        MethodHandle element = MethodHandles.insertArguments(
                MethodHandles.arrayElementGetter(primitive == null ? Object[].class : long[].class), 1, field.index());
        return primitive == null
                ? element.asType(element.type().changeReturnType(declared))
                : primitive.fromBits(element);
    }

    @Override
    public WireKind kind() {
        return WireKind.RECORD;
    }

    @Override
    public String label() {
        return "record";
    }

    @Override
    public Map<String, ValueType> members() {
        return Arrays.stream(fields).collect(Collectors.toMap(Field::name, Field::type));
    }

    @Override
    public void write(Object value, ValueWriter out) {
        out.descend();
        try {
            for (Field field : fields) {
                Primitive primitive = field.primitive();
                if (primitive == null) {
                    writeObject(field, (Object) field.getter().invokeExact(value), out);
                } else {
                    field.writeTag(primitive.kind(), out);
                    primitive.writeBits((long) field.getter().invokeExact(value), out);
                }
            }
        } catch (RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new IllegalStateException("an accessor of " + type.getName() + " threw", e);
        }
        out.writeByte(FieldTag.END);
        out.ascend();
    }

    private static void writeObject(Field field, @Nullable Object value, ValueWriter out) {
        field.writeTag(value == null ? WireKind.NULL : field.type().kind(), out);
        if (value != null) {
            field.type().write(value, out);
        }
    }

    @Override
    public Object read(ValueReader in) {
        in.descend();
        long[] bits = objectFields.length == fields.length ? null : new long[fields.length];
        @Nullable Object[] objects = objectFields.length == 0 ? null : new Object[fields.length];
        FieldTag tag = new FieldTag();
        int next = 0;
        int lastHash = 0;
        while (tag.next(in)) {
            if (tag.hash < lastHash) {
                throw new BadRecordException("the fields of a " + type.getSimpleName() + " are out of order");
            }
            lastHash = tag.hash;
            while (next < fields.length && fields[next].hash() < tag.hash) {
                next++;
            }
            Field field = find(tag, next);
            if (field == null) {
                in.skip(tag.kind);
            } else {
                readField(field, tag.kind, in, bits, objects);
            }
        }
        in.ascend();
        return construct(bits, objects);
    }

    private @Nullable Field find(FieldTag tag, int from) {
        for (int i = from; i < fields.length && fields[i].hash() == tag.hash; i++) {
            Field field = fields[i];
            if (tag.name == null && field.sharesHash()) {
                throw new BadRecordException("a stored field of " + type.getSimpleName() + " could be " + field.name()
                        + " or " + fields[i + 1].name() + ", whose names have one hash; rename the newer");
            }
            if (tag.name == null || tag.name.equals(field.name())) {
                return field;
            }
        }
        return null;
    }

    private void readField(
            Field field, WireKind kind, ValueReader in, long @Nullable [] bits, @Nullable Object @Nullable [] objects) {
        try {
            Primitive primitive = field.primitive();
            if (primitive != null) {
                primitive.require(kind);
                Objects.requireNonNull(bits)[field.index()] = primitive.readBits(in);
            } else if (kind == WireKind.NULL) {
                Objects.requireNonNull(objects)[field.index()] = STORED_NULL;
            } else {
                field.type().require(kind);
                Objects.requireNonNull(objects)[field.index()] = field.type().read(in);
            }
        } catch (BadRecordException e) {
            throw new BadRecordException(type.getSimpleName() + "." + field.name() + ": " + e.getMessage());
        }
    }

    private Object construct(long @Nullable [] bits, @Nullable Object @Nullable [] objects) {
        if (objects != null) {
            for (Field field : objectFields) {
                Object stored = objects[field.index()];
                if (stored == null) {
                    objects[field.index()] = field.type().absent();
                } else if (stored == STORED_NULL) {
                    objects[field.index()] = null;
                }
            }
        }
        try {
            return (Object) Objects.requireNonNull(factory).invokeExact(bits, objects);
        } catch (Error e) {
            throw e;
        } catch (Throwable e) {
            throw new BadRecordException("the constructor of " + type.getSimpleName() + " threw " + e);
        }
    }

    static void skip(ValueReader in) {
        in.descend();
        FieldTag tag = new FieldTag();
        while (tag.next(in)) {
            in.skip(tag.kind);
        }
        in.ascend();
    }
}
