package check;

import static check.Tape.*;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import job.Entry;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/** The clients of the almanac job. Event time is the time of day. */
final class Senders {
    static final List<String> INPUTS = List.of("ticks", "orders", "payments", "prices");
    static final List<String> OUTPUTS = List.of(
            "tallies",
            "sliding",
            "peaks",
            "sessions",
            "priced",
            "paid",
            "late-ticks",
            "late-orders",
            "late-payments",
            "late-prices");

    private final Clients clients;
    private final Random random;
    /** One for each input, as if they came from different systems. */
    private final Map<String, KafkaProducer<String, String>> producers = new HashMap<>();

    final AtomicLong lastUpgradedStep = new AtomicLong();
    volatile boolean sending = true;
    /** Whether every tenth order is followed at once by four for the same item, so that one commit has them all. */
    volatile boolean bursting;
    /** While a broker's clock is far behind. An event that it refuses is in no log, so the judge objects to any result of it. */
    volatile boolean stampsMayBeRefused;

    Senders(Clients clients) {
        this.clients = clients;
        random = new Random(clients.seed);
        INPUTS.forEach(topic -> producers.put(topic, Clients.patientProducer()));
    }

    Entry entry(long time, String op, long a) {
        return new Entry(clients.ids.incrementAndGet(), time, op, a);
    }

    void tick(String key, String op, long a) {
        send(producers.get("ticks"), "ticks", key, entry(now() / 1000, op, a), "");
    }

    void flush() {
        producers.values().forEach(KafkaProducer::flush);
    }

    /** An entry is: topic, partition, offset, start, end, key, text. */
    @SuppressWarnings("FutureReturnValueIgnored") // The callback records the outcome.
    private void send(KafkaProducer<String, String> producer, String topic, String key, Entry entry, String padding) {
        long start = now();
        clients.unanswered.incrementAndGet();
        producer.send(
                new ProducerRecord<>(topic, Clients.partitionOf(key), key, entry.text() + padding), (ack, failure) -> {
                    if (failure == null) {
                        write("entries", topic, ack.partition(), ack.offset(), start, now(), key, entry.text());
                    } else if (stampsMayBeRefused
                            && String.valueOf(failure.getMessage())
                                    .matches("Timestamp \\d+ of message with offset \\d+ is out of range.*")) {
                        write("refused-entries", topic, start, now(), key, entry.text());
                    } else {
                        note("harness-error", "Kafka did not take " + entry + ": " + failure);
                    }
                    clients.unanswered.decrementAndGet();
                });
    }

    /** About 200 ticks, 50 orders, 25 payments and 2 prices a second. Half the partitions are quiet for 12 s in 30, and then all are for 6 s. */
    void load() {
        for (long turn = 0; sending; turn++, sleep(20)) {
            for (int i = 0; i < 4; i++) {
                int die = random.nextInt(20);
                tick(
                        "t" + random.nextInt(600),
                        die < 3 ? "write" : die < 18 ? "read" : "alarm",
                        die < 18 ? random.nextInt(2) : random.nextInt(25_000));
            }
            long now = now() / 1000, second = now / 1000 % 30;
            String customer = "c" + random.nextInt(120);
            if (second < 12 || (second < 24 && Clients.partitionOf(customer) % 2 == now / 30_000 % 2)) {
                long time = now - (random.nextInt(100) == 0 ? 2000 + random.nextInt(3000) : random.nextInt(1000));
                int item = random.nextInt(30);
                for (int i = 0; i < (bursting && turn % 10 == 0 ? 5 : 1); i++) {
                    send(producers.get("orders"), "orders", customer, entry(time + i, "order", item), "");
                }
                if (turn % 2 == 0) {
                    send(
                            producers.get("payments"),
                            "payments",
                            customer,
                            entry(now - random.nextInt(1000), "payment", 0),
                            "");
                }
            }
            if (turn % 25 == 0) {
                send(producers.get("prices"), "prices", "i" + random.nextInt(30), entry(now, "price", 0), "");
            }
        }
    }

    /** Sends ticks to one partition that take 1.2 GB unpacked, and a few megabytes in Kafka. */
    void backlog() {
        String padding = "," + "0".repeat(60_000);
        List<String> keys = IntStream.range(0, 1000)
                .mapToObj(i -> "b" + i)
                .filter(key -> Clients.partitionOf(key) == 1)
                .toList();
        try (var producer = Clients.producer(Map.of(
                "compression.type", "zstd", "batch.size", 200_000, "linger.ms", 200, "buffer.memory", 16L << 20))) {
            for (int i = 0; i < 20_000; i++) {
                send(producer, "ticks", keys.get(i % keys.size()), entry(now() / 1000, "count", 0), padding);
            }
        }
    }

    /** A result is: when it was seen, topic, partition, offset, key, text. */
    void follow() {
        try (KafkaConsumer<String, String> consumer = Clients.consumer()) {
            consumer.assign(outputs());
            while (true) {
                for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(200))) {
                    String text = record.topic().startsWith("late")
                            ? Entry.parse(record.value()).text()
                            : record.value();
                    write("results", now(), record.topic(), record.partition(), record.offset(), record.key(), text);
                    clients.onResult(record);
                    if (text.matches("E,\\d+,2,.*")) {
                        lastUpgradedStep.set(now());
                    }
                }
            }
        }
    }

    static List<TopicPartition> outputs() {
        return OUTPUTS.stream()
                .flatMap(topic -> Clients.partitions(topic).stream())
                .toList();
    }

    /** A large read is: start, node, kind, code, whether it showed just the pages that its keys have, and any error. */
    void readLarge(String kind, List<String> keys, int pages) {
        Cluster.Node node = clients.anyNode();
        long start = now();
        String path = kind.endsWith("view")
                ? "/v1/keys/" + keys.getFirst()
                : "/v1/state?stage=ticks&name=pages&limit=10000&key=" + String.join("&key=", keys);
        Clients.Answer answer = clients.call(node, "GET", path, null, 20);
        boolean right = answer.code() == 200;
        if (right && kind.endsWith("view")) {
            right = answer.body().length() == pages * Entry.PAGE_CHARS + 2;
            for (int at = 0; right && at < pages; at++) {
                right = answer.body().startsWith(Entry.page(keys.getFirst(), at), 1 + at * Entry.PAGE_CHARS);
            }
        } else if (right) {
            JsonNode results = answer.json().path("results");
            right = results.size() == keys.size();
            for (JsonNode result : results) {
                int at = 0;
                for (JsonNode entry : result.path("entries")) {
                    right &= entry.path("at").asInt() == at
                            && entry.path("value")
                                    .asText()
                                    .equals(Entry.page(result.path("key").asText(), at++));
                }
                right &= at == pages
                        ? !result.hasNonNull("next")
                        : at > 0 && result.path("next").asInt() == at;
            }
        }
        write("large-reads", start, node, kind, answer.code(), right, answer.code() == 200 ? "-" : answer.body());
    }
}
