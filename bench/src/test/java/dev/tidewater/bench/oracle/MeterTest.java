package dev.tidewater.bench.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MeterTest {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Path VECTORS = Path.of("../examples/src/test/resources/metering-vectors.jsonl");

    @Test
    void agreesWithEveryMeteringVector() throws IOException {
        Map<String, Meter> meters = new HashMap<>();
        int checked = 0;
        for (String line : Files.readAllLines(VECTORS)) {
            JsonNode vector = JSON.readTree(line);
            if (vector.has("usage")) {
                Meter meter =
                        meters.computeIfAbsent(vector.get("key").asText(), _ -> new Meter(new History(0, 0, 0), 0));
                List<Notice> notices =
                        meter.apply(event(JSON.readTree(vector.get("value").asText())));
                assertThat(meter.usage()).as(line).isEqualTo(usage(vector.get("usage")));
                assertThat(notices)
                        .as(line)
                        .isEqualTo(vector.get("notices")
                                .valueStream()
                                .map(MeterTest::notice)
                                .toList());
                checked++;
            }
        }
        assertThat(checked).isGreaterThan(100);
    }

    @ParameterizedTest
    @CsvSource({"24, false", "100, false", "3360, false", "3360, true"})
    void aDerivedHistoryBehavesLikeTheSameProfilesStored(int slots, boolean isSparse) {
        History history = new History(7, 2_000_000 - slots, slots, isSparse);
        Meter derived = new Meter(history, 42);
        Meter stored = new Meter(history, 42);
        for (int day = 0; day < history.days(); day++) {
            derived.apply(new Event.HistoryDay(day));
            stored.apply(history.profile(42, day));
        }
        Random random = new Random(slots);
        long slot = 2_000_000;
        for (int i = 0; i < 4000; i++) {
            slot += random.nextInt(3);
            long ts = (slot - (random.nextBoolean() ? random.nextInt(3500) : 0)) * History.SLOT_MILLIS;
            Event event = i % 10 == 0 ? new Event.Bill(ts) : new Event.Reading(ts, random.nextInt(2000), 230);
            assertThat(derived.apply(event)).isEqualTo(stored.apply(event));
            assertThat(derived.usage()).isEqualTo(stored.usage());
        }
        assertThat(derived.usage().spike()).isPositive();
    }

    @Test
    void aProfileOverADerivedHistoryBehavesLikeOneOverTheSameHistoryStored() {
        History history = new History(7, 2_000_000 - History.KEPT_SLOTS, History.KEPT_SLOTS);
        Meter derived = new Meter(history, 42);
        Meter stored = new Meter(history, 42);
        for (int day = 0; day < history.days(); day++) {
            derived.apply(new Event.HistoryDay(day));
            stored.apply(history.profile(42, day));
        }
        Random random = new Random(1);
        for (int slotsAgo : new int[] {3400, 3350, 1000, 1050, 40, 3300, -500}) {
            long ts = (2_000_000 - slotsAgo) * History.SLOT_MILLIS;
            Event profile = new Event.Profile(ts, random.ints(96, 0, 10).toArray());
            derived.apply(profile);
            stored.apply(profile);
            assertThat(derived.apply(new Event.Bill(ts))).isEqualTo(stored.apply(new Event.Bill(ts)));
            assertThat(derived.usage()).isEqualTo(stored.usage());
        }
    }

    private static Event event(JsonNode value) {
        long ts = value.get("ts").asLong();
        if (value.has("profile")) {
            return new Event.Profile(
                    ts,
                    value.get("profile").valueStream().mapToInt(JsonNode::asInt).toArray());
        }
        return value.has("bill")
                ? new Event.Bill(ts)
                : new Event.Reading(
                        ts, value.get("wh").asInt(), value.get("volts").asInt());
    }

    private static Usage usage(JsonNode json) {
        return new Usage(
                json.get("events").asLong(),
                json.get("total_wh").asLong(),
                json.get("day_wh").asLong(),
                json.get("month_wh").asLong(),
                json.get("late").asLong(),
                json.get("voltage").asLong(),
                json.get("spike").asLong(),
                HexFormat.fromHexDigitsToLong(json.get("digest").asText()));
    }

    private static Notice notice(JsonNode json) {
        return new Notice(
                json.get("kind").asText(),
                json.get("event").asLong(),
                json.path("slots").asLong(),
                json.path("wh").asLong(),
                HexFormat.fromHexDigitsToLong(json.path("seal").asText("0")));
    }
}
