package dev.tidewater.adapters.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Outages that stop a topic's senders, and not the reads of its first partition. */
class RefusedWritesIT {
    private static final List<NewTopic> TOPICS = List.of(
            topic("needs-three", List.of(1, 2, 3), List.of(2, 1, 3), 3),
            topic("needs-two", List.of(1, 2, 3), List.of(2, 1, 3), 2),
            topic("loses-a-partition", List.of(1), List.of(3), 1));

    @Test
    void noPartitionIsIdleWhileItsTopicTakesNoWrites(@TempDir Path directory) throws Exception {
        try (KafkaFixture kafka = new KafkaFixture(directory, 3)) {
            kafka.admin.createTopics(TOPICS).all().get();
            awaitIdle(kafka, "needs-three", "needs-two", "loses-a-partition");

            kafka.brokers.getLast().stop();
            awaitIdle(kafka, "needs-two");

            kafka.brokers.getLast().restart();
            awaitIdle(kafka, "needs-three", "needs-two", "loses-a-partition");
        }
    }

    private static void awaitIdle(KafkaFixture kafka, String... topics) {
        await().atMost(Duration.ofSeconds(90))
                .untilAsserted(() -> assertThat(TOPICS)
                        .map(NewTopic::name)
                        .filteredOn(topic -> mayBeIdle(kafka, topic))
                        .containsExactly(topics));
    }

    private static boolean mayBeIdle(KafkaFixture kafka, String topic) {
        return kafka.<Log.Extent>call(then -> kafka.log.idleExtent(new Partition(topic, 0), 2, then))
                instanceof Result.Ok;
    }

    private static NewTopic topic(String name, List<Integer> first, List<Integer> second, int minInSync) {
        return new NewTopic(name, Map.of(0, first, 1, second))
                .configs(Map.of("min.insync.replicas", Integer.toString(minInSync)));
    }
}
