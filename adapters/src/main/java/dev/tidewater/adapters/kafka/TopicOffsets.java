package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.TopicId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/** Where each partition of a topic begins or ends, as a consumer of committed records would be told. */
public record TopicOffsets(TopicId id, Map<Integer, Long> byPartition) {
    /** @throws KafkaSetupException if the topic does not exist, or Kafka fails */
    public static TopicOffsets fetch(Map<String, String> clientConfig, String topic, boolean latest) {
        try (Admin admin = Admin.create(new HashMap<String, Object>(clientConfig))) {
            TopicDescription description = Objects.requireNonNull(
                    admin.describeTopics(List.of(topic)).allTopicNames().get().get(topic));
            Map<TopicPartition, OffsetSpec> wanted = new HashMap<>();
            description
                    .partitions()
                    .forEach(info -> wanted.put(
                            new TopicPartition(topic, info.partition()),
                            latest ? OffsetSpec.latest() : OffsetSpec.earliest()));
            Map<Integer, Long> offsets = new TreeMap<>();
            admin.listOffsets(wanted, new ListOffsetsOptions(IsolationLevel.READ_COMMITTED))
                    .all()
                    .get()
                    .forEach((partition, found) -> offsets.put(partition.partition(), found.offset()));
            return new TopicOffsets(Leader.idOf(description.topicId()), offsets);
        } catch (KafkaException | ExecutionException e) {
            throw new KafkaSetupException("cannot find the offsets of topic " + topic + ": " + e.getMessage());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new KafkaSetupException("interrupted while asking for the offsets of topic " + topic);
        }
    }
}
