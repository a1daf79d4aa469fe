package dev.tidewater.api;

import java.lang.reflect.Array;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lists, arrays, optionals, sets and maps in a {@link RecordCodec}. Each is a count and then a column of that many values; a
 * map has two columns. A column starts with its values' kind. If any is null, a byte before each says whether it is there.
 */
final class Containers {
    private static final int HAS_NULLS = 0x80;

    private Containers() {}

    static ValueType listOf(ValueType element) {
        return new Sequence(WireKind.LIST, "list", element, value -> (List<?>) value, values -> values);
    }

    /** It is stored as a list is. */
    static ValueType arrayOf(Class<?> component, ValueType element) {
        return new Sequence(WireKind.LIST, "list", element, ArrayView::new, values -> {
            Object array = Array.newInstance(component, values.size());
            for (int i = 0; i < values.size(); i++) {
                Array.set(array, i, values.get(i));
            }
            return array;
        });
    }

    static ValueType setOf(ValueType element) {
        return new Sequence(WireKind.SET, "set", element, value -> (Collection<?>) value, values -> {
            Collection<?> set = new LinkedHashSet<>(values);
            requireDistinct(set.size(), values.size());
            return set;
        });
    }

    static ValueType optionalOf(ValueType element) {
        return new Sequence(
                WireKind.OPTIONAL,
                "optional",
                element,
                value -> ((Optional<?>) value).map(List::of).orElse(List.of()),
                values -> {
                    if (values.size() > 1) {
                        throw new BadRecordException("an optional holds " + values.size() + " values");
                    }
                    return values.isEmpty() ? Optional.empty() : Optional.ofNullable(values.get(0));
                });
    }

    static ValueType mapOf(ValueType key, ValueType value) {
        return new Mapping(key, value);
    }

    static void skip(ValueReader in, int columns) {
        in.descend();
        int count = in.readCount();
        for (int column = 0; column < columns; column++) {
            int head = in.readByte();
            WireKind kind = WireKind.of(head & ~HAS_NULLS);
            if (kind == WireKind.NULL) {
                // It would be passed over without using up a byte.
                throw new BadRecordException("a collection has no kind of element");
            }
            for (int i = 0; i < count; i++) {
                if (head < HAS_NULLS || in.readByte() != 0) {
                    in.skip(kind);
                }
            }
        }
        in.ascend();
    }

    private record Sequence(
            WireKind kind,
            String label,
            ValueType element,
            Function<Object, Collection<?>> open,
            Function<List<@Nullable Object>, Object> close)
            implements ValueType {
        @Override
        public Map<String, ValueType> members() {
            return Map.of("element", element);
        }

        @Override
        public Object absent() {
            return close.apply(new ArrayList<>());
        }

        @Override
        public void write(Object value, ValueWriter out) {
            Collection<?> values = open.apply(value);
            out.descend();
            out.writeVarint(values.size());
            if (kind == WireKind.SET) {
                writeSorted(element, values, each -> each, out);
            } else {
                writeColumn(element, values, out);
            }
            out.ascend();
        }

        @Override
        public Object read(ValueReader in) {
            in.descend();
            List<@Nullable Object> values = readColumn(element, in.readCount(), in);
            in.ascend();
            return close.apply(values);
        }
    }

    private record Mapping(ValueType keys, ValueType values) implements ValueType {
        @Override
        public WireKind kind() {
            return WireKind.MAP;
        }

        @Override
        public String label() {
            return "map";
        }

        @Override
        public Map<String, ValueType> members() {
            return Map.of("key", keys, "value", values);
        }

        @Override
        public Object absent() {
            return new LinkedHashMap<>();
        }

        @Override
        public void write(Object value, ValueWriter out) {
            Map<?, ?> map = (Map<?, ?>) value;
            out.descend();
            out.writeVarint(map.size());
            List<@Nullable Object> inOrder = new ArrayList<>();
            for (Map.Entry<?, ?> entry : writeSorted(keys, map.entrySet(), Map.Entry::getKey, out)) {
                inOrder.add(entry.getValue());
            }
            writeColumn(values, inOrder, out);
            out.ascend();
        }

        @Override
        public Object read(ValueReader in) {
            in.descend();
            int count = in.readCount();
            List<@Nullable Object> left = readColumn(keys, count, in);
            List<@Nullable Object> right = readColumn(values, count, in);
            in.ascend();
            Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
            for (int i = 0; i < count; i++) {
                map.put(left.get(i), right.get(i));
            }
            requireDistinct(map.size(), count);
            return map;
        }
    }

    private static final class ArrayView extends AbstractList<Object> {
        private final Object array;

        ArrayView(Object array) {
            this.array = array;
        }

        @Override
        public Object get(int index) {
            return Array.get(array, index);
        }

        @Override
        public int size() {
            return Array.getLength(array);
        }
    }

    private static final class Encoded<T> {
        final T source;
        final byte[] bytes;

        Encoded(T source, byte[] bytes) {
            this.source = source;
            this.bytes = bytes;
        }
    }

    private static void writeColumn(ValueType type, Collection<?> values, ValueWriter out) {
        boolean hasNulls = writeHead(type, values, each -> each, out);
        for (Object value : values) {
            writeOne(type, value, hasNulls, out);
        }
    }

    /** Writes a column in the order of its values' bytes, so that equal sets give equal bytes. Returns that order. */
    private static <T> List<T> writeSorted(
            ValueType type, Collection<T> sources, Function<T, Object> valueOf, ValueWriter out) {
        boolean hasNulls = writeHead(type, sources, valueOf, out);
        ValueWriter aside = out.aside();
        List<Encoded<T>> all = new ArrayList<>(sources.size());
        for (T source : sources) {
            writeOne(type, valueOf.apply(source), hasNulls, aside);
            all.add(new Encoded<>(source, aside.take()));
        }
        all.sort(Comparator.comparing(encoded -> encoded.bytes, Arrays::compareUnsigned));
        List<T> order = new ArrayList<>(all.size());
        for (Encoded<T> encoded : all) {
            out.writeRaw(encoded.bytes);
            order.add(encoded.source);
        }
        return order;
    }

    private static <T> boolean writeHead(
            ValueType type, Collection<T> sources, Function<T, Object> valueOf, ValueWriter out) {
        boolean hasNulls = false;
        for (T source : sources) {
            hasNulls |= valueOf.apply(source) == null;
        }
        out.writeByte(type.kind().code() | (hasNulls ? HAS_NULLS : 0));
        return hasNulls;
    }

    private static void writeOne(ValueType type, @Nullable Object value, boolean hasNulls, ValueWriter out) {
        if (hasNulls) {
            out.writeByte(value == null ? 0 : 1);
        }
        if (value != null) {
            type.write(value, out);
        }
    }

    /** The list grows with what is read. Nested counts could each claim all the bytes that are left. */
    private static List<@Nullable Object> readColumn(ValueType type, int count, ValueReader in) {
        int head = in.readByte();
        type.require(WireKind.of(head & ~HAS_NULLS));
        List<@Nullable Object> values = new ArrayList<>(Math.min(count, 128));
        for (int i = 0; i < count; i++) {
            values.add(head < HAS_NULLS || in.readByte() != 0 ? type.read(in) : null);
        }
        return values;
    }

    private static void requireDistinct(int distinct, int stored) {
        if (distinct < stored) {
            throw new BadRecordException(
                    "two stored keys or elements read as equal; did they differ in a removed field?");
        }
    }
}
