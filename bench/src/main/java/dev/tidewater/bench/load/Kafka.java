package dev.tidewater.bench.load;

import dev.tidewater.bench.engine.Credentials;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** The metering job's topics, and stock clients that write each record once and read only what is committed. */
record Kafka(String bootstrap, Credentials credentials) {
    static final String READINGS = "readings";
    static final String USAGE = "usage";
    static final String NOTICES = "notices";
    static final String REJECTS = "rejects";
    static final String ACCOUNTS = "accounts";
    static final String HOURS = "hours";

    /** Long enough to ride out any broker fault, since an event that was not delivered spoils the run. */
    private static final int DELIVERY_TIMEOUT_MILLIS = 600_000;

    /**
     * A request carries one batch for each partition, so this over a broker's round trip is the most that a partition can be
     * sent: about 9,000 events each time. It is half of what a topic accepts by default.
     */
    private static final int BATCH_BYTES = 512 << 10;

    KafkaProducer<byte[], byte[]> producer(Duration linger) {
        Map<String, Object> config = Map.of(
                ProducerConfig.BOOTSTRAP_SERVERS_CONFIG,
                bootstrap,
                ProducerConfig.ACKS_CONFIG,
                "all",
                ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG,
                true,
                ProducerConfig.LINGER_MS_CONFIG,
                linger.toMillis(),
                // A broker serves a connection's requests one after another, so more in flight would only queue there.
                ProducerConfig.MAX_IN_FLIGHT_REQUESTS_PER_CONNECTION,
                1,
                ProducerConfig.BATCH_SIZE_CONFIG,
                BATCH_BYTES,
                ProducerConfig.MAX_REQUEST_SIZE_CONFIG,
                8 << 20,
                ProducerConfig.BUFFER_MEMORY_CONFIG,
                128L << 20,
                ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG,
                DELIVERY_TIMEOUT_MILLIS,
                ProducerConfig.MAX_BLOCK_MS_CONFIG,
                DELIVERY_TIMEOUT_MILLIS);
        return new KafkaProducer<>(credentials.addedTo(config), new ByteArraySerializer(), new ByteArraySerializer());
    }

    /** For a trickle of records. It has Kafka's defaults, idempotence and acks=all among them, but does not give up. */
    KafkaProducer<byte[], byte[]> lightProducer(Duration linger) {
        Map<String, Object> config = Map.of(
                ProducerConfig.BOOTSTRAP_SERVERS_CONFIG,
                bootstrap,
                ProducerConfig.LINGER_MS_CONFIG,
                linger.toMillis(),
                ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG,
                DELIVERY_TIMEOUT_MILLIS,
                ProducerConfig.MAX_BLOCK_MS_CONFIG,
                DELIVERY_TIMEOUT_MILLIS);
        return new KafkaProducer<>(credentials.addedTo(config), new ByteArraySerializer(), new ByteArraySerializer());
    }

    /** Reads committed records from offset 0, and fails rather than skip any that were deleted. */
    KafkaConsumer<byte[], byte[]> consumer(List<TopicPartition> partitions) {
        Map<String, Object> config = Map.of(
                ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG,
                bootstrap,
                ConsumerConfig.ISOLATION_LEVEL_CONFIG,
                "read_committed",
                ConsumerConfig.AUTO_OFFSET_RESET_CONFIG,
                "none",
                ConsumerConfig.MAX_POLL_RECORDS_CONFIG,
                2000,
                ConsumerConfig.RECEIVE_BUFFER_CONFIG,
                -1);
        var consumer = new KafkaConsumer<>(
                credentials.addedTo(config), new ByteArrayDeserializer(), new ByteArrayDeserializer());
        consumer.assign(partitions);
        partitions.forEach(partition -> consumer.seek(partition, 0));
        return consumer;
    }

    Admin admin() {
        return Admin.create(credentials.addedTo(Map.of(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG, bootstrap)));
    }

    static List<TopicPartition> partitions(List<Integer> numbers, String... topics) {
        return Stream.of(topics)
                .flatMap(topic -> numbers.stream().map(number -> new TopicPartition(topic, number)))
                .toList();
    }

    static <T> T await(Future<T> reply) throws InterruptedException {
        try {
            return reply.get();
        } catch (ExecutionException e) {
            throw new KafkaException("Kafka refused a request: " + e.getCause(), e);
        }
    }
}
