package dev.tidewater.serde;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import dev.tidewater.api.Codec;
import dev.tidewater.api.UnknownSchemaException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Month;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;

class SerdeKeysTest {
    record Series(String name, Map<String, String> labels) {}

    record Season(Set<Month> months) {}

    record Tag(String name) {}

    record Tagged(List<Set<Tag>> tags) {}

    record Copied(String name, Map<String, String> labels) {
        Copied {
            labels = Map.copyOf(labels);
        }
    }

    record Nested(Map<String, List<Copied>> byZone) {}

    record OneSorted(@JsonPropertyOrder(alphabetic = true) Map<String, String> sorted, Map<String, String> other) {}

    enum Right {
        @JsonProperty("read")
        READ,
        @JsonProperty("write")
        WRITE
    }

    record Grant(Set<Right> rights) {}

    record Fixed(Set<String> sides) {
        Fixed {
            sides = Set.of("left", "right");
        }
    }

    static final class Bean {
        @JsonProperty
        final Map<String, String> labels = Map.of("a", "1", "b", "2");
    }

    record Guarded(Map<String, String> labels) {
        @Override
        public Map<String, String> labels() {
            return Map.copyOf(labels);
        }
    }

    static final class GuardedBean {
        private final Map<String, String> labels = SerdeKeysTest.labels(3);

        public Map<String, String> getLabels() {
            return Map.copyOf(labels);
        }
    }

    record Annotated(String name, @JsonIgnore Map<String, String> notes) {}

    private static final ObjectMapper PLAIN = new ObjectMapper();
    private static final ObjectMapper SORTING =
            new ObjectMapper().enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS);

    @Test
    void aKeyWaitsIfItsBytesShowTheOrderOfAShuffledMap() {
        assertWaits(Series.class, new Series("m", Map.copyOf(labels(30))));
    }

    @Test
    void soDoesOneWithASetOfRecordsOrAHashSetOfEnums() {
        Set<Tag> tags = Set.copyOf(labels(30).keySet().stream().map(Tag::new).toList());

        assertWaits(Tagged.class, new Tagged(List.of(tags)));
        assertWaits(Season.class, new Season(new HashSet<>(List.of(Month.values()))));
    }

    @Test
    void aSerializerThatSortsPassesEveryKey() {
        Codec<Series> sorting = codec(Series.class, SORTING).forKeys();
        Codec<Series> plain = codec(Series.class, PLAIN).forKeys();

        for (int count = 0; count < 30; count++) {
            assertThat(sorting.encode(new Series("m", Map.copyOf(labels(count)))))
                    .isEqualTo(plain.encode(new Series("m", new TreeMap<>(labels(count)))));
        }
    }

    @Test
    void aLabelWithTheNameOfAFieldMisleadsNeitherWay() throws IOException {
        Codec<Series> sorting = codec(Series.class, SORTING).forKeys();
        for (int i = 0; i < 100; i++) {
            for (String other : List.of("app" + i, "zone" + i)) {
                Series key = new Series("cpu", Map.of("name", "y", other, "x"));

                assertThat(sorting.encode(key)).isEqualTo(SORTING.writeValueAsBytes(key));
                if (!Arrays.equals(PLAIN.writeValueAsBytes(key), SORTING.writeValueAsBytes(key))) {
                    assertWaits(Series.class, key);
                }
            }
        }
    }

    @Test
    void norDoesALongValueInARecordThatCopiesItsMap() throws IOException {
        for (int i = 0; i < 20; i++) {
            Copied key = new Copied("cpu", Map.of("name", "api", "pod" + i, "checkout-frontend-7d9f8c6b5-x2k40"));
            Nested nested = new Nested(new TreeMap<>(Map.of("north", List.of(key))));

            assertThat(codec(Copied.class, SORTING).forKeys().encode(key)).isEqualTo(SORTING.writeValueAsBytes(key));
            assertThat(codec(Nested.class, SORTING).forKeys().encode(nested))
                    .isEqualTo(SORTING.writeValueAsBytes(nested));
            assertWaits(Copied.class, key);
            assertWaits(Nested.class, nested);
        }
    }

    @Test
    void labelsThatTheSerializerLeavesOutProveNothing() throws IOException {
        Series empty = new Series("m", Map.of("a", "", "b", ""));
        Series mixed = new Series("m", Map.of("a", "", "b", "", "c", "x", "d", "x"));
        Codec<Series> plain = codec(Series.class, withoutEmpties(PLAIN)).forKeys();
        Codec<Series> sorting = codec(Series.class, withoutEmpties(SORTING)).forKeys();

        assertThat(plain.encode(empty)).isEqualTo(sorting.encode(empty));
        assertThatThrownBy(() -> plain.encode(mixed)).hasMessageContaining("writes the key's");
        assertThat(sorting.encode(mixed)).isEqualTo(withoutEmpties(SORTING).writeValueAsBytes(mixed));
    }

    @Test
    void aMapThatIsNeverWrittenMayHaveAnyOrder() throws IOException {
        Annotated key = new Annotated("m", Map.copyOf(labels(5)));

        assertThat(codec(Annotated.class, PLAIN).forKeys().encode(key)).isEqualTo(PLAIN.writeValueAsBytes(key));
    }

    @Test
    void aCopyThatAnAccessorMakesIsFound() throws IOException {
        Guarded key = new Guarded(labels(3));

        assertWaits(Guarded.class, key);
        assertWaits(GuardedBean.class, new GuardedBean());
        assertThat(codec(Guarded.class, SORTING).forKeys().encode(key)).isEqualTo(SORTING.writeValueAsBytes(key));
    }

    @Test
    void enumsAreFoundWhateverTheyAreWrittenAs() {
        assertWaits(Grant.class, new Grant(new HashSet<>(List.of(Right.values()))));
    }

    @Test
    void eachPlaceInAKeyIsTriedByItself() {
        Map<String, String> shuffled = Map.copyOf(labels(2));
        Codec<OneSorted> keys = codec(OneSorted.class, PLAIN).forKeys();

        assertThat(keys.encode(new OneSorted(shuffled, Map.of()))).isNotEmpty();
        assertThatThrownBy(() -> keys.encode(new OneSorted(shuffled, shuffled)))
                .isInstanceOf(UnknownSchemaException.class);
    }

    @Test
    void anObjectThatIsNoRecordIsLeftAsItWas() throws IOException {
        Bean key = new Bean();

        assertThat(codec(Bean.class, SORTING).forKeys().encode(key)).isEqualTo(SORTING.writeValueAsBytes(new Bean()));
        assertWaits(Bean.class, key);
        assertThat(key.labels).isEqualTo(new Bean().labels);
    }

    @Test
    void aKeyWaitsIfNoTrialCanBeMade() {
        assertThatThrownBy(() -> codec(Fixed.class, PLAIN).forKeys().encode(new Fixed(Set.of())))
                .hasMessageContaining("may write");
    }

    @Test
    void anOrderThatEveryJvmSharesKeepsItsBytes() throws IOException {
        for (Map<String, String> labels : List.of(labels(30), new HashMap<>(labels(30)), Map.of("a", "b"))) {
            Series key = new Series("m", labels);
            assertThat(codec(Series.class, PLAIN).forKeys().encode(key)).isEqualTo(PLAIN.writeValueAsBytes(key));
        }
        Season summer = new Season(EnumSet.of(Month.JUNE, Month.JULY, Month.AUGUST));
        for (Season key : List.of(summer, new Season(Collections.unmodifiableSet(summer.months())))) {
            assertThat(codec(Season.class, PLAIN).forKeys().encode(key)).isEqualTo(PLAIN.writeValueAsBytes(summer));
        }
    }

    @Test
    void valuesAndOutputsMayHaveAnyOrder() {
        Series shuffled = new Series("m", Map.copyOf(labels(30)));
        Codec<Series> codec = codec(Series.class, PLAIN);

        assertThat(new String(codec.encode(shuffled), UTF_8)).contains("label29");
        assertThat(codec.forKeys().encodeOutput(shuffled)).isEqualTo(codec.encode(shuffled));
        assertThat(codec.forKeys()).isSameAs(codec.forKeys().forKeys());
    }

    private static <T> void assertWaits(Class<T> type, T key) {
        assertThatThrownBy(() -> codec(type, PLAIN).forKeys().encode(key))
                .isInstanceOf(UnknownSchemaException.class)
                .hasMessageContaining("differs in each JVM");
    }

    private static ObjectMapper withoutEmpties(ObjectMapper mapper) {
        return mapper.copy()
                .setDefaultPropertyInclusion(
                        JsonInclude.Value.construct(JsonInclude.Include.NON_EMPTY, JsonInclude.Include.NON_EMPTY));
    }

    private static Map<String, String> labels(int count) {
        Map<String, String> labels = new LinkedHashMap<>();
        IntStream.range(0, count).forEach(i -> labels.put("label" + i, "v"));
        return labels;
    }

    private static <T> Codec<T> codec(Class<T> type, ObjectMapper mapper) {
        return SerdeCodec.of(
                Serdes.<T>serdeFrom(
                        (topic, value) -> {
                            try {
                                return mapper.writeValueAsBytes(value);
                            } catch (IOException e) {
                                throw new UncheckedIOException(e);
                            }
                        },
                        (topic, bytes) -> {
                            try {
                                return mapper.readValue(bytes, type);
                            } catch (IOException e) {
                                throw new UncheckedIOException(e);
                            }
                        }),
                "in");
    }
}
