package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.jr.ob.JSON;
import dev.tidewater.node.remote.RemoteJob;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;

/** The metering job's test vectors: sends them, and holds a running job to what they expect. */
final class Vectors {
    static final int PARTITIONS = 4;

    private final StockKafka kafka;
    private final Deque<Map<String, Object>> unsent = new ArrayDeque<>();
    private final Map<String, List<Object>> usage = new HashMap<>();
    private final Map<String, List<Object>> notices = new HashMap<>();
    private final List<String> rejects = new ArrayList<>();

    Vectors(StockKafka kafka) throws IOException {
        this.kafka = kafka;
        for (String line : Files.readAllLines(Run.HOME.resolve("examples/src/test/resources/metering-vectors.jsonl"))) {
            unsent.add(JSON.std.mapFrom(line));
        }
        assertThat(unsent.remove()).containsEntry("partitions", PARTITIONS);
    }

    int left() {
        return unsent.size();
    }

    void send(int count) throws Exception {
        try (var producer = kafka.producer()) {
            for (int i = 0; i < count; i++) {
                Map<String, Object> vector = unsent.remove();
                int partition = (int) vector.get("partition");
                byte[] key = vector.get("key_hex") instanceof String hex
                        ? HexFormat.of().parseHex(hex)
                        : bytes(vector.get("key"));
                byte[] value = bytes(vector.get("value"));
                long offset = producer.send(new ProducerRecord<>("readings", partition, key, value))
                        .get()
                        .offset();
                if (vector.containsKey("reject")) {
                    rejects.add(describe(partition, offset, key, value));
                } else {
                    expect((String) vector.get("key"), vector.get("usage"), (List<?>) vector.get("notices"));
                }
            }
        }
    }

    void verifyTopics() {
        await().atMost(Run.PATIENCE).untilAsserted(() -> {
            var results = kafka.readByKey("usage", usage.keySet());
            assertThat(results.keySet()).isEqualTo(usage.keySet());
            results.forEach((key, seen) -> {
                assertThat(usage.get(key)).as(key).containsSubsequence(seen);
                assertThat(seen.getLast()).as(key).isEqualTo(usage.get(key).getLast());
            });
            assertThat(kafka.readByKey("notices", usage.keySet())).isEqualTo(notices);
            assertThat(kafka.read("rejects")).map(Vectors::describe).containsExactlyInAnyOrderElementsOf(rejects);
        });
    }

    void verifyReads(String url) throws IOException {
        RemoteJob node = new RemoteJob(List.of(url));
        for (var expected : usage.entrySet()) {
            byte[] view = node.read(bytes(expected.getKey()), false).orElseThrow();
            assertThat(JSON.std.anyFrom(view))
                    .as("%s from %s", expected.getKey(), url)
                    .isEqualTo(expected.getValue().getLast());
        }
        assertThat(node.read(bytes("no such meter"), false)).isEmpty();
    }

    Object usageOf(String key) {
        return usage.get(key).getLast();
    }

    private void expect(String key, Object result, List<?> caused) {
        usage.computeIfAbsent(key, _ -> new ArrayList<>()).add(result);
        caused.forEach(
                notice -> notices.computeIfAbsent(key, _ -> new ArrayList<>()).add(notice));
    }

    private static String describe(ConsumerRecord<byte[], byte[]> reject) {
        assertThat(header(reject, "reason")).isNotBlank();
        return describe(header(reject, "partition"), header(reject, "offset"), reject.key(), reject.value());
    }

    private static String describe(Object partition, Object offset, byte[] key, byte[] value) {
        return partition + "@" + offset + " " + Arrays.toString(key) + " " + Arrays.toString(value);
    }

    private static String header(ConsumerRecord<?, ?> record, String name) {
        return new String(record.headers().lastHeader(name).value(), UTF_8);
    }

    private static byte[] bytes(Object text) {
        return text == null ? null : ((String) text).getBytes(UTF_8);
    }
}
