package dev.tidewater.codecs;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.DynamicMessage;
import com.google.protobuf.ListValue;
import com.google.protobuf.Message;
import com.google.protobuf.Struct;
import com.google.protobuf.Timestamp;
import com.google.protobuf.Value;
import dev.tidewater.api.Codec;
import dev.tidewater.api.spi.KeySpelling;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Senders list the entries of a key's maps in any order, and the job reads it as a {@link DynamicMessage}. */
class DynamicKeysTest {
    private static final ProtobufCodec<DynamicMessage> STRUCTS = dynamic(Struct.getDefaultInstance());
    private static final byte[] FORWARD = labels(List.of("a", "b", "")).toByteArray();
    private static final byte[] BACKWARD = labels(List.of("", "b", "a")).toByteArray();

    @Test
    void everyOrderGivesOneKeyAtAnyDepth() {
        Codec<DynamicMessage> keys = STRUCTS.forKeys().canonical();

        assertThat(FORWARD).isNotEqualTo(BACKWARD);
        assertThat(respelt(keys, FORWARD)).isEqualTo(respelt(keys, BACKWARD));
        assertThat(read(keys, respelt(keys, FORWARD))).isEqualTo(read(keys, FORWARD));
    }

    @Test
    void soDoesItWithARegistry() {
        Codec<DynamicMessage> keys =
                STRUCTS.in(SchemaRegistry.inMemory()).forKeys().canonical();

        assertThat(keys.encode(read(STRUCTS, FORWARD))).isEqualTo(keys.encode(read(STRUCTS, BACKWARD)));
    }

    @Test
    void storedKeysCanKeepTheirBytes() {
        Codec<DynamicMessage> kept = STRUCTS.withUnsortedMaps().forKeys();

        assertThat(KeySpelling.mattersTo(kept)).isFalse();
        assertThat(respelt(kept, FORWARD))
                .isEqualTo(respelt(STRUCTS.forKeys(), FORWARD))
                .isNotEqualTo(respelt(kept, BACKWARD));
    }

    @Test
    void noOtherKeyIsConcerned() {
        assertThat(KeySpelling.mattersTo(dynamic(Timestamp.getDefaultInstance()).forKeys()))
                .isFalse();
        assertThat(KeySpelling.mattersTo(ProtobufCodec.of(Struct.parser()).forKeys()))
                .isFalse();
    }

    private static ProtobufCodec<DynamicMessage> dynamic(Message type) {
        return ProtobufCodec.of(
                DynamicMessage.getDefaultInstance(type.getDescriptorForType()).getParserForType());
    }

    private static Struct labels(List<String> names) {
        Struct.Builder inner = Struct.newBuilder();
        names.forEach(name ->
                inner.putFields(name, Value.newBuilder().setStringValue(name).build()));
        Value list = Value.newBuilder()
                .setListValue(
                        ListValue.newBuilder().addValues(Value.newBuilder().setStructValue(inner)))
                .build();
        Struct.Builder outer = Struct.newBuilder();
        names.forEach(name -> outer.putFields(name, list));
        return outer.build();
    }

    private static DynamicMessage read(Codec<DynamicMessage> keys, byte[] sent) {
        return keys.decodeInput(sent, 0, sent.length);
    }

    private static byte[] respelt(Codec<DynamicMessage> keys, byte[] sent) {
        return keys.encode(read(keys, sent));
    }
}
