package dev.tidewater.codecs;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.Struct;
import com.google.protobuf.Value;
import org.junit.jupiter.api.Test;

class ProtobufCodecTest {
    private final ProtobufCodec<Struct> codec = ProtobufCodec.of(Struct.parser());

    @Test
    void writesEqualMessagesAsEqualBytes() {
        assertThat(codec.encode(structOf("a", "b", "c"))).isEqualTo(codec.encode(structOf("c", "a", "b")));
    }

    @Test
    void keepsNoPartOfTheArrayThatItRead() {
        BytesValue value = BytesValue.of(ByteString.copyFromUtf8("tea"));
        assertThat(CodecChecks.decode(ProtobufCodec.of(BytesValue.parser()), value.toByteArray()))
                .isEqualTo(value);
    }

    @Test
    void damageIsOnlyEverABadRecord() {
        CodecChecks.assertDamageIsOnlyEverABadRecord(codec, structOf("tea", "milk"));
    }

    private static Struct structOf(String... names) {
        Struct.Builder struct = Struct.newBuilder();
        for (String name : names) {
            struct.putFields(name, Value.newBuilder().setStringValue(name).build());
        }
        return struct.build();
    }
}
