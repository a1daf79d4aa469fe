package dev.tidewater.codecs;

import java.util.AbstractMap;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.IndexedRecord;
import org.apache.avro.util.Utf8;
import org.jspecify.annotations.Nullable;

/**
 * Turns the text in a decoded record into {@code String}. Avro reads it as {@code Utf8}, which equals no {@code String}, so a job would
 * not find in its state what it had put there. Marking the reader's schema instead would give generic records another schema than the
 * job's, and so make them unequal to its own.
 *
 * <p>Avro makes a {@code Utf8} in other places too, as for a builder's defaults. So these lists and maps take one for its text.
 */
final class AvroStrings {
    /** Avro's compiler can be told to declare fields so, and does not note that in the schema. */
    private static final ClassValue<Boolean> DECLARES_UTF8 = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            return Arrays.stream(type.getDeclaredFields())
                    .anyMatch(field -> field.getGenericType().getTypeName().contains(Utf8.class.getName()));
        }
    };

    private AvroStrings() {}

    /** It changes records in place. */
    @SuppressWarnings("unchecked") // A list stays a list, a map a map, and text a CharSequence.
    static <T> T inDecoded(Schema schema, T value) {
        return value == null ? value : (T) Objects.requireNonNull(in(schema, value));
    }

    private static @Nullable Object in(Schema schema, @Nullable Object value) {
        if (value instanceof IndexedRecord record && !DECLARES_UTF8.get(record.getClass())) {
            for (Schema.Field field : record.getSchema().getFields()) {
                record.put(field.pos(), in(field.schema(), record.get(field.pos())));
            }
        } else if (value instanceof List<?> elements) {
            return inList(branch(schema, Schema.Type.ARRAY), elements);
        } else if (value instanceof Map<?, ?> entries) {
            return inMap(branch(schema, Schema.Type.MAP), entries);
        } else if (value instanceof Utf8 && !asksForUtf8(branch(schema, Schema.Type.STRING))) {
            return text(value);
        }
        return value;
    }

    private static List<?> inList(Schema schema, List<?> elements) {
        if (schema.getType() != Schema.Type.ARRAY || !mayHoldText(schema.getElementType())) {
            return elements;
        }
        TextList list = new TextList(elements.size(), schema);
        elements.forEach(element -> list.add(in(schema.getElementType(), element)));
        return list;
    }

    private static Map<?, ?> inMap(Schema schema, Map<?, ?> entries) {
        if (schema.getType() != Schema.Type.MAP) {
            return entries;
        }
        Map<@Nullable Object, @Nullable Object> map = asksForUtf8(schema) ? new LinkedHashMap<>() : new TextMap();
        entries.forEach((key, value) -> map.put(key, in(schema.getValueType(), value)));
        return map;
    }

    private static boolean mayHoldText(Schema schema) {
        return switch (schema.getType()) {
            case STRING, UNION -> !asksForUtf8(branch(schema, Schema.Type.STRING));
            case RECORD, ARRAY, MAP -> true;
            default -> false;
        };
    }

    /** A union has one array, one map and one string at most. */
    private static Schema branch(Schema schema, Schema.Type type) {
        if (schema.isUnion()) {
            for (Schema branch : schema.getTypes()) {
                if (branch.getType() == type) {
                    return branch;
                }
            }
        }
        return schema;
    }

    private static boolean asksForUtf8(Schema schema) {
        return GenericData.StringType.Utf8.name().equals(schema.getProp(GenericData.STRING_PROP));
    }

    /** Bytes that are not UTF-8 stay as they are, since a {@code String} would make one key of two. */
    private static @Nullable Object text(@Nullable Object value) {
        if (!(value instanceof Utf8 bytes)) {
            return value;
        }
        String text = bytes.toString();
        return text.indexOf('\uFFFD') < 0 || new Utf8(text).equals(bytes) ? text : bytes;
    }

    private static final class TextList extends GenericData.Array<@Nullable Object> {
        TextList(int capacity, Schema schema) {
            super(capacity, schema);
        }

        @Override
        public void add(int index, @Nullable Object element) {
            super.add(index, text(element));
        }

        @Override
        public @Nullable Object set(int index, @Nullable Object element) {
            return super.set(index, text(element));
        }

        @Override
        public boolean contains(@Nullable Object element) {
            return super.contains(text(element));
        }

        @Override
        public int indexOf(@Nullable Object element) {
            return super.indexOf(text(element));
        }

        @Override
        public int lastIndexOf(@Nullable Object element) {
            return super.lastIndexOf(text(element));
        }

        @Override
        public boolean remove(@Nullable Object element) {
            int index = indexOf(element);
            if (index >= 0) {
                remove(index);
            }
            return index >= 0;
        }
    }

    /** It keeps the order in which Avro's own map iterates, on which the bytes of an unsorted key depend. */
    private static final class TextMap extends AbstractMap<@Nullable Object, @Nullable Object> {
        private final Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();

        @Override
        public Set<Entry<@Nullable Object, @Nullable Object>> entrySet() {
            return entries.entrySet();
        }

        @Override
        public boolean containsKey(@Nullable Object key) {
            return entries.containsKey(text(key));
        }

        @Override
        public @Nullable Object get(@Nullable Object key) {
            return entries.get(text(key));
        }

        @Override
        public @Nullable Object put(@Nullable Object key, @Nullable Object value) {
            return entries.put(text(key), value);
        }

        @Override
        public @Nullable Object remove(@Nullable Object key) {
            return entries.remove(text(key));
        }
    }
}
