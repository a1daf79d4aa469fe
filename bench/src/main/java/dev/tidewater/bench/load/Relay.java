package dev.tidewater.bench.load;

import dev.tidewater.bench.check.Probes;
import dev.tidewater.bench.check.Timeline;
import dev.tidewater.bench.engine.BenchException;
import dev.tidewater.bench.engine.Credentials;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;

/**
 * The least that any job must do, as a control: probes go to one topic, a plain consumer and producer copy them to
 * another, and a reader times them. It has its own clients and threads, so it neither waits for the load nor can fail it.
 */
public final class Relay {
    private static final String INPUT = "bench-relay-in";
    private static final String OUTPUT = "bench-relay-out";
    static final List<String> TOPICS = List.of(INPUT, OUTPUT);
    private static final Duration POLL = Duration.ofMillis(100);

    private final List<Integer> partitions;
    private final KafkaProducer<byte[], byte[]> sender;
    private final KafkaConsumer<byte[], byte[]> relayConsumer;
    private final KafkaProducer<byte[], byte[]> relayProducer;
    private final KafkaConsumer<byte[], byte[]> reader;
    private final Threads threads = new Threads();
    private final Probes probes;
    private long nextProbe;
    private long stoppedMicros = Long.MAX_VALUE;

    /** Starts probing this shard's partitions, of two topics that lie on the brokers as the job's input and output do. */
    public Relay(Workload load, Shard shard, String bootstrap, Credentials credentials, Duration linger)
            throws InterruptedException {
        Kafka kafka = new Kafka(bootstrap, credentials);
        partitions = IntStream.range(0, createTopics(kafka, load))
                .filter(shard::has)
                .boxed()
                .toList();
        sender = kafka.lightProducer(linger);
        relayConsumer = kafka.consumer(Kafka.partitions(partitions, INPUT));
        relayProducer = kafka.lightProducer(Duration.ZERO);
        reader = kafka.consumer(Kafka.partitions(partitions, OUTPUT));
        probes = new Probes(WallClock.second() + 1);
        nextProbe = probes.first();
        threads.repeat("probe-sender", this::sendStep);
        threads.repeat("probe-relay", this::relayStep);
        threads.repeat("probe-reader", this::readStep);
    }

    /** Of the probes that were scheduled in this second. A relay that has failed says nothing of the brokers, so has none. */
    public Histogram latencies(long epochSecond) {
        return threads.failure().isPresent()
                ? Timeline.newHistogram()
                : probes.latencies(epochSecond, Math.min(WallClock.micros(), stoppedMicros));
    }

    /** Returns what a reader of its figures must be told, if anything. */
    public Optional<String> stop() throws InterruptedException {
        stoppedMicros = WallClock.micros();
        threads.stop();
        sender.close(Duration.ZERO);
        relayProducer.close(Duration.ZERO);
        relayConsumer.close(CloseOptions.timeout(Duration.ZERO));
        reader.close(CloseOptions.timeout(Duration.ZERO));
        if (threads.failure().isPresent()) {
            return threads.failure().map(cause -> "the relay failed, so its latency is left out: " + cause);
        }
        long overdue = probes.unansweredBefore(stoppedMicros / Timeline.MICROS_PER_SECOND - 1);
        return overdue == 0
                ? Optional.empty()
                : Optional.of(overdue + " of the relay's probes never came back, and count as waiting until the end");
    }

    private static int createTopics(Kafka kafka, Workload load) throws InterruptedException {
        Brokers brokers = new Brokers(kafka);
        try {
            return Math.min(
                    brokers.createLike(load.inputTopic(), INPUT), brokers.createLike(load.outputTopic(), OUTPUT));
        } catch (KafkaException e) {
            throw new BenchException(
                    "cannot create the relay's topics (--no-relay does without): " + e.getMessage(), e);
        } finally {
            brokers.close();
        }
    }

    private void sendStep() throws InterruptedException {
        TimeUnit.MICROSECONDS.sleep(Math.min(Probes.scheduledMicros(nextProbe) - WallClock.micros(), 100_000));
        while (Probes.scheduledMicros(nextProbe) <= WallClock.micros()) {
            int partition = partitions.get((int) (nextProbe % partitions.size()));
            byte[] value = ByteBuffer.allocate(Long.BYTES).putLong(nextProbe++).array();
            send(sender, INPUT, partition, value);
        }
    }

    private void relayStep() {
        relayConsumer.poll(POLL).forEach(probe -> send(relayProducer, OUTPUT, probe.partition(), probe.value()));
    }

    private void readStep() {
        ConsumerRecords<byte[], byte[]> records = reader.poll(POLL);
        long nowMicros = WallClock.micros();
        for (ConsumerRecord<byte[], byte[]> record : records) {
            probes.received(ByteBuffer.wrap(record.value()).getLong(), nowMicros);
        }
    }

    private void send(KafkaProducer<byte[], byte[]> producer, String topic, int partition, byte[] value) {
        var _ = producer.send(new ProducerRecord<>(topic, partition, null, value), (_, error) -> {
            if (error != null) {
                threads.fail(error);
            }
        });
    }
}
