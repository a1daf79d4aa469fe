package dev.tidewater.codecs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import com.fasterxml.jackson.datatype.jsr310.deser.LocalDateDeserializer;
import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Times, decimals and orders are read as they were sent or stored. */
class ExactJsonValuesTest {
    private static final ZonedDateTime NEW_YEAR = ZonedDateTime.parse("2027-01-01T00:30+01:00[Europe/Berlin]");

    record Times(OffsetDateTime offset, ZonedDateTime zoned, Instant instant, LocalDateTime local, LocalDate day) {}

    @Test
    void anInputKeepsItsOffsetWithOrWithoutTheAuthorsModule() {
        String json = "{'offset':'2027-01-01T00:30+01:00','zoned':'" + NEW_YEAR + "'}";
        Times sent = new Times(NEW_YEAR.toOffsetDateTime(), NEW_YEAR, null, null, null);

        assertThat(read(JsonCodec.of(Times.class), json)).isEqualTo(sent);
        assertThat(read(JsonCodec.of(Times.class, JsonSamples.MAPPER), json)).isEqualTo(sent);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2027-01-01T00:30:00.123456789+01:00[Europe/Berlin]",
                "2026-10-25T02:30+02:00[Europe/Berlin]",
                "2026-10-25T02:30+01:00[Europe/Berlin]",
                "2027-01-01T00:30Z[UTC]",
                "2027-01-01T00:30-09:30"
            })
    void stateKeepsEveryKindOfTime(String text) {
        record Others(OffsetTime at, LocalTime local, YearMonth month, ZoneId zone, Duration length, Period period) {}
        record State(Times times, Others others, Set<ZonedDateTime> set, Map<ZonedDateTime, List<ZonedDateTime>> map) {}
        ZonedDateTime time = ZonedDateTime.parse(text);
        State state = new State(
                new Times(time.toOffsetDateTime(), time, time.toInstant(), time.toLocalDateTime(), time.toLocalDate()),
                new Others(
                        time.toOffsetDateTime().toOffsetTime(),
                        time.toLocalTime(),
                        YearMonth.from(time),
                        time.getZone(),
                        Duration.ofNanos(-1_500_000_001),
                        Period.ofMonths(3)),
                Set.of(time),
                Map.of(time, List.of(time)));

        assertThat(again(JsonCodec.of(State.class), state)).isEqualTo(state);
        assertThat(again(JsonCodec.of(State.class, JsonSamples.MAPPER), state)).isEqualTo(state);
        assertThat(again(JsonCodec.of(ZonedDateTime.class), time).getZone()).isEqualTo(time.getZone());
    }

    @Test
    void anOutputHasIso8601AndAKeyRefusesARegion() {
        Codec<ZonedDateTime> codec = JsonCodec.of(ZonedDateTime.class);

        assertThat(codec.encodeOutput(NEW_YEAR)).asString(UTF_8).isEqualTo("\"2027-01-01T00:30:00+01:00\"");
        assertThatThrownBy(() -> codec.forKeys().encode(NEW_YEAR)).hasMessageContaining("would lose its zone");
        assertThat(again(codec.forKeys(), NEW_YEAR.withFixedOffsetZone()).getHour())
                .isZero();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'instant':1798761600000}          | no known unit
            {'offset':'1798761600000'}         | no known unit
            {'day':20270101}                   | no known unit
            {'local':'2027-01-01T00:30Z'}      | cannot hold all
            {'day':'2026-12-31T23:30:00Z'}     | cannot hold all
            {'local':'2027-01-01T00:30+01:00'} | could not be parsed
            {'instant':'2027-01-01T00:30:00'}  | could not be parsed
            """)
    void aTimeIsNeverGuessed(String json, String cause) {
        assertThatThrownBy(() -> read(JsonCodec.of(Times.class), json))
                .isInstanceOf(BadRecordException.class)
                .hasMessageContaining(cause);
    }

    @Test
    void aTimeOfDayDoesNotDropADate() {
        record Opening(LocalTime at) {}
        Codec<Opening> codec = JsonCodec.of(Opening.class);

        assertThat(read(codec, "{'at':'10:00'}").at()).isEqualTo(LocalTime.of(10, 0));
        assertThatThrownBy(() -> read(codec, "{'at':'2027-01-01T10:00'}"))
                .isInstanceOf(BadRecordException.class)
                .hasMessageContaining("cannot hold all");
    }

    @Test
    void theAuthorsOwnFormsOfTimeAreKept() {
        record Marked(
                @JsonFormat(without = JsonFormat.Feature.READ_DATE_TIMESTAMPS_AS_NANOSECONDS)
                Instant millis,

                @JsonFormat(pattern = "yyyyMMdd") LocalDate day,
                @JsonFormat(pattern = "yyyy-MM-dd HH:mm VV") ZonedDateTime at) {}
        Marked marked = new Marked(Instant.ofEpochMilli(1500), NEW_YEAR.toLocalDate(), NEW_YEAR);
        ObjectMapper own = JsonCodec.mapper()
                .addModule(new JavaTimeModule()
                        .addDeserializer(
                                LocalDate.class, new LocalDateDeserializer(DateTimeFormatter.ofPattern("dd.MM.yyyy"))))
                .build();

        assertThat(read(
                        JsonCodec.of(Marked.class),
                        "{'millis':1500,'day':'20270101','at':'2027-01-01 00:30 Europe/Berlin'}"))
                .isEqualTo(marked);
        assertThat(again(JsonCodec.of(Marked.class), marked)).isEqualTo(marked);
        assertThat(read(JsonCodec.of(Times.class, own), "{'instant':2,'day':'01.01.2027'}"))
                .isEqualTo(new Times(null, null, Instant.ofEpochSecond(2), null, NEW_YEAR.toLocalDate()));
    }

    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
    @JsonSubTypes(@JsonSubTypes.Type(value = Untyped.class, name = "u"))
    interface Event {}

    record Untyped(Object any, Map<String, Object> map, List<?> list, JsonNode tree, Number number, double typed)
            implements Event {}

    @ParameterizedTest
    @ValueSource(strings = {"1234567890.123456789012", "9007199254740993.0", "1e-400", "0.1", "0.30000000000000004"})
    void aDecimalWithNoTypeKeepsItsDigits(String number) {
        Codec<Event> codec = JsonCodec.of(Event.class);
        String fields = "'any':N,'map':{'n':N},'list':[N],'tree':{'n':N},'number':N,'typed':N".replace("N", number);

        for (String json : List.of("{'type':'u'," + fields + "}", "{" + fields + ",'type':'u'}")) {
            Untyped read = (Untyped) again(codec, read(codec, json));

            assertThat(List.of(
                            read.any(),
                            read.map().get("n"),
                            read.list().get(0),
                            read.tree().get("n"),
                            read.number()))
                    .allSatisfy(
                            each -> assertThat(new BigDecimal(each.toString())).isEqualByComparingTo(number));
            assertThat(read.typed()).isEqualTo(Double.parseDouble(number));
        }
    }

    @Test
    void itIsADoubleWhereThatLosesNothing() {
        assertThat(read(JsonCodec.of(Object.class), "[0.1,12.50,1e3,0.30000000000000004]"))
                .isEqualTo(List.of(0.1, 12.5, 1000.0, 0.1 + 0.2));
        assertThatThrownBy(() -> read(JsonCodec.of(Object.class), "1e-99999999999"))
                .isInstanceOf(BadRecordException.class);
    }

    static final class Recent extends LinkedHashMap<String, Long> {
        private static final long serialVersionUID = 1;
    }

    @Test
    void aMapThatIsDeclaredWithAnOrderKeepsIt() {
        record Ranks(LinkedHashMap<String, Long> top, List<LinkedHashMap<String, Long>> past, Map<String, Long> any) {}
        Recent recent = new Recent();
        recent.put("b", 1L);
        recent.put("a", 2L);
        Ranks ranks = new Ranks(recent, List.of(recent), recent);
        String json = "{'top':{'b':1,'a':2},'past':[{'b':1,'a':2}],'any':{'a':2,'b':1}}".replace('\'', '"');

        assertThat(again(JsonCodec.of(Recent.class), recent).keySet()).containsExactly("b", "a");
        assertThat(again(JsonCodec.of(LinkedHashMap.class), recent).toString()).isEqualTo("{b=1, a=2}");
        assertThat(JsonCodec.of(Ranks.class).encode(ranks)).asString(UTF_8).isEqualTo(json);
        assertThat(JsonCodec.of(Ranks.class).encodeOutput(ranks))
                .asString(UTF_8)
                .isEqualTo(json);
    }

    private static <T> T again(Codec<T> codec, T value) {
        return CodecChecks.decode(codec, codec.encode(value));
    }

    private static <T> T read(Codec<T> codec, String json) {
        byte[] bytes = json.replace('\'', '"').getBytes(UTF_8);
        return codec.decodeInput(bytes, 0, bytes.length);
    }
}
