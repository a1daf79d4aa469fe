package dev.tidewater.bench.load;

import dev.tidewater.bench.engine.BenchException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.LogDirDescription;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.TopicExistsException;

/** What the bench asks of Kafka's admin API. */
final class Brokers {
    private final Admin admin;

    Brokers(Kafka kafka) {
        this.admin = kafka.admin();
    }

    int partitionCount(String topic) throws InterruptedException {
        return partitions(topic).size();
    }

    void grow(String topic, int partitions) throws InterruptedException {
        Kafka.await(admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(partitions)))
                .all());
    }

    /** With one partition, and the brokers' usual number of replicas. */
    void createIfMissing(String topic) throws InterruptedException {
        createIfMissing(new NewTopic(topic, Optional.of(1), Optional.empty()));
    }

    /** With each partition on the same brokers as the model's, and as many in sync. Returns how many partitions that is. */
    int createLike(String model, String topic) throws InterruptedException {
        Map<Integer, List<Integer>> replicas = new HashMap<>();
        for (TopicPartitionInfo partition : partitions(model)) {
            replicas.put(
                    partition.partition(),
                    partition.replicas().stream().map(Node::id).toList());
        }
        var settings = Kafka.await(admin.describeConfigs(List.of(new ConfigResource(ConfigResource.Type.TOPIC, model)))
                .all());
        ConfigEntry inSync = settings.values().iterator().next().get(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG);
        createIfMissing(new NewTopic(topic, replicas).configs(Map.of(inSync.name(), inSync.value())));
        return replicas.size();
    }

    private List<TopicPartitionInfo> partitions(String topic) throws InterruptedException {
        var topics = Kafka.await(admin.describeTopics(List.of(topic)).allTopicNames());
        return topics.values().iterator().next().partitions();
    }

    private void createIfMissing(NewTopic topic) throws InterruptedException {
        try {
            Kafka.await(admin.createTopics(List.of(topic)).all());
        } catch (KafkaException e) {
            if (!(e.getCause() instanceof ExecutionException failed
                    && failed.getCause() instanceof TopicExistsException)) {
                throw e;
            }
        }
    }

    Map<TopicPartition, Long> endOffsets(List<TopicPartition> partitions) throws InterruptedException {
        Map<TopicPartition, OffsetSpec> request = new HashMap<>();
        partitions.forEach(partition -> request.put(partition, OffsetSpec.latest()));
        Map<TopicPartition, Long> ends = new HashMap<>();
        Kafka.await(admin.listOffsets(request, new ListOffsetsOptions(IsolationLevel.READ_COMMITTED))
                        .all())
                .forEach((partition, end) -> ends.put(partition, end.offset()));
        return ends;
    }

    /** Kafka frees disk by whole segments, which are 1 GiB each unless told otherwise. */
    void useSmallSegments(String... topics) throws InterruptedException {
        Collection<AlterConfigOp> changes = List.of(
                new AlterConfigOp(new ConfigEntry("segment.bytes", "16777216"), AlterConfigOp.OpType.SET),
                new AlterConfigOp(new ConfigEntry("file.delete.delay.ms", "1000"), AlterConfigOp.OpType.SET));
        Map<ConfigResource, Collection<AlterConfigOp>> request = new HashMap<>();
        for (String topic : topics) {
            request.put(new ConfigResource(ConfigResource.Type.TOPIC, topic), changes);
        }
        Kafka.await(admin.incrementalAlterConfigs(request).all());
    }

    void deleteBefore(Map<TopicPartition, Long> offsets) throws InterruptedException {
        Map<TopicPartition, RecordsToDelete> request = new HashMap<>();
        offsets.forEach((partition, offset) -> request.put(partition, RecordsToDelete.beforeOffset(offset)));
        Kafka.await(admin.deleteRecords(request).all());
    }

    /** The brokers' disks, by the broker's id. */
    record Disks(Map<Integer, Map<String, LogDirDescription>> byBroker) {
        /** A broker of a large run writes this much in half a minute. */
        private static final long RESERVE_BYTES = 2_000_000_000;

        /** The size of one replica of every partition of every topic, the engine's own included and the relay's left out. */
        Map<TopicPartition, Long> sizes() {
            Map<TopicPartition, Long> sizes = new HashMap<>();
            byBroker.values().stream()
                    .flatMap(directories -> directories.values().stream())
                    .forEach(directory -> directory
                            .replicaInfos()
                            .forEach((partition, replica) -> sizes.merge(partition, replica.size(), Math::max)));
            sizes.keySet().removeIf(partition -> Relay.TOPICS.contains(partition.topic()));
            return sizes;
        }

        /** Nothing is trimmed while a job stalls, and a broker whose disk fills up dies. */
        void requireRoom() {
            byBroker.forEach((broker, directories) -> directories.forEach((path, directory) -> {
                long freeBytes = directory.usableBytes().orElse(Long.MAX_VALUE);
                if (freeBytes < RESERVE_BYTES) {
                    throw new BenchException("broker " + broker + " has only " + freeBytes / 1_000_000 + " MB free in "
                            + path + "; use a lower --rate, or more or larger disks");
                }
            }));
        }
    }

    Disks disks() throws InterruptedException {
        List<Integer> brokers = Kafka.await(admin.describeCluster().nodes()).stream()
                .map(Node::id)
                .toList();
        return new Disks(Kafka.await(admin.describeLogDirs(brokers).allDescriptions()));
    }

    void close() {
        admin.close(Duration.ZERO);
    }
}
