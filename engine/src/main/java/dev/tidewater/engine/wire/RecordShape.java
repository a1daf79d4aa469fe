package dev.tidewater.engine.wire;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes a record as its numbered fields, in the order of their numbers. {@link Field} has the rules for reading. */
final class RecordShape {
    private static final Map<Type, Object> DEFAULTS =
            Map.of(long.class, 0L, int.class, 0, boolean.class, false, String.class, "", byte[].class, new byte[0]);

    /**
     * One numbered field, of the record or of one that is {@link Embedded} in it.
     *
     * @param position among all such fields, in the order of their declarations
     * @param shape of the value, or of what it holds if it is an {@code Optional}
     * @param ifAbsent a field with this value is not written; null if the field is required
     */
    private record Slot(
            int number,
            int position,
            String name,
            UnaryOperator<Object> getter,
            Shape shape,
            boolean isWrapped,
            @Nullable Object ifAbsent) {
        long tag() {
            return shape.wireType().tag(number);
        }
    }

    private final Class<?> type;
    private final Function<Object[], Object> assembler;
    private final Slot[] slots;

    private RecordShape(Class<?> type) {
        List<Slot> declared = new ArrayList<>();
        this.type = type;
        this.assembler = addSlots(type, UnaryOperator.identity(), declared);
        this.slots =
                declared.stream().sorted(Comparator.comparingInt(Slot::number)).toArray(Slot[]::new);
        for (int i = 1; i < slots.length; i++) {
            if (slots[i].number() == slots[i - 1].number()) {
                throw new IllegalArgumentException(describe(slots[i]) + " shares its number with another field");
            }
        }
    }

    /**
     * Adds a slot for each field of a record, and returns how to make that record from the values of all slots.
     *
     * @param path from the outermost record to this one
     */
    private static Function<Object[], Object> addSlots(Class<?> type, UnaryOperator<Object> path, List<Slot> slots) {
        List<Function<Object[], Object>> arguments = new ArrayList<>();
        for (RecordComponent component : storedComponentsOf(type)) {
            Method accessor = accessorOf(component);
            UnaryOperator<Object> getter = outermost -> reflect(() -> accessor.invoke(path.apply(outermost)));
            if (component.isAnnotationPresent(Packed.class)) {
                arguments.add(addPackedSlots(component, getter, slots));
            } else if (!component.isAnnotationPresent(Embedded.class)) {
                int position = slots.size();
                slots.add(slotOf(component, position, getter));
                arguments.add(values -> values[position]);
            } else if (component.getType().isRecord() && !component.isAnnotationPresent(Field.class)) {
                arguments.add(addSlots(component.getType(), getter, slots));
            } else {
                throw new IllegalArgumentException(type.getName() + "." + component.getName()
                        + " is @Embedded, so it must be a record and have no @Field");
            }
        }
        Constructor<?> constructor = constructorOf(type);
        return values -> {
            Object[] own = new Object[arguments.size()];
            Arrays.setAll(own, i -> arguments.get(i).apply(values));
            return reflect(() -> constructor.newInstance(own));
        };
    }

    /** One for each of the list's two encodings, of which at most one is written. */
    private static Function<Object[], Object> addPackedSlots(
            RecordComponent component, UnaryOperator<Object> getter, List<Slot> slots) {
        Packed packed = component.getAnnotation(Packed.class);
        Constructor<?> unpack = reflect(() -> packed.as().getConstructor(byte[].class));
        UnaryOperator<Object> plain =
                record -> getter.apply(record) instanceof Packed.Form ? List.of() : getter.apply(record);
        UnaryOperator<Object> bytes = record ->
                getter.apply(record) instanceof Packed.Form form ? Optional.of(form.bytes()) : Optional.empty();
        int position = slots.size();
        slots.add(slotOf(component, position, plain));
        slots.add(new Slot(
                packed.field(),
                position + 1,
                component.getName(),
                bytes,
                Shape.of(byte[].class),
                true,
                Optional.empty()));
        return values -> ((Optional<?>) values[position + 1])
                .<Object>map(found -> reflect(() -> unpack.newInstance(found)))
                .orElse(values[position]);
    }

    static Shape of(Class<?> type) {
        RecordShape shape = new RecordShape(type);
        return new Shape(WireType.RECORD, shape::write, shape::read);
    }

    static Shape inline(Class<?> type) {
        RecordComponent[] components = type.getRecordComponents();
        if (components == null || components.length != 1) {
            throw new IllegalArgumentException(type + " is @Inline, so it must be a record of one component");
        }
        Shape inner = Shape.of(components[0].getGenericType());
        Method accessor = accessorOf(components[0]);
        Constructor<?> constructor = constructorOf(type);
        return new Shape(
                inner.wireType(), (value, out) -> inner.write(reflect(() -> accessor.invoke(value)), out), in -> {
                    Object value = inner.read(in);
                    return reflect(() -> constructor.newInstance(value));
                });
    }

    private void write(Object record, ByteWriter out) {
        for (Slot slot : slots) {
            Object value = slot.getter().apply(record);
            if (slot.ifAbsent() == null || !isDefault(value, slot.ifAbsent())) {
                out.writeVarLong(slot.tag());
                slot.shape().write(slot.isWrapped() ? ((Optional<?>) value).orElseThrow() : value, out);
            }
        }
        out.writeByte(WireType.END);
    }

    private static boolean isDefault(Object value, Object ifAbsent) {
        return value instanceof List<?> list ? list.isEmpty() : Objects.deepEquals(value, ifAbsent);
    }

    /** Walks the fields and the slots side by side, as both ascend. */
    private Object read(ByteReader in) {
        Object[] values = new Object[slots.length];
        int next = 0;
        int previous = 0;
        for (int tag = in.readVarInt(); tag != WireType.END; tag = in.readVarInt()) {
            int number = WireType.numberOf(tag);
            if (number <= previous) {
                throw new MalformedException(
                        "field " + number + " of a " + type.getSimpleName() + " is repeated or out of order");
            }
            previous = number;
            for (; next < slots.length && slots[next].number() < number; next++) {
                values[slots[next].position()] = absent(slots[next]);
            }
            if (next < slots.length && slots[next].number() == number) {
                values[slots[next].position()] = present(slots[next], tag, in);
                next++;
            } else {
                WireType.of(tag).skip(in);
            }
        }
        for (; next < slots.length; next++) {
            values[slots[next].position()] = absent(slots[next]);
        }
        return assembler.apply(values);
    }

    private Object present(Slot slot, int tag, ByteReader in) {
        if (tag != slot.tag()) {
            throw new MalformedException(describe(slot) + " is written as " + WireType.of(tag) + ", not as "
                    + slot.shape().wireType());
        }
        Object value = slot.shape().read(in);
        return slot.isWrapped() ? Optional.of(value) : value;
    }

    private Object absent(Slot slot) {
        if (slot.ifAbsent() == null) {
            throw new MalformedException(describe(slot) + " is required, but absent");
        }
        return slot.ifAbsent();
    }

    private String describe(Slot slot) {
        return type.getSimpleName() + "." + slot.name() + " (field " + slot.number() + ")";
    }

    private static Slot slotOf(RecordComponent component, int position, UnaryOperator<Object> getter) {
        String name = component.getDeclaringRecord().getName() + "." + component.getName();
        Field field = component.getAnnotation(Field.class);
        if (field == null || field.value() <= 0) {
            throw new IllegalArgumentException(name + " needs a @Field with a positive number");
        }
        Type type = component.getGenericType();
        boolean isWrapped = component.getType() == Optional.class;
        Object ifAbsent = null;
        if (isWrapped) {
            type = ((ParameterizedType) type).getActualTypeArguments()[0];
            ifAbsent = Optional.empty();
        } else if (component.getType() == List.class) {
            ifAbsent = List.of();
        } else if (field.optional()) {
            ifAbsent = DEFAULTS.get(type);
            if (ifAbsent == null) {
                throw new IllegalArgumentException(name + " has a type with no default; make it an Optional");
            }
        }
        return new Slot(field.value(), position, component.getName(), getter, Shape.of(type), isWrapped, ifAbsent);
    }

    static RecordComponent[] storedComponentsOf(Class<?> type) {
        return Stream.of(type.getRecordComponents())
                .filter(component -> !component.isAnnotationPresent(Derived.class))
                .toArray(RecordComponent[]::new);
    }

    private static Method accessorOf(RecordComponent component) {
        Method accessor = component.getAccessor();
        accessor.setAccessible(true);
        return accessor;
    }

    private static Constructor<?> constructorOf(Class<?> type) {
        Constructor<?> constructor = reflect(() -> type.getDeclaredConstructor(Stream.of(storedComponentsOf(type))
                .map(RecordComponent::getType)
                .toArray(Class<?>[]::new)));
        constructor.setAccessible(true);
        return constructor;
    }

    interface Reflection<T> {
        T call() throws ReflectiveOperationException;
    }

    static <T> T reflect(Reflection<T> reflection) {
        try {
            return reflection.call();
        } catch (InvocationTargetException e) {
            throw new MalformedException("a record refuses its components: " + e.getCause());
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }
}
