package dev.tidewater.codecs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Struct;
import com.google.protobuf.Value;
import dev.tidewater.api.BadRecordException;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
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
