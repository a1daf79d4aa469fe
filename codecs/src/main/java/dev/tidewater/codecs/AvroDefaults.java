package dev.tidewater.codecs;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.avro.Resolver;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.jspecify.annotations.Nullable;

/**
 * The heap that a reader's defaults add to a writer's records. They take no bytes of an input.
 *
 * @param written the writer's schema, with the reader's names where those have aliases
 * @param heapBytes by the full names of its records
 */
record AvroDefaults(Schema written, Map<String, Long> heapBytes) {
    static AvroDefaults none(Schema written) {
        return new AvroDefaults(written, Map.of());
    }

    static AvroDefaults of(Schema written, Schema read, GenericData model) {
        AvroDefaults defaults = new AvroDefaults(Schema.applyAliases(written, read), new HashMap<>());
        defaults.collect(Resolver.resolve(defaults.written, read, model), new HashSet<>());
        return defaults;
    }

    long heapBytesIn(Schema record) {
        return heapBytes.getOrDefault(record.getFullName(), 0L);
    }

    private void collect(Resolver.Action action, Set<Resolver.Action> seen) {
        if (action instanceof Resolver.RecordAdjust record && seen.add(record)) {
            long bytes = Stream.of(record.readerOrder)
                    .skip(record.firstDefault)
                    .mapToLong(field -> sizeOf(field.defaultVal()))
                    .sum();
            heapBytes.merge(record.writer.getFullName(), bytes, Math::max);
            Stream.of(record.fieldActions).forEach(field -> collect(field, seen));
        } else if (action instanceof Resolver.Container container) {
            collect(container.elementAction, seen);
        } else if (action instanceof Resolver.WriterUnion union) {
            Stream.of(union.actions).forEach(branch -> collect(branch, seen));
        } else if (action instanceof Resolver.ReaderUnion union) {
            collect(union.actualAction, seen);
        }
    }

    private static long sizeOf(@Nullable Object value) {
        if (value instanceof Map<?, ?> map) {
            return sizeOf(map.values());
        } else if (value instanceof Collection<?> items) {
            return HeapBudget.OBJECT_BYTES
                    + items.stream().mapToLong(AvroDefaults::sizeOf).sum();
        } else if (value instanceof String text) {
            return (long) HeapBudget.TEXT_BYTES + text.length();
        } else if (value instanceof byte[] bytes) {
            return (long) HeapBudget.TEXT_BYTES + bytes.length;
        }
        return value instanceof Number ? HeapBudget.NUMBER_BYTES : HeapBudget.REFERENCE_BYTES;
    }
}
