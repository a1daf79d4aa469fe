package dev.tidewater.codecs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.BadRecordException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.avro.message.BinaryMessageEncoder;
import org.apache.avro.util.Utf8;
import org.junit.jupiter.api.Test;

class AvroCodecTest {
    private static final Schema OLD =
            SchemaBuilder.record("Order").fields().requiredLong("cents").endRecord();
    private static final Schema NEW = new Schema.Parser().parse("""
            {"type": "record", "name": "Order", "fields": [
              {"name": "cents", "type": "long"},
              {"name": "note", "type": "string", "default": "none"},
              {"name": "gaps", "type": {"type": "array", "items": "null"}, "default": []},
              {"name": "tags", "type": {"type": "map", "values": "double"}, "default": {}},
              {"name": "seal", "type": "bytes", "default": ""},
              {"name": "next", "type": ["null", "Order"], "default": null}]}
            """);
    private static final GenericRecord OLD_ORDER =
            new GenericRecordBuilder(OLD).set("cents", 5L).build();

    @Test
    void readsAndWritesAGeneratedClass() {
        Tick tick = new Tick();
        tick.put(0, 3L);
        AvroCodec<Tick> codec = AvroCodec.of(Tick.class);
        assertThat(codec.encode(tick)).containsExactly(6);
        assertThat(CodecChecks.decode(codec, new byte[] {6}).get(0)).isEqualTo(3L);
    }

    @Test
    void readsAnEarlierSchemaByItsFingerprint() throws IOException {
        byte[] written = AvroCodec.of(OLD).fingerprinted().encode(OLD_ORDER);
        assertThat(ByteBuffer.wrap(written))
                .isEqualTo(new BinaryMessageEncoder<GenericRecord>(GenericData.get(), OLD).encode(OLD_ORDER));

        assertThat(CodecChecks.decode(AvroCodec.of(NEW).fingerprinted(OLD), written))
                .isEqualTo(new GenericRecordBuilder(NEW).set("cents", 5L).build());
        CodecChecks.assertBad(AvroCodec.of(NEW).fingerprinted(), written, "names no known schema");
    }

    @Test
    void readsAnEarlierSchemaByItsIdInARegistry() {
        byte[] written = AvroCodec.of(OLD).registered(258, Map.of()).encode(OLD_ORDER);
        assertThat(written).containsExactly(0, 0, 0, 1, 2, 10);
        assertThat(CodecChecks.decode(AvroCodec.of(NEW).registered(300, Map.of(258, OLD)), written)
                        .get("cents"))
                .isEqualTo(5L);
    }

    @Test
    void tellsAnUpgradeWhichFormatsItReads() {
        assertThat(AvroCodec.of(NEW).fingerprinted(OLD).olderFormats())
                .containsExactly(AvroCodec.of(OLD).fingerprinted().format());
        assertThat(AvroCodec.of(OLD).format())
                .isNotIn(
                        AvroCodec.of(NEW).format(),
                        AvroCodec.of(OLD).fingerprinted().format());
    }

    @Test
    void refusesAnEarlierSchemaThatItCannotRead() {
        Schema other =
                SchemaBuilder.record("Order").fields().requiredString("cents").endRecord();
        assertThatThrownBy(() -> AvroCodec.of(NEW).fingerprinted(other)).hasMessageContaining("TYPE_MISMATCH");
    }

    @Test
    void believesNoSizeThatTheBytesCannotHold() {
        AvroCodec<GenericRecord> codec = AvroCodec.of(NEW);
        CodecChecks.assertBad(codec, HexFormat.of().parseHex("0a8080808004"), "a field of 536870912 bytes");
        CodecChecks.assertBad(codec, HexFormat.of().parseHex("0a008080808004"), "536870912 items");
        CodecChecks.assertBad(codec, HexFormat.of().parseHex("0a0000000002".repeat(50_000)), "nested");
        CodecChecks.assertBad(AvroCodec.of(OLD), new byte[] {10, 10}, "stray bytes");
    }

    @Test
    void writesEqualMapsAsEqualBytes() {
        AvroCodec<GenericRecord> codec = AvroCodec.of(NEW).fingerprinted();
        byte[] bytes = codec.encode(tagged("app", "zone", "env"));

        assertThat(codec.encode(tagged("zone", "env", "app"))).isEqualTo(bytes);
        assertThat(codec.encode(CodecChecks.decode(codec, bytes))).isEqualTo(bytes);
    }

    /** Sorting would orphan the state of keys that are stored already, while any reader takes values in either order. */
    @Test
    void sortedMapsAreAnotherFormatOnlyForKeys() {
        AvroCodec<GenericRecord> sorted = AvroCodec.of(NEW).fingerprinted(OLD);
        AvroCodec<GenericRecord> asBefore = sorted.withUnsortedMaps();

        assertThat(sorted.format()).isEqualTo(asBefore.format()).isEqualTo(asBefore.keyFormat());
        assertThat(sorted.keyFormat()).isNotEqualTo(asBefore.keyFormat());
        assertThat(asBefore.olderFormats()).isEqualTo(sorted.olderFormats());
        assertThat(asBefore.encode(tagged("b", "a"))).isNotEqualTo(sorted.encode(tagged("b", "a")));
        assertThat(AvroCodec.of(OLD).keyFormat()).isEqualTo(AvroCodec.of(OLD).format());
    }

    @Test
    void writesNothingThatIsTooDeepToRead() {
        Schema chain = new Schema.Parser().parse("""
                {"type": "record", "name": "Link", "fields": [{"name": "next", "type": ["null", "Link"]}]}""");
        AvroCodec<GenericRecord> codec = AvroCodec.of(chain).fingerprinted();
        GenericRecord deepest = Stream.iterate(
                        new GenericRecordBuilder(chain).set("next", null).build(),
                        link -> new GenericRecordBuilder(chain)
                                .set("next", link)
                                .build())
                .skip(199)
                .findFirst()
                .orElseThrow();

        assertThat(CodecChecks.decode(codec, codec.encode(deepest))).isEqualTo(deepest);
        assertThatThrownBy(() -> codec.encode(
                        new GenericRecordBuilder(chain).set("next", deepest).build()))
                .isInstanceOf(BadRecordException.class);
    }

    private static GenericRecord tagged(String... names) {
        Map<String, Double> tags = new LinkedHashMap<>();
        Stream.of(names).forEach(name -> tags.put(name, 1.0));
        return new GenericRecordBuilder(NEW).set("cents", 5L).set("tags", tags).build();
    }

    @Test
    void damageIsOnlyEverABadRecord() {
        GenericRecord order = new GenericRecordBuilder(NEW)
                .set("cents", 5L)
                .set("gaps", Arrays.asList(null, null))
                .set("tags", Map.of(new Utf8("rate"), 0.5))
                .set("seal", ByteBuffer.wrap(new byte[] {1, 2, 3}))
                .set("next", new GenericRecordBuilder(NEW).set("cents", 6L).build())
                .build();
        for (AvroCodec<GenericRecord> codec :
                List.of(AvroCodec.of(NEW), AvroCodec.of(NEW).fingerprinted(OLD))) {
            CodecChecks.assertDamageIsOnlyEverABadRecord(codec, order);
        }
    }
}
