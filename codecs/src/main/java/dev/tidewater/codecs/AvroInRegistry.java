package dev.tidewater.codecs;

import dev.tidewater.api.Codec;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.apache.avro.SchemaCompatibility;
import org.apache.avro.generic.GenericData;

/** Resolves a sender's schema against the job's, as Avro specifies. */
record AvroInRegistry<T>(AvroCodec<T> bare, Schema own, GenericData model) implements RegistryFormat<T> {
    @Override
    public SchemaRegistry.Type type() {
        return SchemaRegistry.Type.AVRO;
    }

    @Override
    public Reader<T> readerOf(SchemaText text) {
        Schema written;
        try {
            // Other languages' clients register names and defaults that Java's would not.
            Schema.Parser parser = new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
            written = parse(text, parser, Collections.newSetFromMap(new IdentityHashMap<>()));
        } catch (AvroRuntimeException e) {
            throw new IllegalArgumentException("Avro cannot parse it: " + e.getMessage(), e);
        }
        List<String> objections =
                SchemaCompatibility.checkReaderWriterCompatibility(own, written)
                        .getResult()
                        .getIncompatibilities()
                        .stream()
                        .map(each -> each.getType() + " (" + each.getMessage() + ")")
                        .toList();
        if (!objections.isEmpty()) {
            throw new IllegalArgumentException("Avro finds " + String.join(", ", objections));
        }
        AvroResolutions.changeOfUnit(written, own, model).ifPresent(change -> {
            throw new IllegalArgumentException(change);
        });
        return bare.readerOf(written);
    }

    @Override
    public SchemaText schema() {
        return new SchemaText(type(), own.toString());
    }

    @Override
    public byte[] write(T value, Codec<T> stored) {
        return bare.encodeOutput(value);
    }

    private static Schema parse(SchemaText text, Schema.Parser parser, Set<SchemaText> parsed) {
        for (SchemaText reference : text.references()) {
            if (parsed.add(reference)) {
                parse(reference, parser, parsed);
            }
        }
        return parser.parse(text.text());
    }
}
