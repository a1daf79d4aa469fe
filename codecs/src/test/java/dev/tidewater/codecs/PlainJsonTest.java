package dev.tidewater.codecs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The short cut against Jackson, which a codec with a mapper of its own always uses. */
class PlainJsonTest {
    private static final ObjectMapper MAPPER = JsonCodec.mapper().build();
    private static final List<Long> NUMBERS =
            List.of(0L, -1L, 9L, 10L, -100L, 1L << 31, 999_999_999_999_999_999L, Long.MAX_VALUE, Long.MIN_VALUE);
    private static final List<String> TEXTS =
            Arrays.asList("", "a b/c", "~", "NaN", "x", "y", "z", "é", "\"", "\\", "\n", "\177", null);
    private static final String STRAY = "{}[]\",:-+.0123456789eE \\ntrufalsé";

    record Part(int count, Boolean flag) {
        Part {
            if (count == 10) {
                throw new IllegalArgumentException("ten");
            }
        }
    }

    record Whole(long id, @JsonProperty("full_name") String name, List<Part> parts, List<Long> numbers) {}

    record Drifting(long count) {
        Drifting {
            count++;
        }
    }

    record Masked(String secret) {
        @Override
        public String secret() {
            return secret.substring(1);
        }
    }

    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    record Sparse(long count) {}

    record Quoted(
            @JsonFormat(shape = JsonFormat.Shape.STRING) long count) {}

    record Derived(long count) {
        public long getTwice() {
            return 2 * count;
        }
    }

    record Tree(List<Tree> children) {}

    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
    interface Tagged {}

    record Kind(long count) implements Tagged {}

    /** A type's codec with the short cut and without. */
    private record Both<T>(JsonCodec<T> quick, JsonCodec<T> jackson) {
        Both(Class<T> type) {
            this(JsonCodec.of(type), JsonCodec.of(type, MAPPER));
        }

        String agreeOn(Function<JsonCodec<T>, Object> use) {
            String expected = outcomeOf(use, jackson);
            assertThat(outcomeOf(use, quick)).isEqualTo(expected);
            return expected;
        }

        private String outcomeOf(Function<JsonCodec<T>, Object> use, JsonCodec<T> codec) {
            try {
                Object result = use.apply(codec);
                return result instanceof byte[] bytes ? new String(bytes, UTF_8) : result.toString();
            } catch (RuntimeException e) {
                return e.toString();
            }
        }
    }

    @Test
    void writesReadsAndRefusesJustWhatJacksonDoes() {
        Both<Whole> codecs = new Both<>(Whole.class);
        PlainJson shortCut = PlainJsonTypes.find(Whole.class, MAPPER).orElseThrow();
        Random random = new Random(1);
        int written = 0;
        int read = 0;
        for (int round = 0; round < 20_000; round++) {
            Whole value = draw(random);
            codecs.agreeOn(codec -> codec.encodeOutput(value));
            String json = codecs.agreeOn(codec -> codec.encode(value));
            byte[] bytes = ("1" + mistype(json, random) + "}").getBytes(UTF_8);
            codecs.agreeOn(codec -> codec.decode(bytes, 1, bytes.length - 2));
            codecs.agreeOn(codec -> codec.decodeInput(bytes, 1, bytes.length - 2));
            written += shortCut.encode(value) == null ? 0 : 1;
            read += shortCut.decode(bytes, 1, bytes.length - 2) == null ? 0 : 1;
        }
        assertThat(written).isGreaterThan(5000);
        assertThat(read).isGreaterThan(500);
    }

    @Test
    void aValueThatItsOwnCodeChangesIsStillRefusedAsState() {
        assertThat(new Both<>(Drifting.class).agreeOn(codec -> codec.encode(new Drifting(1))))
                .contains("would be another number");
        assertThat(new Both<>(Masked.class).agreeOn(codec -> codec.encode(new Masked("abc"))))
                .contains("would be another value");
    }

    @ParameterizedTest
    @ValueSource(classes = {Sparse.class, Quoted.class, Derived.class, Tree.class, Kind.class})
    void aRecordThatIsNotJustItsComponentsIsLeftToJackson(Class<?> type) {
        assertThat(PlainJsonTypes.find(type, MAPPER)).isEmpty();
    }

    private static Whole draw(Random random) {
        List<Part> parts = Stream.generate(
                        () -> new Part((random.nextInt() >> (8 * random.nextInt(4))) | 1, random.nextBoolean()))
                .limit(random.nextInt(3))
                .toList();
        List<Long> numbers = Stream.generate(() -> oneOf(NUMBERS, random))
                .limit(random.nextInt(3))
                .toList();
        return new Whole(oneOf(NUMBERS, random), oneOf(TEXTS, random), parts, numbers);
    }

    private static <T> T oneOf(List<T> choices, Random random) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** Adds, drops or replaces one character, or none. */
    private static String mistype(String json, Random random) {
        int at = random.nextInt(json.length() + 1);
        int stray = random.nextInt(STRAY.length());
        return json.substring(0, at)
                + STRAY.substring(stray, stray + random.nextInt(2))
                + json.substring(Math.min(json.length(), at + random.nextInt(2)));
    }
}
