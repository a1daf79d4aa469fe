package dev.tidewater.codecs;

import dev.tidewater.api.Codecs;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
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
            entries.forEach((key, each) -> {
                requireWholeText(key);
                requireNone(schema.getValueType(), each);
            });
        } else if (type == Schema.Type.INT && value instanceof Number number && !(number instanceof Integer)) {
            requireExactly(number.intValue(), number, schema);
        } else if (type == Schema.Type.LONG && value instanceof Number number && !(number instanceof Long)) {
            requireExactly(number.longValue(), number, schema);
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

    private static List<String> namesIn(Schema record) {
        return record.getFields().stream().map(Schema.Field::name).toList();
    }
}
