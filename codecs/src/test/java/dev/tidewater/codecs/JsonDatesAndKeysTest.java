package dev.tidewater.codecs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.OptBoolean;
import dev.tidewater.api.BadRecordException;
import java.sql.Time;
import java.sql.Timestamp;
import java.time.LocalDate;
import java.util.Calendar;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import javax.xml.datatype.XMLGregorianCalendar;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonDatesAndKeysTest {
    record Row(
            Date date,
            List<Date> dates,
            Calendar calendar,
            Timestamp stamp,
            java.sql.Date day,
            Time time,
            XMLGregorianCalendar xml,
            @JsonFormat(pattern = "yyyy-MM-dd HH:mm:ss") Date patterned,

            @JsonFormat(pattern = "yyyy-MM-dd HH:mm:ss", timezone = "Europe/Berlin")
            Date local,

            @JsonFormat(pattern = "yyyyMMdd") Date digits,
            @JsonFormat(lenient = OptBoolean.TRUE) Date lenient,
            @JsonFormat(shape = JsonFormat.Shape.NUMBER) Date millis,
            @JsonFormat(pattern = "dd.MM.yyyy") LocalDate modern,
            Map<Byte, Long> bytes,
            Map<Float, Long> floats,
            Map<Double, Long> doubles,
            TreeMap<Integer, Map<Long, Long>> ints,
            @JsonIgnoreProperties("0") Map<Integer, Long> ignoring,
            Map<Date, Long> days) {}

    private static final JsonCodec<Row> CODEC = JsonCodec.of(Row.class);

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'date':'2027-02-30T00:00:00Z'           | no such time
            'date':'2027-01-01T25:00:00Z'           | no such time
            'date':'2027-01-01T24:00:01Z'           | no such time
            'dates':['2027-13-01']                  | no such time
            'calendar':'2027-02-29'                 | no such time
            'stamp':'2027-04-31T00:00:00Z'          | no such time
            'day':'2027-02-30'                      | no such time
            'time':'25:61:00'                       | no such time
            'xml':'2027-02-30T00:00:00Z'            | no such time
            'digits':'20270230'                     | no such time
            'local':'2027-03-28 02:30:00'           | no such time
            'days':{'2027-02-30':1}                 | no such time
            'modern':'30.02.2027'                   | no such day
            'patterned':'2027-01-01 00:30:00+01:00' | does not cover its '+01:00'
            'local':'2027-01-01 00:30:00Z'          | does not cover its 'Z'
            'date':1798761600                       | may not be in milliseconds
            'date':'1798761600'                     | may not be in milliseconds
            'day':20819                             | may not be in milliseconds
            'stamp':1798761600000000                | may not be in milliseconds
            'days':{'1798761600':1}                 | may not be in milliseconds
            'bytes':{'200':1}                       | '200' does not fit a Byte
            'floats':{'1e39':1}                     | does not fit a Float
            'doubles':{'1e999':1}                   | does not fit a Double
            'doubles':{'7d':1}                      | does not fit a Double
            'floats':{'16777216':1,'16777217':2}    | are the same key
            'ints':{'1':{},'01':{}}                 | '1' and '01' are the same key
            'ints':{'1':{'2':1,'+2':1}}             | '2' and '+2' are the same key
            """)
    void whatJacksonWouldChangeIsRefusedWithItsCause(String field, String cause) {
        byte[] json = json(field);

        assertThatThrownBy(() -> CODEC.decodeInput(json, 0, json.length))
                .isInstanceOf(BadRecordException.class)
                .hasMessageContaining(cause);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'date':1798761600000",
                "'date':0",
                "'date':-86400000000",
                "'date':253402300799999",
                "'date':'2028-02-29T00:30:00.123+01:00'",
                "'date':'2027-01-01T24:00:00Z'",
                "'date':'2016-12-31T23:59:60Z'",
                "'date':'Fri, 01 Jan 2027 00:00:00 GMT'",
                "'date':null,'dates':['2027-01-01',null]",
                "'calendar':'2027-01-01T00:00:00Z','stamp':1798761600000,'day':'2027-01-01','time':'23:59:59'",
                "'xml':'2027-01'",
                "'patterned':'2027-01-01 00:30:00.000Z','local':'2027-01-01 00:30:00','digits':'20270101'",
                "'lenient':'2027-02-30','millis':1500,'modern':'29.02.2028'",
                "'bytes':{'-128':1,'127':2},'floats':{'0.1':1,'NaN':2},'doubles':{'1e3':1,'-Infinity':2}",
                "'ints':{'1':{'1':1},'02':{'1':1}},'ignoring':{'1':1,'0':1},'days':{'2027-01-01':1}"
            })
    void whatJacksonReadsRightIsReadAsBefore(String fields) throws Exception {
        byte[] json = json(fields);

        assertThat(CODEC.decodeInput(json, 0, json.length))
                .isEqualTo(JsonCodec.mapper().build().readValue(json, Row.class));
    }

    @Test
    void storedValuesAreNotJudged() {
        byte[] json = json("'date':1500,'bytes':{'-56':1}");

        Row stored = CODEC.decode(json, 0, json.length);

        assertThat(stored.date()).hasTime(1500);
        assertThat(stored.bytes()).containsOnlyKeys((byte) -56);
    }

    private static byte[] json(String fields) {
        return ("{" + fields.replace('\'', '"') + "}").getBytes(UTF_8);
    }
}
