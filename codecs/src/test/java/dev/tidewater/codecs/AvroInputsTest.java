package dev.tidewater.codecs;

import static dev.tidewater.codecs.InputChecks.assertBad;
import static dev.tidewater.codecs.InputChecks.assertWaits;
import static dev.tidewater.codecs.InputChecks.framed;
import static dev.tidewater.codecs.InputChecks.read;
import static dev.tidewater.codecs.InputChecks.record;
import static dev.tidewater.codecs.SchemaRegistry.Type.AVRO;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codec;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AvroInputsTest {
    private final MemorySchemaRegistry registry = SchemaRegistry.inMemory();

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {DECIMAL,'scale':2} | 'string'
            'string'            | {DECIMAL,'scale':2}
            {DECIMAL,'scale':2} | {DECIMAL,'scale':4}
            {DECIMAL,'scale':2} | {'type':'bytes','connect.name':'org.apache.kafka.connect.data.Decimal','connect.parameters':{'scale':'4'}}
            {'type':'long','logicalType':'timestamp-millis'} | {'type':'long','connect.name':'io.debezium.time.MicroTimestamp'}
            """)
    void anotherUnitWaitsHoweverItsSchemaIsFound(String ownType, String writtenType) {
        AvroCodec<GenericRecord> own = AvroCodec.of(schemaOf("'v','type':" + ownType));
        Schema written = schemaOf("'v','type':" + writtenType);
        int id = registry.register("usage", AVRO, written.toString());
        String header = AvroCodec.of(written).fingerprinted().format().replaceAll(".*/", "");

        assertWaits(own.in(registry), framed(id, "00"), "would be read as");
        assertWaits(own.registered(9, Map.of(id, written)), framed(id, "00"), "would be read as");
        assertWaits(own.fingerprinted(written), HexFormat.of().parseHex(header + "00"), "would be read as");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'v','type':'long'                     | 'v','type':'int'
            'v','type':'long'                     | 'v','type':{'type':'long','logicalType':'timestamp-millis'}
            'v','type':{'type':'int','logicalType':'date'} | 'v','type':{'type':'int','connect.name':'io.debezium.time.Date'}
            'v','type':'long','default':0         | 'w','type':'long','aliases':['v']
            'v','type':'long','aliases':['V']     | 'V','type':'long'
            """)
    void theSameValueInAnotherFormIsRead(String own, String written) {
        int id = registry.register("usage", AVRO, schemaOf(written).toString());

        assertThat(read(AvroCodec.of(schemaOf(own)).in(registry), framed(id, "54"))
                        .get("v"))
                .hasToString("42");
    }

    @Test
    void itemsMayLackAFieldThatHasADefault() {
        assertThat(read(readerOfItemsWith("'double','default':0"), framed(1, "040a0c00"))
                        .get("v"))
                .hasToString("[{'n': 5, 'd': 0.0}, {'n': 6, 'd': 0.0}]".replace('\'', '"'));
    }

    @Test
    void defaultsCountTowardsTheHeap() {
        Codec<?> codec = readerOfItemsWith("{'type':'array','items':'int'},'default':[" + "0,".repeat(2000) + "0]");

        assertBad(codec, framed(1, "808001" + "00".repeat(8192 + 1)), "of heap");
    }

    @Test
    void referencesToTwoTypesMayShareALabel() {
        SchemaText code = new SchemaText(
                "AVRO", "types.avsc", Schema.createFixed("Code", null, null, 1).toString(), List.of());
        SchemaText line = new SchemaText(
                "AVRO", "types.avsc", record("{'name':'c','type':'Code'}").replace("Usage", "Line"), List.of(code));
        SchemaText usage = new SchemaText(
                "AVRO", "", record("{'name':'v','type':'int'},{'name':'l','type':'Line'}"), List.of(line));
        Schema own = schemaOf("'v','type':'int'");

        assertThat(new AvroInRegistry<>(AvroCodec.of(own), own, Set.of())
                        .readerOf(usage)
                        .read(new byte[] {6, 0}, 0, 2)
                        .get("v"))
                .isEqualTo(3);
    }

    @Test
    void aFieldInAnotherSpellingIsNotReadAsItsDefault() {
        Codec<?> codec = AvroCodec.of(schemaOf("'v','type':'long','default':0"))
                .registered(1, Map.of(2, schemaOf("'V','type':'long'")));

        assertWaits(codec, framed(2, "54"), "aliases");
    }

    @Test
    void emptyRecordsCountTowardsTheHeap() {
        String type = "{'type':'record','name':'R0','fields':[]}";
        for (int i = 1; i <= 22; i++) {
            type = "{'type':'record','name':'R%d','fields':[{'name':'a','type':%s},{'name':'b','type':'R%d'}]}"
                    .formatted(i, type, i - 1);
        }

        assertBad(AvroCodec.of(schemaOf("'v','type':" + type)), new byte[0], "of heap");
    }

    private Codec<GenericRecord> readerOfItemsWith(String addedType) {
        String items =
                "'v','type':{'type':'array','items':{'type':'record','name':'Line','fields':[{'name':'n','type':'int'}%s]}}";
        registry.register("usage", AVRO, schemaOf(items.formatted("")).toString());
        return AvroCodec.of(schemaOf(items.formatted(",{'name':'d','type':" + addedType + "}")))
                .in(registry);
    }

    private static Schema schemaOf(String field) {
        return new Schema.Parser()
                .parse(record("{'name':"
                        + field.replace("DECIMAL", "'type':'bytes','logicalType':'decimal','precision':18") + "}"));
    }
}
