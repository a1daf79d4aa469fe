package dev.tidewater.codecs;

import static dev.tidewater.codecs.InputChecks.assertBad;
import static dev.tidewater.codecs.InputChecks.assertWaits;
import static dev.tidewater.codecs.InputChecks.framed;
import static dev.tidewater.codecs.InputChecks.read;
import static dev.tidewater.codecs.InputChecks.record;
import static dev.tidewater.codecs.SchemaRegistry.Type.AVRO;
import static dev.tidewater.codecs.SchemaRegistry.Type.JSON;
import static dev.tidewater.codecs.SchemaRegistry.Type.PROTOBUF;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.UnknownFieldSet;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Output;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SchemaRegistryCodecTest {
    private static final Schema USAGE = SchemaBuilder.record("Usage")
            .fields()
            .requiredString("meter")
            .requiredLong("wh")
            .endRecord();
    private static final GenericRecord AVRO_USAGE =
            new GenericRecordBuilder(USAGE).set("meter", "mü").set("wh", 5L).build();

    record Usage(String meter, long wh) {}

    private final MemorySchemaRegistry registry = SchemaRegistry.inMemory();
    private final SchemaRegistryCodec<GenericRecord> avro = AvroCodec.of(USAGE).in(registry);
    private final DynamicMessage message = protobufUsage();
    private final SchemaRegistryCodec<DynamicMessage> protobuf =
            ProtobufCodec.of(message.getParserForType()).in(registry);

    @Test
    void avroIsReadAndWrittenAsByConfluentsClient() throws IOException {
        assertAgreesWithConfluent(AVRO, avro, AVRO_USAGE);
    }

    @Test
    void soIsProtobuf() throws IOException {
        assertAgreesWithConfluent(PROTOBUF, protobuf, message);
    }

    @Test
    void soIsJson() throws IOException {
        assertAgreesWithConfluent(JSON, JsonCodec.of(Usage.class).in(registry), new Usage("mü", 5));
    }

    @Test
    void stateNeedsNoRegistry() {
        registry.setDown(true);

        assertThat(CodecChecks.decode(avro, avro.encode(AVRO_USAGE))).isEqualTo(AVRO_USAGE);
        assertThat(avro.format()).isEqualTo(AvroCodec.of(USAGE).fingerprinted().format());
        assertThat(protobuf.encode(message)).isEqualTo(message.toByteArray());
    }

    @Test
    void aSchemaThatWasReadOnceOutlastsTheRegistry() {
        byte[] record = avro.withSubject("usage").encodeOutput(AVRO_USAGE);
        read(avro, record);
        registry.setDown(true);

        assertThat(read(avro, record)).isEqualTo(AVRO_USAGE);
        assertThat(avro.withSubject("usage").encodeOutput(AVRO_USAGE)).isEqualTo(record);
    }

    @Test
    void oneCodecServesSeveralOutputsUnderTheirOwnSubjects() {
        Output<String, GenericRecord> first = Output.appends("first", Codecs.STRING, avro);
        Output.appends("second", Codecs.STRING, first.valueCodec()).valueCodec().encodeOutput(AVRO_USAGE);
        Output.appends("third", Codecs.STRING, avro.withSubject("chosen"))
                .valueCodec()
                .encodeOutput(AVRO_USAGE);

        assertThat(first).isEqualTo(Output.appends("first", Codecs.STRING, avro));
        assertThat(registry.schemasOf("first-value")).isEmpty();
        assertThat(registry.schemasOf("second-value")).containsExactly(USAGE.toString());
        assertThat(registry.schemasOf("chosen")).containsExactly(USAGE.toString());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'name':'meter','type':'string'}                                   | READER_FIELD_MISSING_DEFAULT_VALUE (wh)
            {'name':'meter','type':'string'},{'name':'wh','type':'double'}     | TYPE_MISMATCH
            {'name':'meter','type':'Absent'}                                   | Avro cannot parse it
            """)
    void anIncompatibleSchemaWaitsWithItsCause(String fields, String cause) {
        int id = registry.register("usage", AVRO, record(fields));

        assertWaits(avro, framed(id, "00"), cause);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'type':'long','logicalType':'timestamp-millis'}                  | {'type':'long','logicalType':'timestamp-micros'}
            {'type':'bytes','logicalType':'decimal','precision':9}            | {'type':'bytes','logicalType':'decimal','precision':9,'scale':2}
            ['null',{'type':'long','connect.name':'io.debezium.time.Timestamp'}] | {'type':'long','connect.name':'io.debezium.time.MicroTimestamp'}
            """)
    void soDoesOneThatChangesAUnit(String own, String written) {
        Schema schema = new Schema.Parser().parse(record("{'name':'at','type':" + own + "}"));
        int id = registry.register("usage", AVRO, record("{'name':'at','type':" + written + "}"));

        assertWaits(AvroCodec.of(schema).in(registry), framed(id, "00"), "would be read as");
    }

    @Test
    void soDoAnAbsentIdAnotherFormatAndAnotherMessage() {
        assertWaits(avro, framed(1, "00"), "has no such id");
        int id = registry.register("usage", PROTOBUF, "message Other { message Usage {} }");

        assertWaits(avro, framed(id, "00"), "it is PROTOBUF, and not AVRO");
        assertWaits(protobuf, framed(id, "00"), "no message Usage, only [Other, Other.Usage]");
    }

    @Test
    void aProtobufMessageIsFoundByItsNameWhateverStandsBeforeIt() {
        int id = registry.register("usage", PROTOBUF, """
                \uFEFFsyntax = "proto3"; // message Hidden {\r
                /* message Hidden { */ option note = "}\\" message Hidden {";
                enum Kind { message = 0; }
                message First { option (rules) = { message { a: 1 } }; oneof message { string message = 1; } message Inner {} }
                message Usage{string meter=1;int64 wh=2;}
                """);
        String body = HexFormat.of().formatHex(message.toByteArray());

        assertThat(read(protobuf, framed(id, "0202" + body))).isEqualTo(message);
        assertBad(protobuf, framed(id, "00" + body), "the message First,");
        assertBad(protobuf, framed(id, "040000" + body), "the message First.Inner,");
        assertBad(protobuf, framed(id, "0204" + body), "no message of its schema");
        assertBad(protobuf, framed(id, "feffffff0f00"), "does not say which message");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "000000", "7b7d7d7d7d7d", "000000000000", "00ffffffff00"})
    void bytesThatNameNoSchemaAreABadRecordEvenWhileTheRegistryIsDown(String hex) {
        registry.setDown(true);

        assertBad(avro, HexFormat.of().parseHex(hex), "cannot name a schema");
    }

    @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
    interface Any {}

    record Tree(boolean leaf, byte[] raw, Instant at, Duration length, Map<String, Long> sums, Any any, Tree[] below) {}

    @Test
    void aJsonSchemaSaysWhatIsCertainAndAllowsTheRest() {
        JsonCodec.of(Tree.class).in(registry).withSubject("tree").requireOutputSchema();

        assertThat(registry.schemasOf("tree").get(0).replace('"', '\'')).isEqualToIgnoringWhitespace("""
                {'$schema':'http://json-schema.org/draft-07/schema#','title':'Tree','type':'object',
                 'properties':{'at':{'type':['string','null']},'below':{'type':['array','null'],'items':{}},'leaf':{'type':'boolean'},
                  'length':{'type':['number','null']},'raw':{'type':['string','null']},'sums':{'type':['object','null']}}}
                """);
    }

    /**
     * The resource holds what {@code confluent-kafka} 2.14.0 for Python wrote, with the schemas as Karapace 3.13 gave them back. Each
     * format has the job's own schema first, and then a later one.
     */
    private <T> void assertAgreesWithConfluent(SchemaRegistry.Type type, SchemaRegistryCodec<T> codec, T value)
            throws IOException {
        List<byte[]> theirs = new ArrayList<>();
        for (JsonNode line : new ObjectMapper()
                .readerFor(JsonNode.class)
                .<JsonNode>readValues(getClass().getResourceAsStream("/of-confluents-client.jsonl"))
                .readAll()) {
            if (line.get("type").asText().equals(type.name())) {
                int id = registry.register("usage", type, line.get("schema").asText());
                theirs.add(framed(id, line.get("record").asText().substring(2 * RegistryFraming.HEADER_BYTES)));
            }
        }
        byte[] ours = codec.withSubject("ours").encodeOutput(value);

        assertThat(theirs)
                .hasSize(2)
                .allSatisfy(record ->
                        assertThat(withoutUnknownFields(read(codec, record))).isEqualTo(value));
        assertThat(read(codec, ours)).isEqualTo(value);
        ours[RegistryFraming.HEADER_BYTES - 1] = 1;
        assertThat(ours).isEqualTo(theirs.get(0));
    }

    private static Object withoutUnknownFields(Object value) {
        return value instanceof DynamicMessage known
                ? known.toBuilder()
                        .setUnknownFields(UnknownFieldSet.getDefaultInstance())
                        .build()
                : value;
    }

    private static DynamicMessage protobufUsage() {
        FileDescriptorProto file = FileDescriptorProto.newBuilder()
                .setName("usage.proto")
                .setSyntax("proto3")
                .addMessageType(DescriptorProto.newBuilder()
                        .setName("Usage")
                        .addField(FieldDescriptorProto.newBuilder()
                                .setName("meter")
                                .setNumber(1)
                                .setType(FieldDescriptorProto.Type.TYPE_STRING))
                        .addField(FieldDescriptorProto.newBuilder()
                                .setName("wh")
                                .setNumber(2)
                                .setType(FieldDescriptorProto.Type.TYPE_INT64)))
                .build();
        try {
            Descriptor usage = FileDescriptor.buildFrom(file, new FileDescriptor[0])
                    .getMessageTypes()
                    .get(0);
            return DynamicMessage.newBuilder(usage)
                    .setField(usage.findFieldByName("meter"), "mü")
                    .setField(usage.findFieldByName("wh"), 5L)
                    .build();
        } catch (DescriptorValidationException e) {
            throw new AssertionError(e);
        }
    }
}
