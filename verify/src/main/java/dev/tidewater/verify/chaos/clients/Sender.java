package dev.tidewater.verify.chaos.clients;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tidewater.verify.chaos.check.InputRules;
import dev.tidewater.verify.chaos.record.Entry;
import dev.tidewater.verify.chaos.record.Recorder;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** A stock idempotent producer, and a record of what became of each send. For one thread at a time. */
public final class Sender implements AutoCloseable {
    static final String TOPIC = "readings";

    /** Ties a record in the topic to its send. */
    static final String ID_HEADER = "chaos-id";

    private final KafkaProducer<String, String> producer;
    private final Traffic traffic;
    private final RandomGenerator random;
    private final Recorder recorder;

    /** Starts from the clock, so that an earlier run's records in the topic are not taken for this one's. */
    private long nextId = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());

    private long paidUntilNanos;

    public Sender(String bootstrap, Traffic traffic, RandomGenerator random, Recorder recorder) {
        this.producer = new KafkaProducer<>(Map.of(
                "bootstrap.servers",
                bootstrap,
                "acks",
                "all",
                "enable.idempotence",
                true,
                "request.timeout.ms",
                3000,
                "delivery.timeout.ms",
                20_000,
                "key.serializer",
                StringSerializer.class,
                "value.serializer",
                StringSerializer.class,
                "serializer.encoding",
                ISO_8859_1.name()));
        this.traffic = traffic;
        this.random = random;
        this.recorder = recorder;
    }

    public void sendHistory() {
        traffic.history(random).forEach(this::send);
        producer.flush();
        paidUntilNanos = recorder.nanos();
    }

    /** Sends what has fallen due at this mean rate. One second in ten is a burst. */
    public void sendDue(int eventsPerSecond) {
        Routine.sleep(5);
        long now = recorder.nanos();
        while (paidUntilNanos < now) {
            boolean burst = TimeUnit.NANOSECONDS.toSeconds(paidUntilNanos) % 10 == 0;
            paidUntilNanos += (long) (1e9 / (eventsPerSecond * (burst ? 3.7 : 0.7)));
            send(traffic.draw(random, TimeUnit.NANOSECONDS.toMillis(paidUntilNanos)));
        }
    }

    /** A bill reads a meter's whole history, so whatever a move lost shows now. */
    public void billEveryMeter() {
        for (int meter = 0; meter < traffic.meters(); meter++) {
            send(traffic.bill(meter, TimeUnit.NANOSECONDS.toMillis(recorder.nanos())));
        }
        producer.flush();
    }

    @Override
    public void close() {
        producer.close(Duration.ofSeconds(30));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The callback hears of everything that the future would.
    private void send(Traffic.Message message) {
        long id = nextId++;
        long nanos = recorder.nanos();
        int partition = message.partition()
                .orElseGet(() -> InputRules.partitionOf(Objects.requireNonNull(message.key()), traffic.partitions()));
        int fingerprint = Entry.Sent.fingerprintOf(message.key(), message.value());
        var record = new ProducerRecord<>(TOPIC, partition, message.key(), message.value());
        record.headers().add(ID_HEADER, Long.toString(id).getBytes(ISO_8859_1));
        Thread caller = Thread.currentThread();
        producer.send(record, (metadata, failure) -> {
            // The producer calls back on our own thread only for a record that it never queued.
            Entry.Outcome outcome = failure == null
                    ? Entry.Outcome.ACKNOWLEDGED
                    : Thread.currentThread().equals(caller) ? Entry.Outcome.FAILED : Entry.Outcome.UNKNOWN;
            long offset = failure == null ? metadata.offset() : -1;
            recorder.add(partition, new Entry.Sent(id, nanos, outcome, offset, fingerprint));
        });
    }
}
