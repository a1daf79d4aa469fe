package dev.tidewater.codecs;

import static dev.tidewater.codecs.InputChecks.assertBad;
import static dev.tidewater.codecs.InputChecks.assertWaits;
import static dev.tidewater.codecs.InputChecks.framed;
import static dev.tidewater.codecs.InputChecks.read;
import static dev.tidewater.codecs.SchemaRegistry.Type.PROTOBUF;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.DescriptorProto.ReservedRange;
import com.google.protobuf.DescriptorProtos.Edition;
import com.google.protobuf.DescriptorProtos.FeatureSet.FieldPresence;
import com.google.protobuf.DescriptorProtos.FeatureSet.MessageEncoding;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileOptions;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.Duration;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.StringValue;
import com.google.protobuf.Struct;
import com.google.protobuf.Value;
import dev.tidewater.api.Codec;
import dev.tidewater.codecs.ProtobufCodec.UnknownKeyFields;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The job's message is {@code Duration}: {@code int64 seconds = 1; int32 nanos = 2}. */
class ProtobufInputsTest {
    private static final Duration SEVEN = Duration.newBuilder().setSeconds(7).build();

    private final MemorySchemaRegistry registry = SchemaRegistry.inMemory();
    private final ProtobufCodec<Duration> bare = ProtobufCodec.of(Duration.parser());
    private final Codec<Duration> codec = bare.in(registry);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            int64 nanos = 2;            | 1080e497d012           | the int64 in
            uint32 nanos = 2;           | 10ffffffff0f           | the uint32 in
            uint64 seconds = 1;         | 08ffffffffffffffffff01 | the uint64 in
            sint64 seconds = 1;         | 080e                   | the sint64 in
            oneof o { sint64 s = 0x1 [(a) = { b: 1 }]; } | 080e  | the sint64 in
            repeated int64 seconds = 1; | 08010807               | the repeated int64 in
            repeated int64 seconds = 1; | 0a020107               | the repeated int64 in
            int64 leap_seconds = 1; int64 seconds = 3; | 0807    | has the number 3
            int32 nanos = 1;            | 0807                   | has the number 1
            int32 Na_nos = 1;           | 0807                   | has the number 1
            int32 seconds = 1;          | 08fbffffff0f           | the int32 in
            google.protobuf.Timestamp seconds = 1; | 0a020807    | the message in
            optional int32 nanos = 2 [default = 12]; | 0807      | another default
            """)
    void aValueThatWouldChangeWaits(String fields, String hex, String cause) {
        assertWaits(codec, sent(fields, hex), cause);
    }

    @ParameterizedTest
    @CsvSource({
        "int32 seconds = 1;",
        "optional int64 Seconds = 1 [default = 12]; optional int32 nanos = 2 [default = -0x0];",
        "uint64 renamed = 1;",
        "int64 old_seconds = 1; string seconds = 3;",
        "int64 seconds = 1; string nanos = 2;",
        "repeated int64 seconds = 1;"
    })
    void oneThatFitsIsRead(String fields) {
        assertThat(read(codec, sent(fields, "0807"))).isEqualTo(SEVEN);
    }

    @Test
    void aNegativeNumberInFiveBytesWaitsUntilTheJobHasSaidThatItIsOne() {
        byte[] record = framed(7, "0010fbffffff0f");

        assertWaits(RegistryCodec.protobuf(bare, 7), record, "withFiveByteNegatives()");
        assertThat(read(RegistryCodec.protobuf(bare.withFiveByteNegatives(), 7), record)
                        .getNanos())
                .isEqualTo(-5);
    }

    @Test
    void withNoSchemaAFieldThatComesTwiceInARowWaitsUntilTheJobHasSaidThatTheLastCounts() {
        byte[] record = HexFormat.of().parseHex("0a01610a0162");
        ProtobufCodec<StringValue> texts = ProtobufCodec.of(StringValue.parser());

        assertWaits(texts, record, "withMergedMessages()");
        assertThat(read(texts.withMergedMessages(), record).getValue()).isEqualTo("b");
        assertThat(read(bare, HexFormat.of().parseHex("080110000807"))).isEqualTo(SEVEN);
    }

    @Test
    void aRenumberedConstantWaits() {
        Codec<Value> values = ProtobufCodec.of(Value.parser()).in(registry);
        String schema = "enum E { option deprecated = true; %s } message Value { E null_value = 1; }";
        int moved = registry.register("s", PROTOBUF, schema.formatted("NEW = 0; NULL_VALUE = 1 [deprecated = true];"));
        int grown = registry.register("s", PROTOBUF, schema.formatted("NULL_VALUE = 0; NEW = -0x1;"));
        int respelt = registry.register("s", PROTOBUF, schema.formatted("E_NEW = 0; E_NULL_VALUE = 1;"));

        assertWaits(values, framed(moved, "000800"), "NULL_VALUE has the number 1");
        assertWaits(values, framed(respelt, "000800"), "NULL_VALUE has the number 1");
        assertThat(read(values, framed(grown, "000800")).hasNullValue()).isTrue();
    }

    @Test
    void aConstantThatAClosedEnumLacksWaitsAndAnOpenEnumKeepsItsNumber() {
        ProtobufCodec<FieldDescriptorProto> closed = ProtobufCodec.of(FieldDescriptorProto.parser());
        int id = registry.register(
                "s", PROTOBUF, "enum L { NEW = 9; } message FieldDescriptorProto { optional L label = 4; }");

        assertWaits(closed.in(registry), framed(id, "002009"), "FieldDescriptorProto.label");
        assertWaits(closed, HexFormat.of().parseHex("2009"), "Add the constant");
        assertWaits(
                ProtobufCodec.of(DescriptorProto.parser()), HexFormat.of().parseHex("12022009"), "Add the constant");
        assertThat(read(closed, HexFormat.of().parseHex("2003")).getLabel().getNumber())
                .isEqualTo(3);
        assertThat(read(ProtobufCodec.of(Value.parser()), HexFormat.of().parseHex("0809"))
                        .getNullValueValue())
                .isEqualTo(9);
    }

    @Test
    void aZeroThatProto3LeavesOutIsNotReadAsTheJobsDefault() {
        Codec<FileOptions> options = ProtobufCodec.of(FileOptions.parser()).in(registry);
        String schema = "syntax = 'proto3'; message FileOptions { %s bool cc_enable_arenas = 31; }";
        int implicit = registry.register("s", PROTOBUF, schema.formatted(""));
        int optional = registry.register("s", PROTOBUF, schema.formatted("optional"));

        assertWaits(options, framed(implicit, "00"), "another default");
        assertThat(read(options, framed(optional, "00")).hasCcEnableArenas()).isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            TYPE_FLOAT  | 3.14159274           | 3.14159265         | 3.1415
            TYPE_FLOAT  | 3.40282347e+38       | 3.4028235e38       | inf
            TYPE_DOUBLE | 3.1415926535897931   | 3.141592653589793  | 3.14159265
            TYPE_UINT64 | 18446744073709551615 | 0xFFFFFFFFFFFFFFFF | 0xFFFFFFFFFFFFFFFE
            TYPE_SINT32 | -8                   | -010               | 010
            TYPE_STRING | C:\\temp             | "C:\\\\temp"       | "C:\\temp"
            TYPE_STRING | ab                   | "a" "b"            | "a b"
            TYPE_BYTES  | \\000\\377           | "\\x00" "\\xff"    | "\\xff"
            """)
    void defaultsAreComparedAsValuesOfTheirType(
            FieldDescriptorProto.Type type, String compiled, String same, String other)
            throws DescriptorValidationException {
        FileDescriptorProto.Builder file = FileDescriptorProto.newBuilder().setName("m.proto");
        file.addMessageTypeBuilder()
                .setName("M")
                .addFieldBuilder()
                .setName("v")
                .setNumber(1)
                .setType(type)
                .setDefaultValue(compiled);
        DynamicMessage empty = DynamicMessage.getDefaultInstance(
                FileDescriptor.buildFrom(file.build(), new FileDescriptor[0]).findMessageTypeByName("M"));
        Codec<DynamicMessage> messages =
                ProtobufCodec.of(empty.getParserForType()).in(registry);
        String schema = "message M { optional %s v = 1 [default = %s]; }";
        String keyword = type.name().substring("TYPE_".length()).toLowerCase(Locale.ROOT);
        int alike = registry.register("s", PROTOBUF, schema.formatted(keyword, same));
        int unlike = registry.register("s", PROTOBUF, schema.formatted(keyword, other));

        assertThat(read(messages, framed(alike, "00"))).isEqualTo(empty);
        assertWaits(messages, framed(unlike, "00"), "another default");
    }

    @Test
    void twoFieldsOfTheJobsOneofWaitUnlessTheSenderHasThatOneofToo() {
        Codec<Value> values = ProtobufCodec.of(Value.parser()).in(registry);
        String fields = "string string_value = 3; bool bool_value = 4;";
        int apart = registry.register("s", PROTOBUF, "message Value { " + fields + " }");
        int together = registry.register("s", PROTOBUF, "message Value { oneof kind { " + fields + " } }");

        assertWaits(values, framed(apart, "001a01612001"), "oneof");
        assertThat(read(values, framed(apart, "002001")).getBoolValue()).isTrue();
        assertThat(read(values, framed(together, "001a01612001")).getBoolValue())
                .isTrue();
    }

    @Test
    void withNoSchemaTheyWaitUntilTheJobHasSaidThatTheLastCounts() {
        byte[] both = HexFormat.of().parseHex("1a01612001");
        ProtobufCodec<Value> values = ProtobufCodec.of(Value.parser());

        assertWaits(values, both, "withMergedMessages()");
        assertThat(read(values.withMergedMessages(), both).getBoolValue()).isTrue();
        assertThat(read(values, HexFormat.of().parseHex("2001")).getBoolValue()).isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            option features.field_presence = IMPLICIT;      | ''                                        | true
            option features = { field_presence: IMPLICIT }; | ''                                        | true
            ''                                              | [features.field_presence = IMPLICIT]      | true
            ''                                              | [features = { field_presence: IMPLICIT }] | true
            option features.field_presence = IMPLICIT;      | [features.field_presence = EXPLICIT]      | false
            option features.enum_type = CLOSED;             | ''                                        | false
            """)
    void aZeroThatAnEditionLeavesOutIsNotReadAsTheJobsDefault(String ofFile, String ofField, boolean waits) {
        Codec<FileOptions> options = ProtobufCodec.of(FileOptions.parser()).in(registry);
        String schema = "edition = '2023'; %s message FileOptions { bool cc_enable_arenas = 31 %s; }";
        byte[] record = framed(registry.register("s", PROTOBUF, schema.formatted(ofFile, ofField)), "00");

        if (waits) {
            assertWaits(options, record, "another default");
        } else {
            assertThat(read(options, record).hasCcEnableArenas()).isFalse();
        }
    }

    @Test
    void norIsItIfTheRegistryGivesADescriptor() {
        FileDescriptorProto.Builder file = FileDescriptorProto.newBuilder().setSyntax("editions");
        file.getOptionsBuilder().getFeaturesBuilder().setFieldPresence(FieldPresence.IMPLICIT);
        file.addMessageTypeBuilder()
                .setName("FileOptions")
                .addFieldBuilder()
                .setName("cc_enable_arenas")
                .setNumber(31)
                .setType(FieldDescriptorProto.Type.TYPE_BOOL);
        int id = registry.register(
                "s", PROTOBUF, Base64.getEncoder().encodeToString(file.build().toByteArray()));

        assertWaits(ProtobufCodec.of(FileOptions.parser()).in(registry), framed(id, "00"), "another default");
    }

    @Test
    void aMessageThatAnEditionWritesAsAGroupIsCheckedToo() throws DescriptorValidationException {
        FileDescriptorProto.Builder file = FileDescriptorProto.newBuilder()
                .setName("m.proto")
                .setSyntax("editions")
                .setEdition(Edition.EDITION_2023);
        file.getOptionsBuilder().getFeaturesBuilder().setMessageEncoding(MessageEncoding.DELIMITED);
        DescriptorProto.Builder message = file.addMessageTypeBuilder().setName("M");
        message.addFieldBuilder().setName("inner").setNumber(1).setTypeName("M");
        message.addFieldBuilder().setName("n").setNumber(2).setType(FieldDescriptorProto.Type.TYPE_INT32);
        DynamicMessage empty = DynamicMessage.getDefaultInstance(
                FileDescriptor.buildFrom(file.build(), new FileDescriptor[0]).findMessageTypeByName("M"));
        Codec<DynamicMessage> messages =
                ProtobufCodec.of(empty.getParserForType()).in(registry);
        int id = registry.register(
                "s",
                PROTOBUF,
                "edition = '2023'; option features.message_encoding = DELIMITED; message M { M inner = 1; int64 n = 2; }");

        assertWaits(messages, framed(id, "000b1080e497d0120c"), "the int64 in");
        assertThat(read(messages, framed(id, "000b10070c")).toByteArray())
                .asHexString()
                .isEqualTo("0B10070C");
    }

    @Test
    void aKeyWhoseUnknownFieldsAreDroppedComesInSeveralForms() {
        assertThat(RegistryCodec.protobuf(bare.withUnknownKeyFields(UnknownKeyFields.DROPPED), 1)
                        .forKeys()
                        .readsSeveralSchemas())
                .isTrue();
        assertThat(bare.withUnknownKeyFields(UnknownKeyFields.KEPT).forKeys().readsSeveralSchemas())
                .isFalse();
    }

    @Test
    void theEntriesOfAMapAreCheckedToo() {
        int id = registry.register(
                "s",
                PROTOBUF,
                "package p; message Struct { map<string, .p.V> fields = 1; } message V { fixed64 n = 2; }");
        Struct struct = Struct.newBuilder()
                .putFields("k", Value.newBuilder().setNumberValue(1).build())
                .build();

        assertWaits(
                ProtobufCodec.of(Struct.parser()).in(registry),
                framed(id, "00" + HexFormat.of().formatHex(struct.toByteArray())),
                "the fixed64 in");
    }

    @Test
    void withNoSchemaANumberThatDoesNotFitIsABadRecord() {
        assertBad(bare, HexFormat.of().parseHex("1080e497d012"), "the job's int32");
    }

    @Test
    void soAreTooManyUnknownFields() {
        assertBad(bare, HexFormat.of().parseHex("1b1c2324".repeat(500_000)), "of heap");
    }

    @Test
    void indexesThatClientsCountInTwoWaysWaitUntilTheJobNamesThem() {
        Codec<?> ranges = ProtobufCodec.of(ReservedRange.parser());
        Codec<?> found = ProtobufCodec.of(ReservedRange.parser()).in(registry);
        int id = registry.register(
                "s",
                PROTOBUF,
                "message DescriptorProto { map<string, string> m = 1; message Other {} message ReservedRange {} }");

        assertWaits(found, framed(id, "040002"), "RegistryCodec.protobuf");
        assertBad(found, framed(id, "040000"), "DescriptorProto.Other");
        assertThat(read(found, framed(id, "040004"))).isEqualTo(ReservedRange.getDefaultInstance());
        assertThat(read(RegistryCodec.protobuf(ranges, List.of(0, 1), id), framed(id, "040002")))
                .isEqualTo(ReservedRange.getDefaultInstance());
    }

    @Test
    void aKeyWithAnUnknownFieldWaitsUntilTheJobHasChosen() {
        byte[] key = sent("int64 seconds = 1; int32 zone = 3;", "08071801");
        Codec<Duration> kept =
                bare.withUnknownKeyFields(UnknownKeyFields.KEPT).in(registry).forKeys();
        Codec<Duration> dropped =
                bare.withUnknownKeyFields(UnknownKeyFields.DROPPED).in(registry).forKeys();

        assertWaits(codec.forKeys(), key, "header 0000000001");
        assertWaits(RegistryCodec.protobuf(bare, 1).forKeys(), key, "withUnknownKeyFields");
        assertThat(kept.encode(read(kept, key))).asHexString().isEqualTo("08071801");
        assertThat(read(dropped, key)).isEqualTo(SEVEN);
        assertThat(dropped.encode(read(codec, key))).isEqualTo(SEVEN.toByteArray());
    }

    private byte[] sent(String fields, String hex) {
        return framed(registry.register("s", PROTOBUF, "message Duration { " + fields + " }"), "00" + hex);
    }
}
