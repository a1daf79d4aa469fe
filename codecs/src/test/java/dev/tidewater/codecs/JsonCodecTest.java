package dev.tidewater.codecs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Output;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonCodecTest {
    private record Line(String item, int count) {}

    private record Order(long cents, List<Line> lines, Map<String, Integer> tags) {
        Order {
            if (cents < 0) {
                throw new IllegalArgumentException("cents must not be negative");
            }
        }
    }

    private record Unbindable(Runnable action) {}

    private final JsonCodec<Order> codec = JsonCodec.of(Order.class);

    @Test
    void writesEqualRecordsAsEqualBytes() {
        Map<String, Integer> backwards = new LinkedHashMap<>();
        backwards.put("b", 2);
        backwards.put("a", 1);
        assertThat(codec.encode(new Order(5, List.of(new Line("tea", 2)), backwards)))
                .asString(UTF_8)
                .isEqualTo("{\"cents\":5,\"lines\":[{\"item\":\"tea\",\"count\":2}],\"tags\":{\"a\":1,\"b\":2}}");
    }

    @Test
    void readsWhatAnOlderOrANewerProducerWrote() {
        assertThat(CodecChecks.decode(codec, "{\"new\":[1],\"cents\":5}".getBytes(UTF_8)))
                .isEqualTo(new Order(5, null, null));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "null",
                "[]",
                "{}",
                "{\"cents\":",
                "{\"cents\":1.5}",
                "{\"cents\":\"1\"}",
                "{\"cents\":-1}",
                "{\"cents\":99999999999999999999}",
                "{\"cents\":1,\"cents\":2}",
                "{\"cents\":1} {}"
            })
    void rejectsWhatIsNotTheRecord(String json) {
        CodecChecks.assertBad(codec, json.getBytes(UTF_8), "not a valid Order in JSON");
    }

    @Test
    void writesNoMapWhoseKeyEndsInHalfAnEmoji() {
        Order whole = new Order(5, List.of(new Line("shoes\ud83d", 1)), Map.of("shoes\ud83d\udc5f", 1));

        assertThat(CodecChecks.decode(codec, codec.encode(whole))).isEqualTo(whole);
        assertThatThrownBy(() -> codec.encode(new Order(5, List.of(), Map.of("shoes\ud83d", 1))))
                .isInstanceOf(BadRecordException.class);
    }

    /** Jackson's table of names hashes these alike, and by default takes that for an attack. */
    @Test
    void writesAndReadsAMapOfManySimilarNames() {
        record Readings(Map<String, Integer> byMeter) {}
        JsonCodec<Readings> codec = JsonCodec.of(Readings.class);
        Readings readings = new Readings(IntStream.range(0, 20_000)
                .boxed()
                .collect(Collectors.toMap("tenant-0000-meter-%012d"::formatted, meter -> meter)));

        byte[] bytes = codec.encode(readings);

        assertThat(codec.decode(bytes, 0, bytes.length)).isEqualTo(readings);
    }

    @Test
    void whetherARecordIsBadDoesNotDependOnThoseThatWereReadBefore() {
        record Labels(Map<String, Integer> labels) {}
        JsonCodec<Labels> codec = JsonCodec.of(Labels.class, new ObjectMapper());

        for (int number = 0; number < 5_000; number++) {
            String label =
                    Integer.toBinaryString(1 << 16 | number).replace("0", "Ab").replace("1", "BA");
            byte[] bytes = ("{\"labels\": {\"" + label + "\": 1}}").getBytes(UTF_8);

            assertThat(codec.decode(bytes, 0, bytes.length).labels()).containsOnlyKeys(label);
        }
    }

    /** A sender can nest its event as deeply as the parser allows, and the job then puts it inside something. */
    @Test
    void aValueThatIsTooDeepToWriteIsABadRecord() {
        record Holder(Object held) {}
        Object deep = List.of();
        for (int depth = 1; depth < 1000; depth++) {
            deep = List.of(deep);
        }
        Holder holder = new Holder(deep);

        assertThatThrownBy(() -> JsonCodec.of(Holder.class).encode(holder)).isInstanceOf(BadRecordException.class);
    }

    @Test
    void writesNothingThatItsParserWouldRefuse() {
        record Sum(BigDecimal total) {}
        Sum tooLong = new Sum(BigDecimal.ONE.add(new BigDecimal("1e-1500")));

        assertThatThrownBy(() -> JsonCodec.of(Sum.class).encode(tooLong)).isInstanceOf(BadRecordException.class);
        assertThatThrownBy(() -> codec.encode(new Order(5, List.of(), Map.of("x".repeat(60_000), 1))))
                .isInstanceOf(BadRecordException.class);
        assertThatThrownBy(() -> codec.encode(new Order(5, List.of(new Line("x".repeat(20_000_001), 1)), Map.of())))
                .isInstanceOf(BadRecordException.class);
    }

    record Slot(int hour) {
        public boolean isPeak() {
            return hour > 16;
        }

        public boolean isNight() {
            return hour < 6;
        }
    }

    @JsonPropertyOrder({"hour", "peak", "night"})
    interface InOrder {}

    @Test
    void aKeysGettersMustHaveAnOrder() {
        record Key(String site, List<Slot> slots) {}
        ObjectMapper ordering =
                JsonCodec.mapper().addMixIn(Slot.class, InOrder.class).build();

        assertThatThrownBy(() -> JsonCodec.of(Key.class).keyFormat()).hasMessageContaining("[night, peak]");
        assertThatThrownBy(() -> Output.upserts("out", JsonCodec.of(Key.class), Codecs.LONG))
                .hasMessageContaining("@JsonPropertyOrder");
        assertThat(Output.upserts("out", JsonCodec.of(Slot.class, ordering), Codecs.LONG)
                        .keyCodec()
                        .encodeOutput(new Slot(1)))
                .asString(UTF_8)
                .isEqualTo("{\"hour\":1,\"peak\":false,\"night\":true}");
        assertThat(JsonCodec.of(Key.class, ordering).keyFormat()).isEqualTo("json");
        assertThat(JsonCodec.of(Key.class).encode(new Key("a", List.of(new Slot(1)))))
                .isNotEmpty();
    }

    @Test
    void writesNoNull() {
        record Wrapper(@JsonValue String text) {}

        assertThatThrownBy(() -> codec.encode(null)).isExactlyInstanceOf(IllegalArgumentException.class);
        assertThatThrownBy(() -> codec.encodeOutput(null)).isExactlyInstanceOf(IllegalArgumentException.class);
        assertThatThrownBy(() -> JsonCodec.of(Wrapper.class).encodeOutput(new Wrapper(null)))
                .hasMessageContaining("it is null");
    }

    @Test
    void rejectsEndlessNesting() {
        CodecChecks.assertBad(codec, ("{\"x\":" + "[".repeat(100_000)).getBytes(UTF_8), "nesting depth");
    }

    @Test
    void doesNotBlameTheRecordForATypeThatCannotBeBuilt() {
        assertThatThrownBy(() -> CodecChecks.decode(JsonCodec.of(Unbindable.class), "{\"action\":{}}".getBytes(UTF_8)))
                .isInstanceOf(IllegalStateException.class);
    }

    @Test
    void damageIsOnlyEverABadRecord() {
        CodecChecks.assertDamageIsOnlyEverABadRecord(codec, new Order(5, List.of(new Line("tea", 2)), Map.of("a", 1)));
    }
}
