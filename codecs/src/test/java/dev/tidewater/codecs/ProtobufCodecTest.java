package dev.tidewater.codecs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.Struct;
import com.google.protobuf.Value;
import dev.tidewater.api.BadRecordException;
import java.util.stream.Stream;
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
    void writesNothingThatIsTooDeepToRead() {
        ProtobufCodec<DescriptorProto> chains = ProtobufCodec.of(DescriptorProto.parser());
        DescriptorProto deepest = Stream.iterate(
                        DescriptorProto.getDefaultInstance(),
                        link -> DescriptorProto.newBuilder().addNestedType(link).build())
                .skip(100)
                .findFirst()
                .orElseThrow();

        assertThat(CodecChecks.decode(chains, chains.encode(deepest))).isEqualTo(deepest);
        assertThatThrownBy(() -> chains.encode(
                        DescriptorProto.newBuilder().addNestedType(deepest).build()))
                .isInstanceOf(BadRecordException.class);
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
