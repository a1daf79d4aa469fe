package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Partition;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.jspecify.annotations.Nullable;

/** Writes the offsets of a consumer group that has no members. Nothing of Tidewater's reads them back. */
public final class GroupOffsets {
    private static final int TIMEOUT_MILLIS = 10_000;

    private final Map<String, String> clientConfig;
    private final String group;
    private @Nullable Admin admin;

    public GroupOffsets(Map<String, String> clientConfig, String group) {
        this.clientConfig = clientConfig;
        this.group = group;
    }

    /** Blocks for one request, and returns why that failed, if it did. Some of the offsets may have been written even so. */
    public Optional<String> write(Map<Partition, Long> offsets) throws InterruptedException {
        Map<TopicPartition, OffsetAndMetadata> asKafkas = new HashMap<>();
        offsets.forEach((partition, offset) ->
                asKafkas.put(new TopicPartition(partition.topic(), partition.index()), new OffsetAndMetadata(offset)));
        admin = admin != null ? admin : Admin.create(new HashMap<>(clientConfig));
        try {
            admin.alterConsumerGroupOffsets(
                            group, asKafkas, new AlterConsumerGroupOffsetsOptions().timeoutMs(TIMEOUT_MILLIS))
                    .all()
                    .get();
            return Optional.empty();
        } catch (ExecutionException e) {
            // Kafka's client goes on failing for minutes after a login was rejected.
            admin.close(Duration.ZERO);
            admin = null;
            return Optional.of(
                    switch (e.getCause()) {
                        case GroupAuthorizationException _ -> "the job's Kafka user needs Read on that group";
                        case UnknownMemberIdException _ -> "that group has consumers of its own";
                        case null, default -> String.valueOf(e.getMessage());
                    });
        }
    }
}
