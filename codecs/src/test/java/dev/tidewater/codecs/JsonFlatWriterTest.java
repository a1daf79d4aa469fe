package dev.tidewater.codecs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class JsonFlatWriterTest {
    private static final ObjectMapper JACKSON = JsonCodec.mapper().build();

    @JsonInclude(JsonInclude.Include.NON_NULL)
    @JsonPropertyOrder({"text", "total_wh"})
    private record Result(
            int count,
            @JsonProperty("total_wh") long totalWh,
            short small,
            boolean flag,
            Long boxed,
            String text,
            @JsonIgnore String hidden,
            String last) {
        public long getTwice() {
            return 2 * totalWh;
        }
    }

    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    record Sparse(long count, long other) {}

    record Blank(@JsonInclude(JsonInclude.Include.NON_EMPTY) String text, long other) {}

    record Quoted(long count) {
        Quoted(@JsonFormat(shape = JsonFormat.Shape.STRING) long count) {
            this.count = count;
        }
    }

    record Named(@JsonProperty("a\"é") long count) {}

    record Fraction(double share, char letter) {}

    record Failing(long count) {
        @Override
        public long count() {
            throw new IllegalStateException("no count");
        }
    }

    @Test
    void everyValueHasTheBytesThatJacksonWrites() throws IOException {
        JsonCodec<Result> codec = JsonCodec.of(Result.class);
        JsonFlatWriter writer = JsonFlatWriter.of(Result.class, JACKSON);
        Random random = new Random(1);
        int written = 0;
        for (int i = 0; i < 20_000; i++) {
            Result result = new Result(
                    (int) someNumber(random),
                    someNumber(random),
                    (short) someNumber(random),
                    random.nextBoolean(),
                    random.nextInt(10) == 0 ? null : someNumber(random),
                    someText(random),
                    "hidden",
                    someText(random));
            assertThat(codec.encodeOutput(result)).isEqualTo(JACKSON.writeValueAsBytes(result));
            written += writer.write(result) == null ? 0 : 1;
        }
        assertThat(written).isBetween(5_000, 19_000);
    }

    @Test
    void typesThatJacksonTreatsOtherwiseAreLeftToIt() throws IOException {
        for (Object value :
                List.of(new Sparse(0, 1), new Blank("", 1), new Quoted(1), new Named(1), new Fraction(0.5, 'x'))) {
            assertThat(outputOf(value.getClass(), value)).isEqualTo(JACKSON.writeValueAsBytes(value));
        }
    }

    @Test
    void anAccessorThatThrowsIsAFaultOfTheJob() {
        assertThatThrownBy(() -> outputOf(Failing.class, new Failing(1)))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("no count");
    }

    private static <T> byte[] outputOf(Class<T> type, Object value) {
        return JsonCodec.of(type).encodeOutput(type.cast(value));
    }

    private static long someNumber(Random random) {
        List<Long> edges = List.of(0L, -1L, Long.MIN_VALUE, Long.MAX_VALUE, (long) Integer.MIN_VALUE);
        return random.nextInt(4) == 0
                ? edges.get(random.nextInt(edges.size()))
                : random.nextLong() >> random.nextInt(64);
    }

    private static String someText(Random random) {
        StringBuilder text = new StringBuilder("x".repeat(random.nextInt(random.nextInt(20) == 0 ? 1_200 : 24)));
        return text.append((char) random.nextInt(random.nextInt(10) == 0 ? 0x900 : 0x81))
                .toString();
    }
}
