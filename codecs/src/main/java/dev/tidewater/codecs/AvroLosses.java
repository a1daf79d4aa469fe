package dev.tidewater.codecs;

import dev.tidewater.api.Codecs;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericFixed;
import org.apache.avro.generic.IndexedRecord;
import org.jspecify.annotations.Nullable;

/** Finds what Avro's writer changes in silence. It takes a record's fields by position, and cuts any number to fit. */
record AvroLosses(GenericData model, boolean checksText) {
    /** For a value that the writer has accepted. */
    @SuppressWarnings("ReferenceEquality") // Schemas are slow to compare, and nearly always the same object.
    void requireNone(Schema schema, @Nullable Object value) {
        Schema.Type type = schema.getType();
        if (type == Schema.Type.UNION) {
            requireNone(schema.getTypes().get(model.resolveUnion(schema, value)), value);
        } else if (type == Schema.Type.RECORD && value instanceof IndexedRecord record) {
            if (record.getSchema() != schema && !namesIn(record.getSchema()).equals(namesIn(schema))) {
                throw new IllegalArgumentException("cannot write a record with the fields %s as a %s, which has %s"
                        .formatted(namesIn(record.getSchema()), schema.getFullName(), namesIn(schema)));
            }
            schema.getFields().forEach(field -> requireNone(field.schema(), record.get(field.pos())));
        } else if (type == Schema.Type.ARRAY && value instanceof Collection<?> elements) {
            elements.forEach(element -> requireNone(schema.getElementType(), element));
        } else if (type == Schema.Type.MAP && value instanceof Map<?, ?> entries) {
            if (entries.keySet().stream().map(String::valueOf).distinct().count() < entries.size()) {
                throw new IllegalArgumentException(
                        "cannot write a map that has one key twice, as a String and as a Utf8");
            }
            entries.forEach((key, each) -> {
                requireWholeText(key);
                requireNone(schema.getValueType(), each);
            });
        } else if (type == Schema.Type.INT && value instanceof Number number && !(number instanceof Integer)) {
            requireExactly(number.intValue(), number, schema);
        } else if (type == Schema.Type.LONG && value instanceof Number number && !(number instanceof Long)) {
            requireExactly(number.longValue(), number, schema);
        } else if (type == Schema.Type.FLOAT && value instanceof Number number && !(number instanceof Float)) {
            requireNotRounded(number.floatValue(), number, schema);
        } else if (type == Schema.Type.DOUBLE && value instanceof Number number && !(number instanceof Double)) {
            requireNotRounded(number.doubleValue(), number, schema);
        } else if (type == Schema.Type.FIXED
                && value instanceof GenericFixed fixed
                && fixed.bytes().length != schema.getFixedSize()) {
            throw new IllegalArgumentException("cannot write %d bytes as a %s, which has %d"
                    .formatted(fixed.bytes().length, schema.getFullName(), schema.getFixedSize()));
        } else if (type == Schema.Type.STRING) {
            requireWholeText(value);
        }
    }

    private void requireWholeText(@Nullable Object value) {
        if (checksText && value instanceof String text) {
            byte[] unused = Codecs.STRING.encode(text);
        }
    }

    private static void requireExactly(long written, Number number, Schema schema) {
        if (!Double.isFinite(number.doubleValue())
                || new BigDecimal(number.toString()).compareTo(BigDecimal.valueOf(written)) != 0) {
            throw new IllegalArgumentException("cannot write " + number + " as an Avro " + schema.getName());
        }
    }

    /** A fraction is expected to be rounded, but a whole number is not, and nothing may overflow. */
    private static void requireNotRounded(double written, Number number, Schema schema) {
        boolean isWhole = number instanceof Long || number instanceof Integer || number instanceof BigInteger;
        boolean isChanged = Double.isFinite(written)
                ? isWhole && new BigDecimal(written).compareTo(new BigDecimal(number.toString())) != 0
                : Double.isFinite(number.doubleValue());
        if (isChanged) {
            throw new IllegalArgumentException("cannot write " + number + " as an Avro " + schema.getName());
        }
    }

    private static List<String> namesIn(Schema record) {
        return record.getFields().stream().map(Schema.Field::name).toList();
    }
}
