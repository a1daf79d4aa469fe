package dev.tidewater.examples.metering;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.JobProvider;
import dev.tidewater.api.Output;
import dev.tidewater.examples.metering.Event.Bill;
import dev.tidewater.examples.metering.Event.Profile;
import dev.tidewater.examples.metering.Event.Reading;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.ServiceLoader;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MeteringTest {
    private static final long SLOT_MILLIS = 900_000;
    private static final long NOW = 1_798_761_600_000L;
    private static final int[] WINDOW_EDGES = {1, 96, 672, 3360 - 672, 3360};

    /** The engine rejects these before the job sees them. */
    private static final Set<String> ENGINE_CASES = Set.of("no key", "no value", "wrong partition");

    private final MemoryContext meter = new MemoryContext(Codecs.STRING.encode("m"));

    @Test
    void isFoundAsAServiceAndMayDropOnlyUsageResults() {
        assertThat(ServiceLoader.load(JobProvider.class))
                .extracting(JobProvider::name)
                .contains("metering");
        Job job = new Metering().jobWith(Map.of());
        assertThat(job.outputTopics()).containsExactly("usage", "notices", "rejects");
        assertThat(job.outputs()).extracting(Output::upserts).containsExactly(true, false);
    }

    @Test
    void givesTheAnswersOfThePublishedVectors() throws Exception {
        Map<String, MemoryContext> meters = new HashMap<>();
        List<JsonNode> vectors = vectors();
        assertThat(vectors).hasSize(157);
        for (JsonNode vector : vectors) {
            byte[] key = vector.has("key_hex")
                    ? HexFormat.of().parseHex(vector.get("key_hex").asText())
                    : Codecs.STRING.encode(vector.get("key").asText());
            MemoryContext context = meters.computeIfAbsent(Arrays.toString(key), unused -> new MemoryContext(key));
            String value = vector.get("value").asText();
            if (vector.has("reject")) {
                assertThatThrownBy(() -> context.send(value), "%s", vector).isInstanceOf(BadRecordException.class);
            } else {
                context.send(value);
                assertThat(context.emitted("usage")).as("%s", vector).containsExactly(vector.get("usage"));
                assertThat(context.emitted("notices"))
                        .as("%s", vector)
                        .containsExactlyElementsOf(vector.get("notices"));
            }
        }
    }

    @Test
    void agreesWithTheLiteralSpecificationOnRandomHistories() throws Exception {
        long spikes = 0;
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            MemoryContext actual = new MemoryContext(new byte[] {'m'});
            LiteralMeter expected = new LiteralMeter();
            for (int i = 0; i < 300; i++) {
                Event event = randomEvent(random, expected.newest);
                expected.apply(event);
                send(actual, event);
                String where = "seed " + seed + ", event " + i;
                assertThat(actual.emitted("usage")).as(where).containsExactly(expected.usage());
                assertThat(actual.emitted("notices")).as(where).isEqualTo(expected.notices);
                assertThat(actual.map.size()).as(where).isEqualTo(expected.slots.size());
            }
            spikes += expected.spike;
        }
        assertThat(spikes).isGreaterThan(100);
    }

    @Test
    void theViewIsTheLatestUsageOrNothing() throws Exception {
        assertThat(meter.view()).isNull();
        send(meter, new Reading(NOW, 5, 230));
        assertThat(meter.emitted("usage")).containsExactly(meter.view());
    }

    @Test
    void takesOverAMeterThatTheFirstVersionWrote() throws Exception {
        LiteralMeter expected = new LiteralMeter();
        expected.apply(new Reading(NOW, 5, 230));
        meter.values.put(
                "meter",
                HexFormat.of().parseHex("01000000c81c6c04265ae13380a8aff4ac34050505a0fe7900053a9c5c7e86418d900100"));
        meter.values.put("outlook", new byte[] {1, 2, 3});

        for (Event event : List.of(new Bill(NOW), new Reading(NOW + 1, 7, 230), new Bill(NOW + 2))) {
            expected.apply(event);
            send(meter, event);
            assertThat(meter.emitted("usage")).containsExactly(expected.usage());
            assertThat(meter.emitted("notices")).isEqualTo(expected.notices);
        }
        assertThat(meter.values).containsOnlyKeys("meter");
    }

    private static Event randomEvent(Random random, long newest) {
        long ts =
                Math.max(0, Math.min(Event.MAX_TS, randomSlot(random, newest) * SLOT_MILLIS + random.nextInt(900_000)));
        int kind = random.nextInt(10);
        if (kind == 0) {
            return new Bill(ts);
        }
        if (kind < 3) {
            return new Profile(ts, random.ints(random.nextInt(1, 97), 0, 4).toArray());
        }
        int wh = random.nextInt(50) == 0 ? Event.MAX_WH : random.nextInt(10);
        return new Reading(ts, wh, random.nextInt(205, 256));
    }

    /** Mostly the open slot, or near an edge of a window; now and then anywhere at all. */
    private static long randomSlot(Random random, long newest) {
        int nearEdge = WINDOW_EDGES[random.nextInt(WINDOW_EDGES.length)] + random.nextInt(-1, 2);
        int choice = random.nextInt(1000);
        if (choice < 3) {
            return List.of(Slot.of(NOW), Slot.of(Event.MAX_TS), newest + 1_000_000)
                    .get(choice);
        } else if (choice < 30) {
            return -1;
        } else if (choice < 100) {
            return newest + nearEdge;
        } else if (choice < 200) {
            return newest + random.nextInt(4);
        } else if (choice < 500) {
            return newest - nearEdge;
        } else if (choice < 700) {
            return newest - random.nextInt(4000);
        }
        return newest;
    }

    private static void send(MemoryContext context, Event event) throws Exception {
        context.send(new String(new EventCodec().encode(event), StandardCharsets.UTF_8));
    }

    private static List<JsonNode> vectors() throws IOException {
        try (InputStream in = MeteringTest.class.getResourceAsStream("/metering-vectors.jsonl")) {
            return MemoryContext.JSON.readerFor(JsonNode.class).<JsonNode>readValues(in).readAll().stream()
                    .filter(line -> line.has("case")
                            && !ENGINE_CASES.contains(line.get("case").asText()))
                    .toList();
        }
    }
}
