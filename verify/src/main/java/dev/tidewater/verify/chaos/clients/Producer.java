package dev.tidewater.verify.chaos.clients;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tidewater.verify.chaos.record.Entry;
import dev.tidewater.verify.chaos.record.Recorder;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** A stock idempotent producer, and a record of what became of each send. For one thread at a time. */
final class Producer implements AutoCloseable {
    /** Ties a record in the topic to its send. */
    static final String ID_HEADER = "chaos-id";

    private final KafkaProducer<String, String> producer;
    private final Recorder recorder;
    /** Starts from the clock, so that an earlier run's records in the topic are not taken for this one's. */
    private long nextId = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());

    private long paidUntilNanos;

    Producer(Kafka kafka, Recorder recorder) {
        this.producer = new KafkaProducer<>(kafka.settings(Map.of(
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
                ISO_8859_1.name())));
        this.recorder = recorder;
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
        long id = nextId++;
        long nanos = recorder.nanos();
        int fingerprint = Entry.Sent.fingerprintOf(record.key(), record.value());
        record.headers().add(ID_HEADER, Long.toString(id).getBytes(ISO_8859_1));
        Thread caller = Thread.currentThread();
        producer.send(record, (metadata, failure) -> {
            // The producer calls back on our own thread only for a record that it never queued.
            Entry.Outcome outcome = failure == null
                    ? Entry.Outcome.ACKNOWLEDGED
                    : Thread.currentThread().equals(caller) ? Entry.Outcome.FAILED : Entry.Outcome.UNKNOWN;
            long offset = failure == null ? metadata.offset() : -1;
            recorder.add(filedUnder, new Entry.Sent(id, nanos, outcome, offset, fingerprint));
        });
    }

    @Override
    public void close() {
        producer.close(Duration.ofSeconds(30));
    }
}
