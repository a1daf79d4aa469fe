package dev.tidewater.codecs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Int64Value;
import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import dev.tidewater.api.UnknownSchemaException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RegistryCodecTest {
    record Usage(long units) {}

    private static final Codec<Usage> JSON = RegistryCodec.json(JsonCodec.of(Usage.class), 7, 4);
    private static final Codec<Int64Value> PLAIN = ProtobufCodec.of(Int64Value.parser());
    private static final Codec<Int64Value> PROTOBUF = RegistryCodec.protobuf(PLAIN, 7, 4);
    private static final Schema SCHEMA =
            SchemaBuilder.record("Usage").fields().requiredLong("units").endRecord();
    private static final List<Codec<?>> ALL =
            List.of(JSON, PROTOBUF, AvroCodec.of(SCHEMA).registered(7, Map.of(4, SCHEMA)));

    @Test
    void writesItsFirstIdAndReadsThemAll() {
        assertThat(JSON.encode(new Usage(5))).isEqualTo(hex("00000000077b22756e697473223a357d"));
        assertThat(CodecChecks.decode(JSON, hex("00000000047b22756e697473223a357d")))
                .isEqualTo(new Usage(5));
        assertThat(PROTOBUF.encodeOutput(Int64Value.of(5))).isEqualTo(hex("0000000007000805"));
        assertThat(CodecChecks.decode(PROTOBUF, hex("0000000004000805")).getValue())
                .isEqualTo(5);
        assertThat(CodecChecks.decode(PROTOBUF, hex("000000000402000805")).getValue())
                .isEqualTo(5);
        assertThat(JSON.olderFormats())
                .containsExactly(
                        RegistryCodec.json(JsonCodec.of(Usage.class), 4).format());
    }

    @Test
    void readsOnlyItsOwnMessageOfAProtobufFile() {
        Codec<Int64Value> nested = RegistryCodec.protobuf(PLAIN, List.of(70, 1), 7);
        byte[] written = nested.encode(Int64Value.of(5));

        assertThat(written).isEqualTo(hex("0000000007048c01020805"));
        assertThat(CodecChecks.decode(nested, written).getValue()).isEqualTo(5);
        CodecChecks.assertBad(PROTOBUF, written, "another message");
        CodecChecks.assertBad(PROTOBUF, hex("0000000007"), "another message");
    }

    @Test
    void aNewIdIsLeftUndecided() {
        for (Codec<?> codec : ALL) {
            assertThatThrownBy(() -> CodecChecks.decode(codec, hex("00000000090a")))
                    .isInstanceOfSatisfying(UnknownSchemaException.class, unknown -> {
                        assertThat(unknown.header()).isEqualTo(hex("0000000009"));
                        assertThat(unknown.knownHeaders()).containsExactly(hex("0000000004"), hex("0000000007"));
                    });
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "00", "00000009", "7b000000090a", "0000000000000005", "00ff0000090a"})
    void whatNoRegistryCouldHaveFramedIsSimplyBad(String garbage) {
        for (Codec<?> codec : ALL) {
            assertThatThrownBy(() -> CodecChecks.decode(codec, hex(garbage)))
                    .isExactlyInstanceOf(BadRecordException.class)
                    .hasMessageContaining("cannot name a schema");
        }
    }

    @Test
    void aCodecWithoutTheFramingNeverWaitsForASchema() {
        for (Codec<?> codec : List.<Codec<?>>of(JsonCodec.of(Usage.class), PLAIN)) {
            assertThatThrownBy(() -> CodecChecks.decode(codec, hex("00000000097b7d")))
                    .isExactlyInstanceOf(BadRecordException.class);
        }
    }

    private static byte[] hex(String digits) {
        return HexFormat.of().parseHex(digits);
    }
}
