package dev.tidewater.adapters.kafka;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.GroupIdNotFoundException;

/** The offsets that a consumer group has committed, for a job that takes over from it. */
public final class CommittedOffsets {
    private CommittedOffsets() {}

    /**
     * By partition. It blocks.
     *
     * @throws IOException with what to do, if the group is unknown or still reads the topic, or Kafka does not answer
     */
    public static Map<Integer, Long> fetch(Map<String, String> clientConfig, String group, String topic)
            throws IOException {
        try (Admin admin = Admin.create(new HashMap<String, Object>(clientConfig))) {
            ConsumerGroupDescription description =
                    admin.describeConsumerGroups(List.of(group)).all().get().get(group);
            if (description != null
                    && description.members().stream()
                            .flatMap(member -> member.assignment().topicPartitions().stream())
                            .anyMatch(partition -> partition.topic().equals(topic))) {
                throw new IOException(
                        ("consumer group %1$s still reads topic %2$s, so both would process what follows its offsets. Stop its consumers. To run"
                                        + " beside them, save what 'kafka-consumer-groups --describe --group %1$s' prints, and give --start offsets:FILE")
                                .formatted(group, topic));
            }
            Map<Integer, Long> offsets = new TreeMap<>();
            admin.listConsumerGroupOffsets(group)
                    .partitionsToOffsetAndMetadata()
                    .get()
                    .forEach((partition, committed) -> {
                        if (partition.topic().equals(topic) && committed != null) {
                            offsets.put(partition.partition(), committed.offset());
                        }
                    });
            return offsets;
        } catch (ExecutionException | KafkaException e) {
            throw new IOException(
                    e.getCause() instanceof GroupIdNotFoundException
                            ? "Kafka has no consumer group " + group
                                    + "; check its name, and that its offsets have not expired"
                            : "cannot read the offsets of consumer group " + group + ": "
                                    + Objects.requireNonNullElse(e.getCause(), e)
                                            .getMessage(),
                    e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("interrupted while reading the offsets of consumer group " + group, e);
        }
    }
}
