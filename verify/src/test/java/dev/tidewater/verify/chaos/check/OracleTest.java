package dev.tidewater.verify.chaos.check;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class OracleTest {
    private static final Path VECTORS = Path.of("../examples/src/test/resources/metering-vectors.jsonl");

    @Test
    void agreesWithEveryVectorOfTheSpecification() throws IOException {
        List<String> lines = Files.readAllLines(VECTORS);
        assertThat(lines).hasSizeGreaterThan(100);
        int partitions = Usage.JSON.readTree(lines.getFirst()).get("partitions").intValue();
        Map<String, Meter> meters = new HashMap<>();
        for (int offset = 1; offset < lines.size(); offset++) {
            String line = lines.get(offset);
            JsonNode vector = Usage.JSON.readTree(line);
            String key = vector.has("key_hex")
                    ? new String(HexFormat.of().parseHex(vector.get("key_hex").textValue()), ISO_8859_1)
                    : bytesOf(vector.get("key"));
            Optional<Event> event = InputRules.eventOf(
                    key, bytesOf(vector.get("value")), vector.get("partition").intValue(), partitions);
            assertThat(event.isEmpty()).as(line).isEqualTo(vector.path("reject").booleanValue());
            if (event.isPresent()) {
                Meter meter = meters.computeIfAbsent(key, _ -> new Meter());
                int earlierNotices = meter.notices().size();
                meter.apply(offset, event.get());
                assertThat(meter.after(meter.events()))
                        .as(line)
                        .isEqualTo(Usage.parse(vector.get("usage").toString()));
                assertThat(meter.notices().stream().skip(earlierNotices).toList())
                        .as(line)
                        .isEqualTo(vector.get("notices")
                                .valueStream()
                                .map(Canonical::textOf)
                                .toList());
            }
        }
    }

    private static String bytesOf(JsonNode text) {
        return text.isNull() ? null : new String(text.textValue().getBytes(UTF_8), ISO_8859_1);
    }
}
