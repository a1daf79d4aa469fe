package check;

import static check.Tape.*;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.*;
import java.util.concurrent.ConcurrentHashMap;
import job.Entry;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/** The clients of the utility job. A key sends its next event to a topic only when its last has been acknowledged, so its ids give its order. */
final class Customers {
    static final List<String> INPUTS = List.of("usage", "calls", "plans");
    private static final List<String> OUTPUTS =
            List.of("metered", "metered-again", "bills", "audited", "planned", "counted", "totals", "too-late");
    private static final int METERS = 300, CALLERS = 150;

    private final Clients clients;
    private final Random random;
    private final Map<String, KafkaProducer<String, String>> producers = new ConcurrentHashMap<>();
    private final Set<String> awaitingAnswer = ConcurrentHashMap.newKeySet();
    /** How many partitions each sender, which is a topic and a key, believes that its topic has. */
    private final Map<String, Integer> believed = new HashMap<>();

    volatile int partitions = Clients.PARTITIONS;
    volatile boolean sending = true;
    volatile long lastAudit;

    Customers(Clients clients) {
        this.clients = clients;
        random = new Random(clients.seed);
    }

    /** A post is: topic, partition, offset, start, end, key, text. That of the operation "delete" is sent as a tombstone. */
    @SuppressWarnings("FutureReturnValueIgnored") // The callback records the outcome.
    private void post(String topic, int partition, String key, long time, String op) {
        Entry entry = new Entry(clients.ids.incrementAndGet(), time, op, random.nextInt(20));
        var record = new ProducerRecord<>(
                topic,
                partition,
                topic.equals("usage") ? null : Long.valueOf(time),
                key,
                op.equals("delete") ? null : entry.text());
        record.headers().add("trace", ("t" + entry.id()).getBytes(UTF_8));
        long start = now();
        clients.unanswered.incrementAndGet();
        producers.computeIfAbsent(topic, it -> Clients.patientProducer()).send(record, (ack, failure) -> {
            if (failure == null) {
                write("posts", topic, partition, ack.offset(), start, now(), key, entry.text());
            } else {
                note("harness-error", "Kafka did not take " + entry + ": " + failure);
            }
            awaitingAnswer.remove(topic + key);
            clients.unanswered.decrementAndGet();
        });
    }

    /** A sender learns of new partitions after ten events on average, so some go on with the old number for a minute. */
    private void send(String topic, String key, long time, String op) {
        if (awaitingAnswer.add(topic + key)) {
            int count = believed.merge(topic + key, partitions, (old, now) -> random.nextInt(10) == 0 ? now : old);
            post(topic, Clients.partitionOf(key, count), key, time, op);
        }
    }

    private void use(int meter, long time, String op) {
        send("usage", "m" + meter, time, op);
    }

    private void postFor(int caller, String topic, long time, String op) {
        send(topic, "c" + caller, time, op);
    }

    /** What an earlier system has read, and the job must not. */
    void sendHistory() {
        for (int meter = 0; meter < METERS; meter++) {
            use(meter, now() / 1000, "history");
        }
    }

    /** About 100 usages a second, of which some are late, 50 calls, 25 changes of plans and one of the tariff. */
    void load() {
        for (long turn = 0; sending; turn++, sleep(20)) {
            for (int i = 0; i < 2; i++) {
                use(
                        random.nextInt(METERS),
                        now() / 1000 - random.nextInt(random.nextInt(30) == 0 ? 30_000 : 1000),
                        "use");
            }
            // A caller's plan changes just before and just after some of its calls.
            int busy = (int) (turn / 5 % CALLERS);
            postFor(random.nextBoolean() ? busy : random.nextInt(CALLERS), "calls", now() / 1000, "call");
            if (turn % 2 == 0) {
                postFor(
                        random.nextBoolean() ? busy : random.nextInt(CALLERS),
                        "plans",
                        now() / 1000,
                        random.nextInt(8) == 0 ? "delete" : "plan");
            }
            if (turn % 50 == 0) {
                post("tariffs", 0, "tariff", now() / 1000, "tariff");
            }
        }
    }

    /** Takes the watermark of every partition past all other events. */
    void closeTime() {
        long time = now() / 1000 + 5 * Entry.WINDOW;
        believed.clear();
        for (int meter = 0; meter < METERS; meter++) {
            use(meter, time, "close");
        }
        for (int caller = 0; caller < CALLERS; caller++) {
            postFor(caller, "calls", time, "close");
            postFor(caller, "plans", time + 1, "close");
        }
    }

    /** A result is: when it was seen, topic, partition, offset, key, text, and its headers trace, event time and id. */
    void follow() {
        try (KafkaConsumer<String, String> consumer = Clients.consumer()) {
            consumer.assign(outputs());
            while (true) {
                for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(200))) {
                    write(
                            "results",
                            now(),
                            record.topic(),
                            record.partition(),
                            record.offset(),
                            record.key(),
                            record.value(),
                            Clients.header(record, "trace"),
                            Clients.header(record, "tidewater-event-time"),
                            Clients.header(record, "tidewater-id"));
                    clients.onResult(record);
                    lastAudit = record.topic().equals("audited") ? now() : lastAudit;
                }
            }
        }
    }

    static List<TopicPartition> outputs() {
        return OUTPUTS.stream()
                .flatMap(topic -> Clients.partitions(topic).stream())
                .toList();
    }
}
