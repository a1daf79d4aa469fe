package dev.tidewater.engine.wire;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes a record as its numbered fields, in the order of their numbers. {@link Field} has the rules for reading. */
final class RecordShape {
    private static final Map<Type, Object> DEFAULTS =
            Map.of(long.class, 0L, int.class, 0, boolean.class, false, String.class, "", byte[].class, new byte[0]);

    /** Most types are part of many others, and their code is generated and warmed up only once. */
    private static final ClassValue<Shape> SHAPES = new ClassValue<>() {
        @Override
        protected Shape computeValue(Class<?> type) {
            return type.isAnnotationPresent(Inline.class) ? inline(type) : numbered(type);
        }
    };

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
            Shape shape,
            boolean isWrapped,
            @Nullable Object ifAbsent) {
        long tag() {
            return shape.wireType().tag(number);
        }
    }

    /** How one component of a record lies among the values of all slots. */
    private record Part(BiConsumer<Object, Object[]> spread, Function<Object[], Object> gather) {}

    private final Class<?> type;
    private final Function<Object, Object[]> valuesOf;
    private final Function<Object[], Object> assembler;
    private final Slot[] slots;

    private RecordShape(Class<?> type) {
        List<Slot> declared = new ArrayList<>();
        this.type = type;
        RecordComponent[] components = storedComponentsOf(type);
        RecordAccess access = new RecordAccess(type, components);
        Part whole = addSlots(access, components, declared);
        this.slots =
                declared.stream().sorted(Comparator.comparingInt(Slot::number)).toArray(Slot[]::new);
        boolean isFlat = Stream.of(components).allMatch(RecordShape::hasOneSlot);
        this.assembler = isFlat ? access::make : whole.gather();
        this.valuesOf = isFlat
                ? access::valuesOf
                : record -> {
                    Object[] values = new Object[slots.length];
                    whole.spread().accept(record, values);
                    return values;
                };
        for (int i = 1; i < slots.length; i++) {
            if (slots[i].number() == slots[i - 1].number()) {
                throw new IllegalArgumentException(describe(slots[i]) + " shares its number with another field");
            }
        }
    }

    private static boolean hasOneSlot(RecordComponent component) {
        return !component.isAnnotationPresent(Packed.class) && !component.isAnnotationPresent(Embedded.class);
    }

    /** Adds a slot for each field of a record. */
    private static Part addSlots(RecordAccess access, RecordComponent[] components, List<Slot> slots) {
        Part[] parts = new Part[components.length];
        for (int i = 0; i < parts.length; i++) {
            parts[i] = addSlots(components[i], slots);
        }
        return new Part(
                (record, values) -> {
                    Object[] own = access.valuesOf(record);
                    for (int i = 0; i < parts.length; i++) {
                        parts[i].spread().accept(own[i], values);
                    }
                },
                values -> {
                    Object[] own = new Object[parts.length];
                    for (int i = 0; i < parts.length; i++) {
                        own[i] = parts[i].gather().apply(values);
                    }
                    return access.make(own);
                });
    }

    private static Part addSlots(RecordComponent component, List<Slot> slots) {
        if (hasOneSlot(component)) {
            int position = slots.size();
            slots.add(slotOf(component, position));
            return new Part((value, values) -> values[position] = value, values -> values[position]);
        }
        if (component.isAnnotationPresent(Packed.class)) {
            return addPackedSlots(component, slots);
        }
        if (!component.getType().isRecord() || component.isAnnotationPresent(Field.class)) {
            throw new IllegalArgumentException(component.getDeclaringRecord().getName() + "." + component.getName()
                    + " is @Embedded, so it must be a record and have no @Field");
        }
        RecordComponent[] inner = storedComponentsOf(component.getType());
        return addSlots(new RecordAccess(component.getType(), inner), inner, slots);
    }

    /** One for each of the list's two encodings, of which at most one is written. */
    private static Part addPackedSlots(RecordComponent component, List<Slot> slots) {
        Packed packed = component.getAnnotation(Packed.class);
        Constructor<?> unpack = reflect(() -> packed.as().getConstructor(byte[].class));
        int position = slots.size();
        slots.add(slotOf(component, position));
        slots.add(new Slot(
                packed.field(), position + 1, component.getName(), Shape.of(byte[].class), true, Optional.empty()));
        return new Part(
                (list, values) -> {
                    values[position] = list instanceof Packed.Form ? List.of() : list;
                    values[position + 1] =
                            list instanceof Packed.Form form ? Optional.of(form.bytes()) : Optional.empty();
                },
                values -> ((Optional<?>) values[position + 1])
                        .<Object>map(found -> reflect(() -> unpack.newInstance(found)))
                        .orElse(values[position]));
    }

    static Shape of(Class<?> type) {
        return SHAPES.get(type);
    }

    private static Shape numbered(Class<?> type) {
        RecordShape shape = new RecordShape(type);
        return new Shape(WireType.RECORD, shape::write, shape::read);
    }

    private static Shape inline(Class<?> type) {
        RecordComponent[] components = type.getRecordComponents();
        if (components == null || components.length != 1) {
            throw new IllegalArgumentException(type + " is @Inline, so it must be a record of one component");
        }
        Shape inner = Shape.of(components[0].getGenericType());
        RecordAccess access = new RecordAccess(type, components);
        return new Shape(
                inner.wireType(),
                (value, out) -> inner.write(access.valuesOf(value)[0], out),
                in -> access.make(new Object[] {inner.read(in)}));
    }

    private void write(Object record, ByteWriter out) {
        Object[] values = valuesOf.apply(record);
        for (Slot slot : slots) {
            Object value = values[slot.position()];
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

    private static Slot slotOf(RecordComponent component, int position) {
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
        return new Slot(field.value(), position, component.getName(), Shape.of(type), isWrapped, ifAbsent);
    }

    static RecordComponent[] storedComponentsOf(Class<?> type) {
        return Stream.of(type.getRecordComponents())
                .filter(component -> !component.isAnnotationPresent(Derived.class))
                .toArray(RecordComponent[]::new);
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
