package dev.tidewater.verify.chaos.clients;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tidewater.verify.chaos.record.Entry;
import dev.tidewater.verify.chaos.record.Recorder;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** A stock idempotent producer, and a record of what became of each send. For one thread at a time. */
final class Producer implements AutoCloseable {
    /** Ties a record in the topic to its send. */
    static final String ID_HEADER = "chaos-id";

    /** Starts from the clock, so that an earlier run's records in the topic are not taken for this one's. */
    private static final AtomicLong NEXT_ID =
            new AtomicLong(TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()));

    private final Kafka kafka;
    private final Numbering numbering;
    private final Recorder recorder;
    private KafkaProducer<String, String> producer;
    private long paidUntilNanos;

    Producer(Kafka kafka, Numbering numbering, Recorder recorder) {
        this.kafka = kafka;
        this.numbering = numbering;
        this.recorder = recorder;
        producer = connect(kafka);
    }

    static KafkaProducer<String, String> connect(Kafka kafka) {
        return new KafkaProducer<>(kafka.settings(Map.of(
                "acks",
                "all",
                "enable.idempotence",
                true,
                "request.timeout.ms",
                3000,
                "delivery.timeout.ms",
                20_000,
                "max.request.size",
                4 << 20,
                "key.serializer",
                StringSerializer.class,
                "value.serializer",
                StringSerializer.class,
                "serializer.encoding",
                ISO_8859_1.name())));
    }

    /** Forgets what it knew of the topics, which may have been made anew or grown. */
    void reconnect() {
        close();
        producer = connect(kafka);
    }

    /** Waits until all has been sent. What fell due meanwhile is not made up for. */
    void flush() {
        producer.flush();
        paidUntilNanos = recorder.nanos();
    }

    /** Gives the time in milliseconds of each send that has fallen due at this mean rate. One second in ten is a burst. */
    void forEachDue(int eventsPerSecond, LongConsumer send) {
        Routine.sleep(5);
        long now = recorder.nanos();
        while (paidUntilNanos < now) {
            boolean burst = TimeUnit.NANOSECONDS.toSeconds(paidUntilNanos) % 10 == 0;
            paidUntilNanos += (long) (1e9 / (eventsPerSecond * (burst ? 3.7 : 0.7)));
            send.accept(TimeUnit.NANOSECONDS.toMillis(paidUntilNanos));
        }
    }

    /** @param filedUnder the partition's number in the record, where those of all input topics are in one row */
    @SuppressWarnings("FutureReturnValueIgnored") // The callback hears of everything that the future would.
    void send(ProducerRecord<String, String> record, int filedUnder) {
        long id = NEXT_ID.getAndIncrement();
        long nanos = recorder.nanos();
        int fingerprint = Entry.Sent.fingerprintOf(record.key(), record.value());
        record.headers().add(ID_HEADER, Long.toString(id).getBytes(ISO_8859_1));
        Thread caller = Thread.currentThread();
        producer.send(record, (metadata, failure) -> {
            // The producer calls back on our own thread only for a record that it never queued.
            Entry.Outcome outcome = failure == null
                    ? Entry.Outcome.ACKNOWLEDGED
                    : Thread.currentThread().equals(caller) ? Entry.Outcome.FAILED : Entry.Outcome.UNKNOWN;
            long offset = failure == null ? numbering.offset(metadata.partition(), metadata.offset()) : -1;
            recorder.add(filedUnder, new Entry.Sent(id, nanos, outcome, offset, fingerprint));
        });
    }

    /** Too large for a topic with Kafka's default limit, and not for the input. It does not compress much. */
    static String hugeValue(RandomGenerator random) {
        StringBuilder value = new StringBuilder("huge ");
        random.ints(random.nextInt(1_048_400, 2_100_000), '0', 'z').forEach(each -> value.append((char) each));
        return value.toString();
    }

    @Override
    public void close() {
        producer.close(Duration.ofSeconds(30));
    }
}
