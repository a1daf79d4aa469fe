package dev.tidewater.codecs;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;

/** Finds the fields of an input that only its sender's schema has. One that has its default is as good as absent. */
final class AvroUnreadFields {
    private final GenericData model = new GenericData();
    private final GenericDatumReader<Object> reader;
    private final Set<List<String>> skipped;

    private AvroUnreadFields(Schema written, Set<List<String>> skipped) {
        this.reader = new GenericDatumReader<>(written, written, model);
        this.skipped = skipped;
    }

    /** Empty if the job's schema has all the fields but the ignored ones. */
    static Optional<AvroUnreadFields> between(Schema written, Schema own, Set<List<String>> ignored) {
        Set<List<String>> skipped = new HashSet<>(AvroResolutions.skippedFields(written, own, GenericData.get()));
        skipped.removeAll(ignored);
        return skipped.isEmpty()
                ? Optional.empty()
                : Optional.of(new AvroUnreadFields(Schema.applyAliases(written, own), skipped));
    }

    /** @param bytes those of a sound value */
    Optional<String> firstIn(byte[] bytes, int offset, int length) {
        try {
            return namesIn(reader.read(null, DecoderFactory.get().binaryDecoder(bytes, offset, length, null)))
                    .findFirst();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Stream<String> namesIn(@Nullable Object value) {
        if (value instanceof GenericRecord record) {
            return record.getSchema().getFields().stream().flatMap(field -> namesIn(record, field));
        } else if (value instanceof Map<?, ?> map) {
            return namesIn(map.values());
        }
        return value instanceof Collection<?> items ? items.stream().flatMap(this::namesIn) : Stream.empty();
    }

    private Stream<String> namesIn(GenericRecord record, Schema.Field field) {
        Object value = record.get(field.pos());
        if (!skipped.contains(List.of(record.getSchema().getFullName(), field.name()))) {
            return namesIn(value);
        }
        return Objects.equals(value, defaultOf(field)) ? Stream.empty() : Stream.of(field.name());
    }

    private @Nullable Object defaultOf(Schema.Field field) {
        try {
            return field.hasDefaultValue() ? model.getDefaultValue(field) : null;
        } catch (AvroRuntimeException e) {
            // Other languages' clients register defaults that do not fit their fields.
            return null;
        }
    }
}
