package dev.tidewater.codecs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Job;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Output;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class StoredJsonTest {
    private static final ObjectMapper IN_UTC =
            JsonSamples.MAPPER.copy().enable(DeserializationFeature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE);

    /** That build turned an input's time to UTC, so a key that is copied from one would be another key. */
    @Test
    void onlyAKeyWithAnOffsetHasAnotherFormatUnlessTimesAreReadInUtc() {
        assertThat(JsonCodec.of(JsonSamples.Times.class).keyFormat()).isEqualTo("json/offsets");
        assertThat(JsonCodec.of(JsonSamples.Times.class).format()).isEqualTo("json");
        assertThat(JsonCodec.of(Instant.class).keyFormat()).isEqualTo("json");
        assertThat(JsonCodec.of(LinkedHashMap.class).keyFormat()).isEqualTo("json");
    }

    static IntStream samples() {
        return IntStream.range(0, JsonSamples.all().size());
    }

    @ParameterizedTest
    @MethodSource("samples")
    void aKeyHasTheBytesThatF82a90beGaveIt(int sample) throws IOException {
        Object value = JsonSamples.all().get(sample);
        Codec<Object> codec = codecOf(sample);
        String json = stored(sample).get(2);
        Codec<?> ofStage = Job.reading("in", codec, codec)
                .process((key, event, context) -> {})
                .stages()
                .get(0)
                .keyCodec();

        assertThat(new MapSpec<>("map", codec, codec).keyCodec().encode(value))
                .asString(UTF_8)
                .isEqualTo(json);
        assertThat(Output.internal("next", codec, codec).keyCodec().encode(value))
                .asString(UTF_8)
                .isEqualTo(json);
        assertThat(Output.upserts("out", codec, codec).keyCodec().encodeOutput(value))
                .asString(UTF_8)
                .isEqualTo(json);
        assertThat(ofStage).isSameAs(codec.forKeys());
    }

    @ParameterizedTest
    @MethodSource("samples")
    void anUpgradeFindsNothingChanged(int sample) throws IOException {
        Codec<Object> codec = codecOf(sample);
        List<String> stored = stored(sample);
        Object read = CodecChecks.decode(codec, stored.get(2).getBytes(UTF_8));

        assertThat(List.of(
                        JsonCodec.of(JsonSamples.all().get(sample).getClass(), IN_UTC)
                                .keyFormat(),
                        codec.describeFields(),
                        new String(codec.forKeys().encode(read), UTF_8)))
                .isEqualTo(stored);
    }

    @SuppressWarnings("unchecked")
    private static Codec<Object> codecOf(int sample) {
        return JsonCodec.of((Class<Object>) JsonSamples.all().get(sample).getClass(), JsonSamples.MAPPER);
    }

    private static List<String> stored(int sample) throws IOException {
        try (InputStream in = StoredJsonTest.class.getResourceAsStream("/json-of-f82a90be.tsv")) {
            return List.of(new String(in.readAllBytes(), UTF_8)
                    .lines()
                    .toList()
                    .get(sample)
                    .split("\t", -1));
        }
    }
}
