package dev.tidewater.codecs;

import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.StreamSupport;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.DatumWriter;
import org.apache.avro.specific.SpecificData;
import org.apache.avro.specific.SpecificDatumWriter;

/** Avro writes a map in the order in which it iterates, so equal keys could differ in their bytes. */
final class AvroMaps {
    private AvroMaps() {}

    static boolean areIn(Schema schema) {
        return areIn(schema, false, new HashSet<>());
    }

    static boolean orArraysAreIn(Schema schema) {
        return areIn(schema, true, new HashSet<>());
    }

    static <T> DatumWriter<T> sortingWriter(GenericData model, Schema schema) {
        if (model instanceof SpecificData specific) {
            return new SpecificDatumWriter<>(schema, specific) {
                @Override
                protected Iterable<Map.Entry<Object, Object>> getMapEntries(Object map) {
                    return sorted(super.getMapEntries(map));
                }
            };
        }
        return new GenericDatumWriter<>(schema, model) {
            @Override
            protected Iterable<Map.Entry<Object, Object>> getMapEntries(Object map) {
                return sorted(super.getMapEntries(map));
            }
        };
    }

    private static Iterable<Map.Entry<Object, Object>> sorted(Iterable<Map.Entry<Object, Object>> entries) {
        return StreamSupport.stream(entries.spliterator(), false)
                .sorted(Comparator.comparing(entry -> entry.getKey().toString()))
                .toList();
    }

    private static boolean areIn(Schema schema, boolean orArrays, Set<String> seen) {
        return switch (schema.getType()) {
            case MAP -> true;
            case ARRAY -> orArrays || areIn(schema.getElementType(), false, seen);
            case UNION -> schema.getTypes().stream().anyMatch(branch -> areIn(branch, orArrays, seen));
            case RECORD ->
                seen.add(schema.getFullName())
                        && schema.getFields().stream().anyMatch(field -> areIn(field.schema(), orArrays, seen));
            default -> false;
        };
    }
}
