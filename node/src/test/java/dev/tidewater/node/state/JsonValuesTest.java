package dev.tidewater.node.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class JsonValuesTest {
    private record Reading(long wh, Optional<String> note, int[] volts, List<Duration> gaps) {}

    @SuppressWarnings("UnusedVariable") // Its fields are read by reflection.
    private static final class Plain {
        private static final int CONSTANT = 1;
        private final double level = Double.NaN;
        private final Map<Long, byte[]> slots = Map.of(7L, new byte[] {1});
    }

    private static final class Part {
        final List<Part> parts = new ArrayList<>();
    }

    @Test
    void recordsAndPlainObjectsAreTheirFields() throws IOException {
        assertThat(json(
                        giving(new Reading(5, Optional.empty(), new int[] {230}, List.of(Duration.ofSeconds(1)))),
                        "\0"))
                .isEqualTo("{\"wh\":5,\"note\":null,\"volts\":[230],\"gaps\":[\"PT1S\"]}");
        assertThat(json(giving(new Plain()), "\0"))
                .isEqualTo("{\"level\":\"NaN\",\"slots\":{\"7\":{\"base64\":\"AQ==\"}}}");
    }

    @Test
    void whatIsStoredAsJsonIsShownAsStoredOnOneLineButTextStaysText() throws IOException {
        assertThat(json(giving(new Plain()), "{\n\"a\": 1.10}")).isEqualTo("{\"a\":1.10}");
        assertThat(json(Codecs.STRING, "[1]")).isEqualTo("\"[1]\"");
        assertThat(json(Codecs.BYTES, "{}}")).isEqualTo("{\"base64\":\"e319\"}");
    }

    @Test
    void bytesThatTheirCodecRefusesAreShownWithTheReason() throws IOException {
        assertThat(json(Codecs.LONG, "a")).contains("\"base64\":\"YQ==\"", "a long takes 8 bytes");
    }

    @Test
    void aPartThatRefersToItsParentDoesNotRepeatIt() throws IOException {
        Part order = new Part();
        for (int i = 0; i < 2; i++) {
            Part line = new Part();
            line.parts.add(order);
            order.parts.add(line);
        }

        assertThat(json(giving(order), "\0")).isEqualTo("{\"parts\":[{\"parts\":[\"...\"]},{\"parts\":[\"...\"]}]}");
    }

    @Test
    void aValueWhoseSharedPartsWouldBeShownWithoutEndIsItsBytes() throws IOException {
        Part whole = new Part();
        for (int level = 0; level < 8; level++) {
            Part above = new Part();
            above.parts.addAll(Collections.nCopies(6, whole));
            whole = above;
        }

        assertThat(json(giving(whole), "a")).hasSizeLessThan(200).contains("\"base64\":\"YQ==\"", "bytes as JSON");
    }

    @Test
    void aValueWhoseOwnCodeThrowsAnErrorIsItsBytes() throws IOException {
        Object value = new Object() {
            @Override
            public String toString() {
                throw new StackOverflowError();
            }
        };

        assertThat(json(giving(List.of(1, value)), "a"))
                .isEqualTo("{\"base64\":\"YQ==\",\"error\":\"java.lang.StackOverflowError\"}");
    }

    @Test
    void aMapOfManySimilarNamesIsShownAndCanBeImported() throws IOException {
        String stored = IntStream.range(0, 20_000)
                .mapToObj(number -> Integer.toBinaryString(1 << 16 | number)
                        .replace("0", "Ab")
                        .replace("1", "BA"))
                .map("\"%s\":1"::formatted)
                .collect(Collectors.joining(",", "{", "}"));
        byte[] bytes = stored.getBytes(UTF_8);

        assertThat(JsonTree.toBytes(JsonTree.parse(bytes, 0, bytes.length))).isEqualTo(bytes);
        assertThat(json(giving(new Plain()), stored)).isEqualTo(stored);
    }

    /** A read's answer and an export's line each hold the value inside something. */
    @Test
    void aValueThatIsAsDeepAsJsonCodecAllowsIsShownAndCanBeImported() throws IOException {
        byte[] stored = ("[".repeat(1000) + "]".repeat(1000)).getBytes(UTF_8);
        ByteArrayOutputStream line = new ByteArrayOutputStream();

        try (JsonGenerator out = JsonValues.FACTORY.createGenerator(line)) {
            out.writeStartArray();
            JsonValues.write(out, giving(new Plain()), stored, 0, stored.length);
            out.writeEndArray();
        }

        assertThat(JsonTree.parse(line.toByteArray(), 0, line.size())).isInstanceOf(List.class);
    }

    @Test
    void numericKeysAreTypedInDecimal() {
        assertThat(KeyText.toBytes(Codecs.LONG, "-3".getBytes(UTF_8))).isEqualTo(Codecs.LONG.encode(-3L));
        assertThatThrownBy(() -> KeyText.toBytes(Codecs.INT, "x".getBytes(UTF_8)))
                .isInstanceOf(IllegalArgumentException.class);
    }

    private static String json(Codec<?> codec, String stored) throws IOException {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        try (JsonGenerator out = JsonValues.FACTORY.createGenerator(text)) {
            JsonValues.write(out, codec, stored.getBytes(UTF_8), 0, stored.length());
        }
        return text.toString(UTF_8);
    }

    private static Codec<Object> giving(Object value) {
        return new Codec<>() {
            @Override
            public byte[] encode(Object any) {
                throw new UnsupportedOperationException();
            }

            @Override
            public Object decode(byte[] bytes, int offset, int length) {
                return value;
            }
        };
    }
}
