package dev.tidewater.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.bench.check.Findings;
import dev.tidewater.bench.check.Ledger;
import dev.tidewater.bench.check.MeterKeys;
import dev.tidewater.bench.check.Rejects;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;

/** Slips a bad record into the input twice a second, mostly under a real meter's key, and reads {@code rejects}. */
final class BadRecords {
    private static final long INTERVAL_MICROS = 500_000;
    private static final String GOOD_VALUE = "{\"ts\":1798761600000,\"wh\":5,\"volts\":230}";
    private static final List<String> BAD_VALUES = List.of(
            "not json",
            GOOD_VALUE + " x",
            "{\"ts\":1798761600000,\"wh\":5}",
            "{\"ts\":1798761600000,\"wh\":12.0,\"volts\":230}",
            "{\"ts\":1798761600000,\"profile\":[1,2,-3]}",
            "{\"ts\":1798761600000,\"bill\":false}");

    final Rejects rejects;

    private final Shard shard;
    private final List<Ledger> ledgers;
    private final Findings findings;
    private final RandomGenerator random;
    private final KafkaProducer<byte[], byte[]> producer;
    private final KafkaConsumer<byte[], byte[]> consumer;
    private long nextMicros;
    private boolean sending;

    BadRecords(LoadSpec spec, int partitions, List<Ledger> ledgers, Kafka kafka, Findings findings) {
        this.rejects = new Rejects(findings);
        this.shard = spec.shard();
        this.ledgers = ledgers;
        this.findings = findings;
        this.random = new SplittableRandom(spec.seed());
        this.producer = kafka.producer(Duration.ZERO);
        // An engine may put a reject in any partition, so every shard reads them all.
        this.consumer = kafka.consumer(
                Kafka.partitions(IntStream.range(0, partitions).boxed().toList(), Kafka.REJECTS));
    }

    /** Once this has returned with {@code false}, every record that was sent is in {@link #rejects}. */
    synchronized void sending(boolean on) {
        sending = on;
    }

    void step() throws InterruptedException {
        sendIfDue();
        consumer.poll(Duration.ofMillis(100)).forEach(this::received);
    }

    void close() {
        producer.close(Duration.ZERO);
        consumer.close();
    }

    private synchronized void sendIfDue() throws InterruptedException {
        if (sending && WallClock.micros() >= nextMicros) {
            nextMicros = WallClock.micros() + INTERVAL_MICROS;
            ProducerRecord<byte[], byte[]> record = draw();
            long offset = Kafka.await(producer.send(record)).offset();
            rejects.sent(new Rejects.Place(record.partition(), offset), record.key(), record.value());
        }
    }

    private ProducerRecord<byte[], byte[]> draw() {
        Ledger ledger = ledgers.get(random.nextInt(ledgers.size()));
        int index = random.nextInt(ledger.size());
        int partition = ledger.partition(index);
        int otherPartition = ledger.partition(random.nextInt(ledger.size()));
        byte[] key = MeterKeys.key(ledger.meter(index));
        byte[] good = GOOD_VALUE.getBytes(UTF_8);
        byte[] bad = BAD_VALUES.get(random.nextInt(BAD_VALUES.size())).getBytes(UTF_8);
        return switch (random.nextInt(8)) {
            case 0 -> new ProducerRecord<>(Kafka.READINGS, partition, null, good);
            case 1 -> new ProducerRecord<>(Kafka.READINGS, partition, new byte[] {(byte) 0xff}, good);
            case 2 -> new ProducerRecord<>(Kafka.READINGS, partition, key, null);
            case 3 ->
                new ProducerRecord<>(Kafka.READINGS, otherPartition, key, otherPartition == partition ? bad : good);
            default -> new ProducerRecord<>(Kafka.READINGS, partition, key, bad);
        };
    }

    private void received(ConsumerRecord<byte[], byte[]> record) {
        String partition = header(record, "partition");
        String offset = header(record, "offset");
        if (header(record, "reason").isEmpty() || !partition.matches("\\d{1,9}") || !offset.matches("\\d{1,18}")) {
            findings.add("the record at offset " + record.offset() + " of rejects-" + record.partition()
                    + " lacks a reason, partition or offset header");
        } else if (shard.has(Integer.parseInt(partition))) {
            Rejects.Place place = new Rejects.Place(Integer.parseInt(partition), Long.parseLong(offset));
            rejects.received(place, record.key(), record.value());
        }
    }

    private static String header(ConsumerRecord<byte[], byte[]> record, String name) {
        Header header = record.headers().lastHeader(name);
        return header == null || header.value() == null ? "" : new String(header.value(), UTF_8);
    }
}
