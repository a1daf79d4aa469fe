package dev.tidewater.codecs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.jsonFormatVisitors.JsonFormatVisitorWrapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.EnumDescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors;
import com.google.protobuf.DoubleValue;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Int32Value;
import com.google.protobuf.Int64Value;
import com.google.protobuf.ListValue;
import com.google.protobuf.Struct;
import com.google.protobuf.Timestamp;
import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import dev.tidewater.api.spi.RecordFormat;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.junit.jupiter.api.Test;

/** What the codecs tell an upgrade about their fields. */
class DescribedFieldsTest {
    enum Tariff {
        NIGHT,
        DAY
    }

    record Route(String from, String to) {}

    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
    @JsonSubTypes({@JsonSubTypes.Type(value = Card.class, name = "card"), @JsonSubTypes.Type(Cash.class)})
    interface Payment {}

    record Card(long cents) implements Payment {}

    record Cash(int cents) implements Payment {}

    record Everything(
            @JsonProperty("a:b") boolean flag,
            Tariff tariff,
            List<Everything> children,
            Map<String, BigDecimal> sums,
            Payment payment,
            UUID id,
            double[] samples,
            byte[] raw,
            Instant at,
            JsonNode extra,
            @JsonUnwrapped Route route) {}

    /** Keys are compared by these texts, which control logs and savepoints keep. */
    @Test
    void theDescriptionsNeverChange() {
        assertThat(JsonCodec.of(Everything.class).describeFields())
                .isEqualTo(
                        "record/1[object(a%3a%b:boolean,tariff:1,children:2,sums:3,payment:4,id:text,samples:5,raw:6,at:any,extra:any,from:text,to:text);"
                                + "enum(DAY:any,NIGHT:any);list(element:0);map(key:text,value:decimal);sealed(Cash:7,card:8);list(element:number);list(element:int);"
                                + "object(cents:int);object(cents:long)]");
        assertThat(ProtobufCodec.of(Struct.parser()).describeFields())
                .isEqualTo("record/1[message(1=fields=%map:1);list(element:2);message(1=key:string,2=value:3);"
                        + "message(1=null_value=kind:4,2=number_value=kind:double,3=string_value=kind:string,4=bool_value=kind:bool,5=struct_value=kind:0,6=list_value=kind:5);"
                        + "constants(0=NULL_VALUE:any);message(1=values=%list:6);list(element:3)]");
        assertThat(priced(2).describeFields()).isEqualTo("record/1[object(amount:avro-decimal-of-scale-2,note:any)]");
    }

    @Test
    void aJsonKeysDescriptionDependsOnTheOrderOfItsFieldsAndNotOnItsClass() {
        record Renamed(String from, String to) {}
        record Reordered(String to, String from) {}
        String route = JsonCodec.of(Route.class).describeFields();

        assertThat(JsonCodec.of(Renamed.class).describeFields()).isEqualTo(route);
        assertThat(JsonCodec.of(Reordered.class).describeFields()).isNotEqualTo(route);
    }

    @Test
    void jsonNamesTheFieldsThatAReaderWouldEraseOrMisread() {
        record Stored(int count, long cents, List<Route> routes) {}
        record Start(String from) {}
        record Reader(long count, @JsonProperty("cents") long amount, List<Start> routes) {}
        record Rounding(int count, double cents) {}

        assertThat(obstacle(JsonCodec.of(Reader.class), JsonCodec.of(Stored.class)))
                .isEmpty();
        assertThat(lost(JsonCodec.of(Reader.class), JsonCodec.of(Stored.class))).containsExactly(".routes.element.to");
        assertThat(obstacle(JsonCodec.of(Rounding.class), JsonCodec.of(Stored.class)))
                .contains("value.cents");
    }

    @Test
    void aSerializerThatCannotDescribeItselfIsNotChecked() {
        JsonSerializer<Route> silent = new JsonSerializer<>() {
            @Override
            public void serialize(Route route, JsonGenerator out, SerializerProvider provider) throws IOException {
                out.writeString(route.from());
            }

            @Override
            public void acceptJsonFormatVisitor(JsonFormatVisitorWrapper visitor, JavaType type) {
                throw new UnsupportedOperationException();
            }
        };
        JsonMapper mapper = JsonCodec.mapper()
                .addModule(new SimpleModule().addSerializer(Route.class, silent))
                .build();

        assertThat(JsonCodec.of(Route.class, mapper).describeFields()).isEqualTo("record/1[any()]");
    }

    @Test
    void aProtobufFieldMayWidenButNotChangeItsType() {
        Codec<?> asLong = ProtobufCodec.of(Int64Value.parser());

        assertThat(obstacle(ProtobufCodec.of(DoubleValue.parser()), asLong))
                .contains("value.1 is declared as double, but stored as long");
        assertThat(obstacle(ProtobufCodec.of(Int32Value.parser()), asLong)).isNotEmpty();
        assertThat(obstacle(asLong, ProtobufCodec.of(Int32Value.parser()))).isEmpty();
        assertThat(lost(asLong, ProtobufCodec.of(Timestamp.parser()))).containsExactly(".2");
    }

    @Test
    void aProtobufFieldMayBeRenamedButNotRenumbered() throws Descriptors.DescriptorValidationException {
        assertThat(obstacle(longs("events", "amount"), longs("events", "cents")))
                .isEmpty();
        assertThat(lost(longs("events", "amount"), longs("events", "cents"))).isEmpty();
        assertThat(obstacle(longs("events", "tax", "cents"), longs("events", "cents")))
                .contains("value.cents has the number 3, but is stored under 2");
    }

    /** The parser keeps only the last field of a oneof. */
    @Test
    void storedProtobufFieldsCannotBePutIntoOneOneof() throws Descriptors.DescriptorValidationException {
        Codec<?> apart = longs("net", "tax");

        assertThat(obstacle(withOneof(2, "net", "tax"), apart)).contains("value.net and value.tax");
        assertThat(obstacle(withOneof(1, "net", "tax"), apart)).isEmpty();
        assertThat(obstacle(withOneof(3, "net", "tax", "tip"), withOneof(2, "net", "tax")))
                .isEmpty();
        assertThat(obstacle(apart, withOneof(2, "net", "tax"))).isEmpty();
    }

    @Test
    void aProtobufEnumMayGainAndLoseConstantsButNotRenumberThem() throws Descriptors.DescriptorValidationException {
        Codec<?> stored = tariffs("DAY", "NIGHT");

        assertThat(obstacle(tariffs("DAY", "PEAK", "NIGHT"), stored)).contains("value.1.NIGHT has the number 2");
        assertThat(obstacle(tariffs("DAY", "NIGHT", "PEAK"), stored)).isEmpty();
        assertThat(obstacle(tariffs("DAY"), stored)).isEmpty();
        assertThat(lost(tariffs("DAY"), stored)).isEmpty();
    }

    @Test
    void aProtobufListCannotBecomeAMapWhichWouldDropItsRepeats() throws Descriptors.DescriptorValidationException {
        assertThat(obstacle(charges(true), charges(false))).contains("value.1 is declared as a map");
        assertThat(obstacle(charges(false), charges(true))).isEmpty();
    }

    @Test
    void aListOrMapThatEarlierCodecsDidNotMarkIsStillItselfEvenInAKey()
            throws Descriptors.DescriptorValidationException {
        String earlier = "record/1[message(1=charges:1);list(element:2);message(1=key:long,2=value:long)]";

        assertThat(List.of(charges(true).describeFields(), charges(false).describeFields()))
                .allMatch(
                        now -> RecordFormat.describeOneKey(now, earlier) && RecordFormat.describeOneKey(earlier, now));
        assertThat(RecordFormat.obstacle(
                        "record/1[message(1=a=%list:long,2=b=%list:long)]", "record/1[message(1=a:long,2=b:long)]"))
                .isEmpty();
    }

    @Test
    void aJsonListCannotBecomeASetWhichWouldDropItsRepeats() {
        record Stored(List<Long> charges) {}
        record Reader(Set<Long> charges) {}

        assertThat(obstacle(JsonCodec.of(Reader.class), JsonCodec.of(Stored.class)))
                .contains("value.charges is declared as set, but stored as list");
    }

    @Test
    void aFieldOfAJsonSetsElementsTellsThemApart() {
        record Start(String from) {}
        record Stored(Set<Route> routes) {}
        record Reader(Set<Start> routes) {}

        assertThat(RecordFormat.lostFields(
                        JsonCodec.of(Reader.class).describeFields(),
                        JsonCodec.of(Stored.class).describeFields()))
                .containsExactly(new RecordFormat.LostField(".routes.element.to", true));
    }

    /** State that an earlier build wrote has no description, so this is all that the trial of its cells can go by. */
    @Test
    void aProtobufFieldOfAnotherTypeIsNotReadAsZero() {
        byte[] asLong = Int64Value.of(300).toByteArray();
        // A list with one value, whose field 2 is a varint where a double is declared.
        byte[] nested = HexFormat.of().parseHex("0a021001");
        byte[] withAnUnknownField =
                Timestamp.newBuilder().setSeconds(5).setNanos(7).build().toByteArray();

        assertThatThrownBy(() -> CodecChecks.decode(ProtobufCodec.of(DoubleValue.parser()), asLong))
                .isInstanceOf(BadRecordException.class);
        assertThatThrownBy(() -> CodecChecks.decode(ProtobufCodec.of(ListValue.parser()), nested))
                .hasMessageContaining("number_value");
        assertThat(CodecChecks.decode(ProtobufCodec.of(Int64Value.parser()), withAnUnknownField)
                        .getValue())
                .isEqualTo(5);
    }

    @Test
    void avroNamesADecimalsScaleAndTheFieldsThatAReaderLacks() {
        Schema bare =
                SchemaBuilder.record("Price").fields().optionalString("note").endRecord();

        assertThat(priced(4).format()).isEqualTo(priced(2).format());
        assertThat(obstacle(priced(4), priced(2))).contains("scale-4", "scale-2");
        assertThat(lost(AvroCodec.of(bare), priced(2))).containsExactly(".amount");
    }

    private static Codec<?> priced(int scale) {
        Schema amount = LogicalTypes.decimal(12, scale).addToSchema(Schema.create(Schema.Type.BYTES));
        return AvroCodec.of(SchemaBuilder.record("Price")
                .fields()
                .name("amount")
                .type(amount)
                .noDefault()
                .optionalString("note")
                .endRecord());
    }

    /** A message whose fields are numbered from 1. */
    private static Codec<?> longs(String... names) throws Descriptors.DescriptorValidationException {
        return codecOf(sums(names));
    }

    /** The same, with its first few fields in a oneof. */
    private static Codec<?> withOneof(int members, String... names) throws Descriptors.DescriptorValidationException {
        DescriptorProto.Builder message = sums(names);
        message.addOneofDeclBuilder().setName("amount");
        message.getFieldBuilderList().subList(0, members).forEach(field -> field.setOneofIndex(0));
        return codecOf(message);
    }

    /** A message with one field, of an enum whose constants are numbered from 0. */
    private static Codec<?> tariffs(String... constants) throws Descriptors.DescriptorValidationException {
        DescriptorProto.Builder message = sums("tariff");
        EnumDescriptorProto.Builder type = message.addEnumTypeBuilder().setName("Tariff");
        for (int i = 0; i < constants.length; i++) {
            type.addValueBuilder().setName(constants[i]).setNumber(i);
        }
        message.getFieldBuilder(0).setType(FieldDescriptorProto.Type.TYPE_ENUM).setTypeName("Tariff");
        return codecOf(message);
    }

    /** A message with one field, of pairs of numbers. */
    private static Codec<?> charges(boolean isMap) throws Descriptors.DescriptorValidationException {
        DescriptorProto.Builder entry = sums("key", "value").setName("ChargesEntry");
        entry.getOptionsBuilder().setMapEntry(isMap);
        DescriptorProto.Builder message = sums("charges").addNestedType(entry);
        message.getFieldBuilder(0)
                .setLabel(FieldDescriptorProto.Label.LABEL_REPEATED)
                .setType(FieldDescriptorProto.Type.TYPE_MESSAGE)
                .setTypeName("ChargesEntry");
        return codecOf(message);
    }

    private static DescriptorProto.Builder sums(String... names) {
        DescriptorProto.Builder message = DescriptorProto.newBuilder().setName("Sums");
        for (String name : names) {
            message.addField(FieldDescriptorProto.newBuilder()
                    .setName(name)
                    .setNumber(message.getFieldCount() + 1)
                    .setType(FieldDescriptorProto.Type.TYPE_INT64));
        }
        return message;
    }

    private static Codec<?> codecOf(DescriptorProto.Builder message) throws Descriptors.DescriptorValidationException {
        Descriptors.FileDescriptor file = Descriptors.FileDescriptor.buildFrom(
                FileDescriptorProto.newBuilder().addMessageType(message).build(), new Descriptors.FileDescriptor[0]);
        return ProtobufCodec.of(
                DynamicMessage.getDefaultInstance(file.getMessageTypes().get(0)).getParserForType());
    }

    private static String obstacle(Codec<?> reader, Codec<?> writer) {
        return RecordFormat.obstacle(reader.describeFields(), writer.describeFields())
                .orElse("");
    }

    private static List<String> lost(Codec<?> reader, Codec<?> writer) {
        return RecordFormat.lostFields(reader.describeFields(), writer.describeFields()).stream()
                .map(RecordFormat.LostField::path)
                .toList();
    }
}
