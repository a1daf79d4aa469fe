package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;

/** Keeps sending visits to the {@link Growing} job, for all keys in turn. */
final class Visitors implements AutoCloseable {
    static final int KEYS = 20;

    private final KafkaProducer<byte[], byte[]> producer;
    private final ScheduledExecutorService clock = Executors.newSingleThreadScheduledExecutor();
    private final AtomicInteger rounds = new AtomicInteger();

    Visitors(StockKafka kafka) {
        this.producer = kafka.producer();
        var _ = clock.scheduleWithFixedDelay(this::sendRound, 0, 50, TimeUnit.MILLISECONDS);
    }

    /** Returns how many visits each key has had. */
    int stop() {
        clock.close();
        producer.flush();
        return rounds.get();
    }

    /** Waits until every key's numbers in a topic end with the last, and requires that they run there from the first without a gap or a repeat. */
    static void awaitCounts(StockKafka kafka, String topic, long first, long last) {
        await().atMost(Run.PATIENCE)
                .until(() -> numbersIn(kafka, topic).values().stream()
                                .filter(numbers -> numbers.getLast() >= last)
                                .count()
                        == KEYS);
        List<Long> expected = LongStream.rangeClosed(first, last).boxed().toList();
        assertThat(numbersIn(kafka, topic))
                .allSatisfy((_, numbers) -> assertThat(numbers).isEqualTo(expected));
    }

    static Map<String, List<Long>> numbersIn(StockKafka kafka, String topic) {
        Map<String, List<Long>> numbers = new TreeMap<>();
        for (ConsumerRecord<byte[], byte[]> record : kafka.read(topic)) {
            numbers.computeIfAbsent(new String(record.key(), UTF_8), _ -> new ArrayList<>())
                    .add(Long.valueOf(new String(record.value(), UTF_8)));
        }
        return numbers;
    }

    private void sendRound() {
        for (int key = 0; key < KEYS; key++) {
            var _ = producer.send(new ProducerRecord<>("visits", ("k" + key).getBytes(UTF_8), "visit".getBytes(UTF_8)));
        }
        rounds.incrementAndGet();
    }

    @Override
    public void close() {
        clock.close();
        producer.close();
    }
}
