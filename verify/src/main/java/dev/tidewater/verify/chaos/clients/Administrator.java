package dev.tidewater.verify.chaos.clients;

import static java.util.stream.Collectors.toMap;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.jspecify.annotations.Nullable;

/** What Kafka's own tools do to a cluster, with its stock clients. Each call insists until Kafka has done it. Thread-safe. */
public final class Administrator implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    private final Kafka kafka;
    private final Admin admin;

    public Administrator(Kafka kafka) {
        this.kafka = kafka;
        admin = Admin.create(kafka.settings(Map.of("request.timeout.ms", 4000, "default.api.timeout.ms", 8000)));
    }

    /** Every partition of every topic, and where its copies are. */
    public Map<TopicPartition, TopicPartitionInfo> placement() {
        Map<TopicPartition, TopicPartitionInfo> placement = new HashMap<>();
        insist(
                        "describe its topics",
                        () -> admin.describeTopics(admin.listTopics().names().get())
                                .allTopicNames()
                                .get())
                .forEach((topic, described) -> described
                        .partitions()
                        .forEach(each -> placement.put(new TopicPartition(topic, each.partition()), each)));
        return placement;
    }

    public void awaitEveryCopy() {
        until(
                "every copy is in sync",
                () -> placement().values().stream()
                        .allMatch(each -> each.isr().size() == each.replicas().size()));
    }

    public void awaitCopiesInSync(Set<TopicPartition> partitions, int copies) {
        until(
                copies + " copies are in sync",
                () -> placementOf(partitions).allMatch(each -> each.isr().size() == copies));
    }

    /** Waits until these have no leader, and has Kafka elect a broker that was not in sync. */
    public void electUncleanly(Set<TopicPartition> partitions, int broker) {
        until("broker " + broker + " is elected", () -> {
            admin.electLeaders(ElectionType.UNCLEAN, partitions).partitions().get();
            return placementOf(partitions)
                    .allMatch(each -> each.leader() != null && each.leader().id() == broker);
        });
    }

    private Stream<TopicPartitionInfo> placementOf(Set<TopicPartition> partitions) {
        return placement().entrySet().stream()
                .filter(each -> partitions.contains(each.getKey()))
                .map(Map.Entry::getValue);
    }

    /** Moves partitions to these brokers, and makes the first of each its leader. */
    public void reassign(Map<TopicPartition, List<Integer>> brokers) {
        if (brokers.isEmpty()) {
            return;
        }
        Map<TopicPartition, Optional<NewPartitionReassignment>> moves = new HashMap<>();
        brokers.forEach((partition, ids) -> moves.put(partition, Optional.of(new NewPartitionReassignment(ids))));
        insist(
                "reassign partitions",
                () -> admin.alterPartitionReassignments(moves).all().get());
        until("the partitions have moved", () -> {
            Map<TopicPartition, TopicPartitionInfo> now = placement();
            admin.electLeaders(ElectionType.PREFERRED, brokers.keySet())
                    .partitions()
                    .get();
            return brokers.entrySet().stream().allMatch(each -> isOn(now.get(each.getKey()), each.getValue()));
        });
    }

    /** Has a broker lead these topics and no others. No copy moves. */
    public void makeLeader(int broker, Predicate<String> topics) {
        Map<TopicPartition, List<Integer>> orders = new HashMap<>();
        placement().forEach((partition, copies) -> {
            List<Integer> order = new ArrayList<>(
                    copies.replicas().stream().map(node -> node.id()).toList());
            order.remove(Integer.valueOf(broker));
            order.add(topics.test(partition.topic()) ? 0 : order.size(), broker);
            orders.put(partition, order);
        });
        reassign(orders);
    }

    public Map<TopicPartition, Long> ends(Collection<TopicPartition> partitions) {
        return offsets(partitions, OffsetSpec.latest());
    }

    public Map<TopicPartition, Long> starts(Collection<TopicPartition> partitions) {
        return offsets(partitions, OffsetSpec.earliest());
    }

    /** Whether the partition's leader has any memory of a producer. */
    public boolean remembers(TopicPartition partition, long producerId) {
        return producersOf(partition).stream().anyMatch(producer -> producer.producerId() == producerId);
    }

    public boolean remembersAnyone(TopicPartition partition) {
        return !producersOf(partition).isEmpty();
    }

    private List<ProducerState> producersOf(TopicPartition partition) {
        return insist(
                        "describe producers",
                        () -> admin.describeProducers(List.of(partition))
                                .partitionResult(partition)
                                .get())
                .activeProducers();
    }

    /** Whether any record from an offset on has been deleted or compacted. Nobody may have used transactions there. */
    public boolean hasGapFrom(TopicPartition partition, long offset) {
        long end = ends(List.of(partition)).getOrDefault(partition, 0L);
        return offset < end
                && read(Map.of(partition, offset)).stream()
                                .filter(record -> record.offset() < end)
                                .count()
                        < end - offset;
    }

    public void deleteBelow(Map<TopicPartition, Long> offsets) {
        Map<TopicPartition, RecordsToDelete> doomed = new HashMap<>();
        offsets.forEach((partition, offset) -> doomed.put(partition, RecordsToDelete.beforeOffset(offset)));
        insist("delete records", () -> admin.deleteRecords(doomed).all().get());
    }

    /** An empty value takes a setting back to its default. */
    public void configure(Collection<String> topics, Map<String, String> settings) {
        alter(
                topics.stream()
                        .map(topic -> new ConfigResource(ConfigResource.Type.TOPIC, topic))
                        .toList(),
                settings);
    }

    public void configureBrokers(Map<String, String> settings) {
        alter(List.of(new ConfigResource(ConfigResource.Type.BROKER, "")), settings);
    }

    /** For the job's clients, by their id. */
    public void setQuota(String name, double limit) {
        var change = new ClientQuotaAlteration(
                new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, "tidewater")),
                List.of(new ClientQuotaAlteration.Op(name, limit)));
        insist(
                "set a quota",
                () -> admin.alterClientQuotas(List.of(change)).all().get());
    }

    /** With the settings that the engine would give them, but for these. */
    public void create(Collection<String> topics, int partitions, Map<String, String> settings) {
        Map<String, String> all = new HashMap<>(Map.of("cleanup.policy", "delete", "max.message.bytes", "2162688"));
        all.putAll(settings);
        List<NewTopic> wanted = topics.stream()
                .map(topic -> new NewTopic(topic, partitions, (short) 3).configs(all))
                .toList();
        until("topics " + topics + " exist", () -> {
            var _ = admin.createTopics(wanted);
            return admin.listTopics().names().get().containsAll(topics);
        });
    }

    public void delete(Collection<String> topics) {
        until("topics " + topics + " are gone", () -> {
            var _ = admin.deleteTopics(topics);
            return Collections.disjoint(admin.listTopics().names().get(), topics);
        });
    }

    public void grow(String topic, int partitions) {
        until("topic " + topic + " has grown", () -> {
            var _ = admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(partitions)));
            return placement().containsKey(new TopicPartition(topic, partitions - 1));
        });
    }

    /** The records that these partitions still hold from each of these offsets on. Nobody may be writing to them. */
    public List<ConsumerRecord<String, String>> read(Map<TopicPartition, Long> from) {
        Map<TopicPartition, Long> ends = ends(from.keySet());
        List<ConsumerRecord<String, String>> records = new ArrayList<>();
        try (KafkaConsumer<String, String> consumer = Follower.connect(kafka)) {
            consumer.assign(from.keySet());
            starts(from.keySet())
                    .forEach((partition, start) ->
                            consumer.seek(partition, Math.max(start, from.getOrDefault(partition, 0L))));
            until("the topics are read", () -> {
                consumer.poll(Duration.ofMillis(100)).forEach(records::add);
                return ends.entrySet().stream().allMatch(end -> consumer.position(end.getKey()) >= end.getValue());
            });
        }
        return records;
    }

    /** Writes the keys of these records again, as another writer would. */
    public void overwrite(Collection<ConsumerRecord<String, String>> records) {
        write(records.stream()
                .map(old -> new ProducerRecord<>(
                        old.topic(), old.partition(), Objects.requireNonNullElse(old.key(), ""), ""))
                .toList());
    }

    /** These are in no record, and a {@link Follower} passes over them. */
    @SuppressWarnings("FutureReturnValueIgnored") // Whoever writes goes on to wait for the effect.
    public void write(List<ProducerRecord<String, String>> records) {
        try (KafkaProducer<String, String> producer = Producer.connect(kafka)) {
            for (ProducerRecord<String, String> record : records) {
                record.headers().add(Follower.FOREIGN_HEADER, new byte[0]);
                producer.send(record);
            }
        }
    }

    /** Waits for something that Kafka does by itself. If it never does, the run means nothing. */
    public static void until(String what, Callable<Boolean> condition) {
        insist("see to it that " + what, () -> {
            if (!condition.call()) {
                throw new TimeoutException("it has not happened");
            }
            return true;
        });
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
    }

    private static boolean isOn(@Nullable TopicPartitionInfo partition, List<Integer> brokers) {
        return partition != null
                && partition.replicas().stream().map(node -> node.id()).toList().equals(brokers)
                && partition.isr().size() == brokers.size()
                && partition.replicas().getFirst().equals(partition.leader());
    }

    private Map<TopicPartition, Long> offsets(Collection<TopicPartition> partitions, OffsetSpec which) {
        Map<TopicPartition, OffsetSpec> asked = partitions.stream().collect(toMap(each -> each, _ -> which));
        return insist("list offsets", () -> admin.listOffsets(asked).all().get()).entrySet().stream()
                .collect(toMap(Map.Entry::getKey, each -> each.getValue().offset()));
    }

    private void alter(List<ConfigResource> resources, Map<String, String> settings) {
        Collection<AlterConfigOp> changes = settings.entrySet().stream()
                .map(each -> new AlterConfigOp(
                        new ConfigEntry(each.getKey(), each.getValue()),
                        each.getValue().isEmpty() ? AlterConfigOp.OpType.DELETE : AlterConfigOp.OpType.SET))
                .toList();
        var all = resources.stream().collect(toMap(each -> each, _ -> changes));
        insist("set " + settings, () -> admin.incrementalAlterConfigs(all).all().get());
    }

    private static <T> T insist(String what, Callable<T> attempt) {
        long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
        while (true) {
            try {
                return attempt.call();
            } catch (Exception e) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw new IllegalStateException("the checker could not make Kafka " + what + ": " + e, e);
                }
                Routine.sleep(200);
            }
        }
    }
}
