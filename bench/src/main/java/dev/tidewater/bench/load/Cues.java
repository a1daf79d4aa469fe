package dev.tidewater.bench.load;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/** Keeps the shards of a load in step, through a topic on the Kafka that they share anyway. */
final class Cues {
    private static final String TOPIC = "bench-cues";
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Duration POLL = Duration.ofMillis(100);

    private final KafkaProducer<byte[], byte[]> producer;
    private final KafkaConsumer<byte[], byte[]> consumer;
    private final Consumer<Cue> listener;
    private final Set<Cue.Ready> ready = ConcurrentHashMap.newKeySet();

    /** The listener hears every cue, in order, on the thread that calls {@link #step}. */
    Cues(Kafka kafka, Brokers brokers, Consumer<Cue> listener) throws InterruptedException {
        brokers.createIfMissing(TOPIC);
        this.producer = kafka.producer(Duration.ZERO);
        this.consumer = kafka.consumer(List.of(new TopicPartition(TOPIC, 0)));
        this.listener = listener;
    }

    void give(Cue cue) throws InterruptedException {
        Kafka.await(producer.send(new ProducerRecord<>(TOPIC, encode(cue))));
    }

    int shardsAt(Cue.Milestone milestone) {
        return (int)
                ready.stream().filter(shard -> shard.milestone() == milestone).count();
    }

    void step() {
        for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL)) {
            Cue cue = decode(record.value());
            if (cue instanceof Cue.Ready shard) {
                ready.add(shard);
            }
            listener.accept(cue);
        }
    }

    void close() {
        producer.close(Duration.ZERO);
        consumer.close();
    }

    static byte[] encode(Cue cue) {
        try {
            return JSON.writerFor(Cue.class).writeValueAsBytes(cue);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static Cue decode(byte[] bytes) {
        try {
            return JSON.readValue(bytes, Cue.class);
        } catch (IOException e) {
            throw new UncheckedIOException("topic " + TOPIC + " holds something that is not a cue", e);
        }
    }
}
