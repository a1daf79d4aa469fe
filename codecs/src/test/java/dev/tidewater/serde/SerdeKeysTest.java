package dev.tidewater.serde;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import dev.tidewater.api.Codec;
import dev.tidewater.api.UnknownSchemaException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Month;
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

/** The collections here have so many elements that no JVM shuffles them into their sorted order. */
class SerdeKeysTest {
    record Series(String name, Map<String, String> labels) {}

    record Season(Set<Month> months) {}

    record Tag(String name) {}

    record Tagged(List<Set<Tag>> tags) {}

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
    void anOrderThatEveryJvmSharesKeepsItsBytes() throws IOException {
        for (Map<String, String> labels : List.of(labels(30), new HashMap<>(labels(30)), Map.of("a", "b"))) {
            Series key = new Series("m", labels);
            assertThat(codec(Series.class, PLAIN).forKeys().encode(key)).isEqualTo(PLAIN.writeValueAsBytes(key));
        }
        Season summer = new Season(EnumSet.of(Month.JUNE, Month.JULY, Month.AUGUST));
        assertThat(codec(Season.class, PLAIN).forKeys().encode(summer)).isEqualTo(PLAIN.writeValueAsBytes(summer));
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
