package dev.tidewater.codecs;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidewater.api.Codec;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;
import org.apache.avro.SchemaNormalization;

/**
 * Resolves a sender's schema against the job's, as Avro specifies.
 *
 * @param ignored the {@linkplain AvroResolutions#skippedFields fields} that the job's author knows it to lack
 */
record AvroInRegistry<T>(AvroCodec<T> bare, Schema own, Set<List<String>> ignored) implements RegistryFormat<T> {
    @Override
    public SchemaRegistry.Type type() {
        return SchemaRegistry.Type.AVRO;
    }

    @Override
    public Optional<String> recordName() {
        return Optional.of(own.getFullName());
    }

    @Override
    public Reader<T> readerOf(SchemaText text) {
        Schema sent = parse(text);
        Reader<T> plain = bare.readerOf(sent);
        Optional<AvroUnreadFields> unread = AvroUnreadFields.between(AvroRenames.undoneIn(sent, own), own, ignored);
        return new Reader<>() {
            @Override
            public T read(byte[] bytes, int offset, int length) {
                return plain.read(bytes, offset, length);
            }

            @Override
            public Optional<String> unreadFieldIn(byte[] bytes, int offset, int length) {
                return unread.flatMap(fields -> fields.firstIn(bytes, offset, length));
            }
        };
    }

    @Override
    public Optional<byte[]> pathIn(SchemaText earlier) {
        Schema theirs = parse(earlier);
        boolean isSame = SchemaNormalization.toParsingForm(theirs).equals(SchemaNormalization.toParsingForm(own))
                && AvroFields.describe(theirs).equals(AvroFields.describe(own));
        return isSame ? Optional.of(path()) : Optional.empty();
    }

    @Override
    public SchemaText schema() {
        return new SchemaText(type(), own.toString());
    }

    @Override
    public SchemaText essence() {
        return new SchemaText(type(), SchemaRemarks.removedFrom(own.toString()).toString());
    }

    @Override
    public byte[] write(T value, Codec<T> stored) {
        return bare.encodeOutput(value);
    }

    private static Schema parse(SchemaText text) {
        try {
            return parse(text, AvroResolutions.lenientParser(), new HashSet<>());
        } catch (AvroRuntimeException e) {
            throw new IllegalArgumentException("Avro cannot parse it: " + e.getMessage(), e);
        }
    }

    /** Of two versions of one reference, Confluent's clients write with the first that they meet, depth first. */
    private static Schema parse(SchemaText text, Schema.Parser parser, Set<List<String>> parsed) {
        for (SchemaText reference : text.references()) {
            if (parsed.add(identityOf(reference))) {
                parse(reference, parser, parsed);
            }
        }
        return parser.parse(text.text());
    }

    /** Its label, which two types may share, and the full name of the first type that it defines. */
    private static List<String> identityOf(SchemaText reference) {
        JsonNode json = SchemaRemarks.removedFrom(reference.text());
        JsonNode type = json.isArray() ? json.path(0) : json;
        String name = type.path("name").asText();
        return List.of(
                reference.name(),
                name.contains(".") ? name : type.path("namespace").asText() + "." + name);
    }
}
