package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.KafkaOperator;
import dev.tidewater.engine.port.Partition;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.awaitility.Awaitility;

/**
 * Operates on three real brokers with Kafka's own clients. Topics live on broker 1, which is the controller too, so that
 * broker 2 is free to be reassigned to and broker 3 to be deposed.
 */
final class AdminOperator implements KafkaOperator {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final int HOME = 1;
    private static final int SECOND = 2;
    private static final int DEPOSED = 3;

    private final KafkaFixture kafka;
    private final ControllerProxy proxy;
    private final Admin admin;
    private int names;

    AdminOperator(KafkaFixture kafka, ControllerProxy proxy) {
        this.kafka = kafka;
        this.proxy = proxy;
        this.admin = kafka.admin;
    }

    String createTopic(int partitions) {
        return create(newName(), partitions, List.of(HOME), Map.of());
    }

    @Override
    public String createCompactedTopic() {
        Map<String, String> settings =
                Map.of("cleanup.policy", "compact", "min.cleanable.dirty.ratio", "0", "segment.ms", "600000");
        return create(newName(), 1, List.of(HOME), settings);
    }

    @Override
    public String createReplicatedTopic() {
        return create(newName(), 1, List.of(DEPOSED, HOME, SECOND), Map.of("min.insync.replicas", "2"));
    }

    @Override
    public void produce(Partition partition, String key, String value) {
        send(new ProducerRecord<>(partition.topic(), partition.index(), key, value));
    }

    @Override
    public Transaction beginTransaction(Partition partition) {
        KafkaProducer<String, String> producer = kafka.producer(Map.of("transactional.id", newName()));
        producer.initTransactions();
        producer.beginTransaction();
        return new Transaction() {
            @Override
            public void send(String value) {
                get(producer.send(new ProducerRecord<>(partition.topic(), value)));
            }

            @Override
            public void commit() {
                end(producer::commitTransaction);
            }

            @Override
            public void abort() {
                end(producer::abortTransaction);
            }

            /** The coordinator answers first, and writes the marker afterwards. */
            private void end(Runnable ending) {
                long end = offset(partition, OffsetSpec.latest());
                ending.run();
                producer.close();
                await(() -> offset(partition, OffsetSpec.latest()) > end);
            }
        };
    }

    @Override
    public void recreate(String topic, int partitions) {
        get(admin.deleteTopics(List.of(topic)).all());
        create(topic, partitions, List.of(HOME), Map.of());
    }

    @Override
    public void addPartitions(String topic, int total) {
        get(admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(total)))
                .all());
        awaitEveryBroker(topic, found -> found.partitions().size() == total);
    }

    @Override
    public void deleteRecords(Partition partition, long beforeOffset) {
        get(admin.deleteRecords(Map.of(nameOf(partition), RecordsToDelete.beforeOffset(beforeOffset)))
                .all());
    }

    @Override
    public void expireAll(Partition partition) {
        set(partition.topic(), "retention.ms", "1");
        await(() -> offset(partition, OffsetSpec.earliest()) == offset(partition, OffsetSpec.latest()));
    }

    /** The cleaner leaves the open segment alone, and a record that is stamped this much later opens another. */
    @Override
    public void compact(Partition partition) {
        long later = System.currentTimeMillis() + Duration.ofMinutes(20).toMillis();
        send(new ProducerRecord<>(partition.topic(), partition.index(), later, "last", ""));
        Map<String, Object> config = new HashMap<>(kafka.config);
        config.put("fetch.max.wait.ms", 10);
        try (var consumer = new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(nameOf(partition)));
            await(() -> {
                consumer.seekToBeginning(consumer.assignment());
                List<String> keys = new ArrayList<>();
                while (!keys.contains("last")) {
                    consumer.poll(Duration.ofMillis(100)).forEach(record -> keys.add(record.key()));
                }
                return keys.stream().distinct().count() == keys.size();
            });
        }
    }

    @Override
    public void reassign(Partition partition) {
        get(admin.alterPartitionReassignments(
                        Map.of(nameOf(partition), Optional.of(new NewPartitionReassignment(List.of(SECOND)))))
                .all());
        awaitEveryBroker(
                partition.topic(), found -> found.partitions().getFirst().leaderId() == SECOND);
    }

    @Override
    public Runnable depose(Partition partition) {
        try {
            proxy.cutOff(DEPOSED);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        awaitBroker(
                HOME, partition.topic(), found -> found.partitions().getFirst().leaderId() != DEPOSED);
        return () -> {
            proxy.heal();
            awaitEveryBroker(
                    partition.topic(),
                    found -> found.partitions().getFirst().isrNodes().size() == 3);
        };
    }

    private void set(String topic, String name, String value) {
        AlterConfigOp change = new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET);
        get(admin.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), List.of(change)))
                .all());
    }

    private String create(String topic, int partitions, List<Integer> replicas, Map<String, String> settings) {
        Map<Integer, List<Integer>> assignment = new HashMap<>();
        for (int index = 0; index < partitions; index++) {
            assignment.put(index, replicas);
        }
        Map<String, String> all = new HashMap<>(Map.of("min.insync.replicas", "1"));
        all.putAll(settings);
        var id = get(admin.createTopics(List.of(new NewTopic(topic, assignment).configs(all)))
                .topicId(topic));
        awaitEveryBroker(topic, found -> found.topicId().equals(id));
        return topic;
    }

    private void awaitEveryBroker(String topic, Predicate<MetadataResponseTopic> condition) {
        List.of(HOME, SECOND, DEPOSED).forEach(broker -> awaitBroker(broker, topic, condition));
    }

    private void awaitBroker(int broker, String topic, Predicate<MetadataResponseTopic> condition) {
        await(() -> condition.test(describeAt(broker, topic)));
    }

    /** The admin client asks whichever broker it likes, and they hear of changes at different times. */
    private MetadataResponseTopic describeAt(int broker, String topic) throws IOException {
        String[] address = kafka.brokers.get(broker - 1).address().split(":", -1);
        var request =
                MetadataRequest.Builder.forTopicNames(List.of(topic), false).build((short) 12);
        var header = new RequestHeader(request.apiKey(), request.version(), "operator", 1);
        try (Socket socket = new Socket(address[0], Integer.parseInt(address[1]))) {
            ByteBuffer bytes = request.serializeWithHeader(header);
            DataOutputStream out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
            out.writeInt(bytes.remaining());
            out.write(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining());
            out.flush();
            DataInputStream in = new DataInputStream(socket.getInputStream());
            var response = (MetadataResponse)
                    AbstractResponse.parseResponse(ByteBuffer.wrap(in.readNBytes(in.readInt())), header);
            return response.data().topics().find(topic);
        }
    }

    private void send(ProducerRecord<String, String> record) {
        Map<String, String> viaHome =
                Map.of("bootstrap.servers", kafka.brokers.getFirst().address(), "enable.idempotence", "false");
        try (KafkaProducer<String, String> producer = kafka.producer(viaHome)) {
            get(producer.send(record));
        }
    }

    private long offset(Partition partition, OffsetSpec which) {
        return get(admin.listOffsets(Map.of(nameOf(partition), which)).partitionResult(nameOf(partition)))
                .offset();
    }

    private String newName() {
        return "operated-" + names++;
    }

    private static TopicPartition nameOf(Partition partition) {
        return new TopicPartition(partition.topic(), partition.index());
    }

    private static void await(Callable<Boolean> condition) {
        Awaitility.await()
                .atMost(PATIENCE)
                .pollDelay(Duration.ZERO)
                .pollInSameThread()
                .ignoreExceptions()
                .until(condition);
    }

    private static <T> T get(Future<T> answer) {
        try {
            return answer.get();
        } catch (ExecutionException | InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }
}
