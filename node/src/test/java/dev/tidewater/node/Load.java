package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Readings that flow while a test does something to the cluster, and an account of what must come of them. A result's
 * digest shows any event lost, doubled or swapped, and a bill's seal shows any history lost.
 */
final class Load {
    static final int METERS = 100;

    private static final long SLOT_MILLIS = 900_000;
    private static final int READINGS_PER_SLOT = 8;

    private final Map<String, Meter> meters = new HashMap<>();
    private final StockKafka kafka;

    /** What a test does meanwhile. */
    interface Step {
        void run() throws Exception;
    }

    Load(StockKafka kafka) {
        this.kafka = kafka;
        IntStream.range(0, METERS).forEach(number -> meters.put("meter-" + number, new Meter(3 + number % 7)));
    }

    /** Sends 1,000 readings a second from before the step until after it, bills every meter, and checks all output. */
    void during(Step step) throws Exception {
        try (KafkaProducer<byte[], byte[]> producer = kafka.producer()) {
            sendToAll(producer, Meter::reading);
            try (ScheduledExecutorService clock = Executors.newSingleThreadScheduledExecutor()) {
                clock.scheduleWithFixedDelay(() -> sendToAll(producer, Meter::reading), 0, 100, TimeUnit.MILLISECONDS);
                step.run();
            }
            sendToAll(producer, Meter::reading);
            for (Future<?> acknowledgement : sendToAll(producer, Meter::bill)) {
                acknowledgement.get();
            }
        }
        await().atMost(Run.PATIENCE).until(() -> {
            var usage = kafka.readByKey("usage", meters.keySet());
            var notices = kafka.readByKey("notices", meters.keySet());
            return meters.keySet().stream()
                    .filter(key -> !meters.get(key)
                            .verify(key, usage.getOrDefault(key, List.of()), notices.getOrDefault(key, List.of())))
                    .findAny()
                    .isEmpty();
        });
    }

    private List<Future<?>> sendToAll(KafkaProducer<byte[], byte[]> producer, Function<Meter, String> event) {
        List<Future<?>> acknowledgements = new ArrayList<>();
        meters.forEach((key, meter) -> acknowledgements.add(producer.send(new ProducerRecord<>(
                "readings", key.getBytes(UTF_8), event.apply(meter).getBytes(UTF_8)))));
        return acknowledgements;
    }

    /** The metering job's rules, for readings that are steady, on time and span under 35 days. */
    private static final class Meter {
        private final int wh;
        private final List<String> digests = new ArrayList<>();
        private final List<Map<String, Object>> bills = new ArrayList<>();
        private final Map<Long, Long> seals = new HashMap<>();
        private int readings;
        private long digest;

        Meter(int wh) {
            this.wh = wh;
        }

        String reading() {
            long slot = readings++ / READINGS_PER_SLOT;
            digest = mix(mix(digest, slot * SLOT_MILLIS), wh);
            digests.add(hex(digest));
            seals.put(slot, mix(seals.getOrDefault(slot, 0L), digest));
            return "{\"ts\":%d,\"wh\":%d,\"volts\":230}".formatted(slot * SLOT_MILLIS, wh);
        }

        String bill() {
            digest = mix(digest, 0);
            digests.add(hex(digest));
            String seal = hex(seals.values().stream().reduce(0L, (a, b) -> a ^ b));
            bills.add(Map.of(
                    "kind", "bill", "event", digests.size(), "slots", seals.size(), "wh", readings * wh, "seal", seal));
            return "{\"ts\":0,\"bill\":true}";
        }

        /** Fails at once on a wrong answer, and returns whether all the answers are there. */
        boolean verify(String key, List<Map<String, Object>> usage, List<Map<String, Object>> notices) {
            int covered = 0;
            for (Map<String, Object> result : usage) {
                int events = (int) result.get("events");
                assertThat(events).as("events of %s", key).isBetween(covered + 1, digests.size());
                assertThat(result.get("digest")).as("%s: %s", key, result).isEqualTo(digests.get(events - 1));
                covered = events;
            }
            assertThat(notices).as(key).isEqualTo(bills.subList(0, Math.min(notices.size(), bills.size())));
            return covered == digests.size() && notices.size() == bills.size();
        }

        private static long mix(long hash, long value) {
            long z = (hash ^ value) + 0x9E3779B97F4A7C15L;
            z = (z ^ z >>> 30) * 0xBF58476D1CE4E5B9L;
            z = (z ^ z >>> 27) * 0x94D049BB133111EBL;
            return z ^ z >>> 31;
        }

        private static String hex(long value) {
            return "%016x".formatted(value);
        }
    }
}
