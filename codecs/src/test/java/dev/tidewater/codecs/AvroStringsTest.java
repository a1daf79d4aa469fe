package dev.tidewater.codecs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.util.Utf8;
import org.junit.jupiter.api.Test;

@SuppressWarnings("CollectionUndefinedEquality") // Generated classes declare their text as CharSequence.
class AvroStringsTest {
    private static final Schema OLD =
            SchemaBuilder.record("Account").fields().requiredString("name").endRecord();
    private static final Schema ACCOUNT = new Schema.Parser().parse("""
            {"type": "record", "name": "Account", "fields": [
              {"name": "name", "type": "string"},
              {"name": "plan", "type": ["string", "null"], "default": "basic"},
              {"name": "raw", "type": {"type": "string", "avro.java.string": "Utf8"}, "default": "r"},
              {"name": "counts", "type": {"type": "map", "values": "long"}, "default": {"a": 1, "zone": 2, "env": 3, "b": 4}},
              {"name": "lists", "type": {"type": "map", "values": {"type": "array", "items": "string"}}, "default": {"k": ["v"]}},
              {"name": "parts", "type": ["null", {"type": "array", "items": "Account"}], "default": null}]}
            """);

    private final AvroCodec<GenericRecord> generic = AvroCodec.of(ACCOUNT);

    @Test
    void aGeneratedClassFindsWhatItHasStored() {
        AvroCodec<Tagged> codec = AvroCodec.of(Tagged.class);
        byte[] stored = codec.encode(new Tagged());

        for (CharSequence tag : List.<CharSequence>of("a", "a", new Utf8("a"), new Utf8("b"), "b")) {
            Tagged state = CodecChecks.decode(codec, stored);
            if (!state.tags.contains(tag)) {
                state.tags.add(tag);
            }
            stored = codec.encode(state);
        }

        assertThat(CodecChecks.decode(codec, stored).tags.toArray()).containsExactly("a", "b");
    }

    @Test
    void aGenericRecordHasStringsEverywhere() {
        GenericRecord written =
                account("outer").set("parts", List.of(account("inner").build())).build();

        GenericRecord read = CodecChecks.decode(generic, generic.encode(written));

        assertThat(read).isEqualTo(written).hasSameHashCodeAs(CodecChecks.decode(generic, generic.encode(read)));
        assertHasStrings(read, "outer");
        assertHasStrings((GenericRecord) ((List<?>) read.get("parts")).get(0), "inner");
    }

    @Test
    void soDoTheDefaultsOfAddedFields() {
        byte[] old = AvroCodec.of(OLD)
                .fingerprinted()
                .encode(new GenericRecordBuilder(OLD).set("name", "n").build());

        assertHasStrings(CodecChecks.decode(generic.fingerprinted(OLD), old), "n");
    }

    @Test
    @SuppressWarnings("unchecked")
    void aMapTakesEitherKindOfKey() {
        GenericRecord read =
                CodecChecks.decode(generic, generic.encode(account("n").build()));
        Map<CharSequence, Long> counts = (Map<CharSequence, Long>) read.get("counts");

        counts.merge("a", 1L, Long::sum);
        counts.merge(new Utf8("a"), 1L, Long::sum);

        assertThat(counts).hasSize(4).containsEntry("a", 3L);
    }

    @Test
    void aClassThatDeclaresUtf8IsGivenThat() {
        assertThat(CodecChecks.decode(AvroCodec.of(Utf8Tagged.class), new byte[] {2, 2, 'a', 0})
                        .tags
                        .toArray())
                .containsExactly(new Utf8("a"));
    }

    @Test
    void keysKeepTheirBytesEvenIfUnsortedOrMalformed() throws Exception {
        AvroCodec<GenericRecord> unsorted = generic.withUnsortedMaps();
        byte[] sent = generic.encode(account(new Utf8(new byte[] {(byte) 0xe9})).build());
        GenericRecord byAvro = new GenericDatumReader<GenericRecord>(ACCOUNT)
                .read(null, DecoderFactory.get().binaryDecoder(sent, null));

        assertThat(unsorted.encode(CodecChecks.decode(unsorted, sent))).isEqualTo(unsorted.encode(byAvro));
    }

    private static void assertHasStrings(GenericRecord account, String name) {
        Map<?, ?> lists = (Map<?, ?>) account.get("lists");
        assertThat(account.get("name")).isEqualTo(name);
        assertThat(account.get("plan")).isEqualTo("basic");
        assertThat(account.get("raw")).isEqualTo(new Utf8("r"));
        assertThat(new HashSet<Object>(lists.keySet())).isEqualTo(Set.of("k"));
        assertThat(((List<?>) lists.get("k")).toArray()).containsExactly("v");
    }

    private static GenericRecordBuilder account(CharSequence name) {
        return new GenericRecordBuilder(ACCOUNT).set("name", name);
    }
}
