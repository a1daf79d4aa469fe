package dev.tidewater.bench.load;

import dev.tidewater.bench.check.Ledger;
import dev.tidewater.bench.check.MeterKeys;
import dev.tidewater.bench.oracle.Mix;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/** Some partitions, with one thread that sends their events and one that checks their results. */
final class Lane {
    private static final long IDLE_NANOS = 500_000;
    private static final int EVENTS_PER_TURN = 256;
    private static final Duration POLL = Duration.ofMillis(100);

    final Ledger ledger;
    final Sources sources;
    volatile Draw draw;

    private final EventJson json;
    private final KafkaProducer<byte[], byte[]> producer;
    private final KafkaConsumer<byte[], byte[]> consumer;
    private final Callback onAcknowledged;
    private final List<Feed> feeds = new CopyOnWriteArrayList<>();
    private final Map<TopicPartition, Long> checkedOffsets = new ConcurrentHashMap<>();

    private volatile int nextPartitions;
    private volatile long learnsAtMicros = Long.MAX_VALUE;

    /** The number of partitions that it sends by, or 0 while that is the ledger's. */
    private int grownPartitions;

    Lane(LoadSpec spec, List<Integer> partitions, Ledger ledger, MeterClock clock, Kafka kafka, Threads threads) {
        this.ledger = ledger;
        this.draw = Draw.of(spec, ledger);
        RandomGenerator random = new SplittableRandom(Mix.mix(spec.seed(), partitions.getFirst()));
        this.sources = new Sources(ledger.size(), spec.historySlots(), () -> draw, clock, random);
        this.json = new EventJson(spec.history());
        this.producer = kafka.producer(spec.linger());
        this.consumer = kafka.consumer(Kafka.partitions(partitions, Kafka.USAGE, Kafka.NOTICES));
        this.onAcknowledged = (_, error) -> {
            if (error != null) {
                threads.fail(error);
            }
        };
    }

    void add(Feed feed) {
        feeds.add(feed);
    }

    boolean sending() {
        return !feeds.isEmpty();
    }

    /** For each output partition, the offset before which every record has been checked. */
    Map<TopicPartition, Long> checkedOffsets() {
        return checkedOffsets;
    }

    void spreadOver(int partitions, long atMicros) {
        nextPartitions = partitions;
        learnsAtMicros = atMicros;
    }

    void sendStep() {
        if (nextPartitions != grownPartitions && WallClock.micros() >= learnsAtMicros) {
            // Kafka keeps no order between partitions for a producer that does not wait.
            producer.flush();
            grownPartitions = nextPartitions;
        }
        boolean behind = false;
        for (Feed feed : feeds) {
            behind |= sendDue(feed);
        }
        if (!behind) {
            LockSupport.parkNanos(IDLE_NANOS);
        }
    }

    void receiveStep() {
        ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL);
        long nowMicros = WallClock.micros();
        for (ConsumerRecord<byte[], byte[]> record : records) {
            if (record.topic().equals(Kafka.USAGE)) {
                ledger.receivedUsage(record.partition(), record.key(), record.value(), nowMicros);
            } else {
                ledger.receivedNotice(record.partition(), record.key(), record.value(), nowMicros);
            }
        }
        records.nextOffsets().forEach((partition, next) -> checkedOffsets.put(partition, next.offset()));
    }

    void close() {
        producer.close(Duration.ZERO);
        consumer.close();
    }

    /** Returns whether more is due; a turn is bounded so that no feed starves another. */
    private boolean sendDue(Feed feed) {
        for (int i = 0; i < EVENTS_PER_TURN; i++) {
            long nowMicros = WallClock.micros();
            long scheduledMicros = feed.pace().takeDue(nowMicros);
            if (scheduledMicros == Feed.Pace.NOT_YET) {
                return false;
            }
            Feed.Addressed next = feed.source().next(scheduledMicros);
            if (next == null) {
                feeds.remove(feed);
                return false;
            }
            ledger.sending(next.index(), next.event(), scheduledMicros, nowMicros);
            int meter = ledger.meter(next.index());
            byte[] value = json.encode(meter, next.event());
            int partition =
                    grownPartitions == 0 ? ledger.partition(next.index()) : MeterKeys.partition(meter, grownPartitions);
            var _ = producer.send(
                    new ProducerRecord<>(Kafka.READINGS, partition, MeterKeys.key(meter), value), onAcknowledged);
        }
        return true;
    }
}
