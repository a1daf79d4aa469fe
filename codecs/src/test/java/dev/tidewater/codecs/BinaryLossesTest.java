package dev.tidewater.codecs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Struct;
import com.google.protobuf.Value;
import dev.tidewater.api.BadRecordException;
import java.util.Map;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.avro.util.Utf8;
import org.junit.jupiter.api.Test;

class BinaryLossesTest {
    private static final Schema USE = SchemaBuilder.record("Use")
            .fields()
            .requiredInt("watts")
            .requiredLong("cents")
            .optionalString("note")
            .endRecord();
    private static final AvroCodec<GenericRecord> AVRO = AvroCodec.of(USE);

    @Test
    void avroWritesNoRecordWhoseFieldsAreInOtherPlaces() {
        Schema swapped = SchemaBuilder.record("Use")
                .fields()
                .requiredLong("cents")
                .requiredInt("watts")
                .optionalString("note")
                .endRecord();

        assertThatThrownBy(() -> AVRO.encodeOutput(use(swapped, 1, 2L, "")))
                .isExactlyInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("[cents, watts, note]");
        assertThat(AVRO.encode(use(new Schema.Parser().parse(USE.toString()), 1, 2L, "")))
                .isEqualTo(AVRO.encode(use(USE, 1, 2L, "")));
    }

    @Test
    void avroCutsNoNumberToFit() {
        assertThatThrownBy(() -> AVRO.encode(use(USE, 3_000_000_000L, 2L, ""))).hasMessageContaining("as an Avro int");
        assertThatThrownBy(() -> AVRO.encodeOutput(use(USE, 1, 2.5, ""))).hasMessageContaining("as an Avro long");
        assertThat(AVRO.encode(use(USE, 1L, 2, ""))).isEqualTo(AVRO.encode(use(USE, 1, 2L, "")));
    }

    @Test
    void halfASurrogatePairIsNotStoredAsAQuestionMark() {
        ProtobufCodec<Struct> protobuf = ProtobufCodec.of(Struct.parser());

        assertThatThrownBy(() -> AVRO.encode(use(USE, 1, 2L, "a\ud83d"))).isInstanceOf(BadRecordException.class);
        assertThatThrownBy(() -> protobuf.encode(struct("a\ud83d"))).isInstanceOf(BadRecordException.class);
        assertThat(AVRO.encodeOutput(use(USE, 1, 2L, "a\ud83d"))).isEqualTo(AVRO.encode(use(USE, 1, 2L, "a?")));
        assertThat(protobuf.encodeOutput(struct("a\ud83d"))).isEqualTo(protobuf.encode(struct("a?")));
        assertThat(protobuf.encode(struct("\ud83d\udc5f?"))).isNotEmpty();
    }

    @Test
    void avroMergesNoKeysRoundsNoWholeNumberAndCutsNoBytes() {
        Schema id = Schema.createFixed("Id", null, null, 2);
        Schema sums = Schema.createMap(Schema.create(Schema.Type.LONG));
        Schema single = Schema.create(Schema.Type.FLOAT);

        assertThatThrownBy(() -> encode(sums, Map.of("day", 1L, new Utf8("day"), 2L)))
                .hasMessageContaining("one key twice");
        assertThatThrownBy(() -> encode(single, 123456789L)).hasMessageContaining("as an Avro float");
        assertThatThrownBy(() -> encode(single, 1e300)).hasMessageContaining("as an Avro float");
        assertThatThrownBy(() -> encode(id, new GenericData.Fixed(id, new byte[3])))
                .hasMessageContaining("3 bytes");
        assertThat(encode(single, 1234L)).isEqualTo(encode(single, 1234f));
        assertThat(encode(single, 0.1)).isEqualTo(encode(single, 0.1f));
    }

    private static byte[] encode(Schema type, Object value) {
        Schema schema = SchemaBuilder.record("One")
                .fields()
                .name("v")
                .type(type)
                .noDefault()
                .endRecord();
        return AvroCodec.of(schema)
                .encode(new GenericRecordBuilder(schema).set("v", value).build());
    }

    private static GenericRecord use(Schema schema, Number watts, Number cents, String note) {
        return new GenericRecordBuilder(schema)
                .set("watts", watts)
                .set("cents", cents)
                .set("note", note)
                .build();
    }

    private static Struct struct(String text) {
        return Struct.newBuilder()
                .putFields("text", Value.newBuilder().setStringValue(text).build())
                .build();
    }
}
