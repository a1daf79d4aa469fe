package dev.tidewater.codecs;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.avro.Schema;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AvroResolutionsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'long'                          | 'float'                          | false
            'long'                          | 'double'                         | false
            'int'                           | 'float'                          | false
            'bytes'                         | 'string'                         | false
            'long'                          | ['null','double']                | false
            ['null','long']                 | ['null','float']                 | false
            {'type':'array','items':'long'} | {'type':'array','items':'float'} | false
            {'type':'map','values':'long'}  | {'type':'map','values':'double'} | false
            {ENUM:['NONE','NIGHT']}         | {ENUM:['NONE','OFF_PEAK']}       | false
            ['null',{ENUM:['NONE','NIGHT']}] | ['null',{ENUM:['NONE']}]        | false
            {ENUM:['NONE','NIGHT']}         | {ENUM:['DAY','NIGHT','NONE']}    | true
            'int'                           | 'long'                           | true
            'int'                           | 'double'                         | true
            'float'                         | 'double'                         | true
            'long'                          | ['float','long']                 | true
            """)
    void storedValuesMayBeReadOnlyAsTheyAre(String before, String now, boolean isExact) {
        String stored = AvroCodec.of(with(before)).fingerprinted().format();
        AvroCodec<GenericRecord> codec = AvroCodec.of(with(now)).fingerprinted(with(before));

        assertThat(codec.olderFormats().contains(stored)).isEqualTo(isExact);
        assertThat(codec.withLossyUpgrades().olderFormats()).containsExactly(stored);
    }

    @Test
    void anInputIsStillResolved() {
        Schema before = with("'long'");
        byte[] bytes = AvroCodec.of(before)
                .fingerprinted()
                .encode(new GenericRecordBuilder(before).set("v", 5L).build());

        assertThat(CodecChecks.decode(AvroCodec.of(with("'float'")).fingerprinted(before), bytes)
                        .get("v"))
                .isEqualTo(5f);
    }

    private static Schema with(String type) {
        return new Schema.Parser()
                .parse(("{'type':'record','name':'M','fields':[{'name':'next','type':['null','M'],'default':null},"
                                + "{'name':'v','type':" + type + "}]}")
                        .replace("ENUM", "'type':'enum','name':'P','default':'NONE','symbols'")
                        .replace('\'', '"'));
    }
}
