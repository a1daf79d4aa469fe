package dev.tidewater.adapters.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A voter of Kafka's own quorum comes back with an empty disk, at the worst moment. */
class EmptiedVoterIT {
    private static final Duration PATIENCE = Duration.ofSeconds(90);

    /** Time to start and for many elections, of which an empty voter would grant the first. */
    private static final Duration LEADERLESS = Duration.ofSeconds(20);

    @Test
    void itDoesNotHelpAVoterThatIsBehindToLead(@TempDir Path directory) throws Exception {
        assumeFalse(BrokerProcess.isKafka39(), "an emptied voter cannot join Kafka 3.9's quorum by itself");
        try (KafkaFixture kafka = new KafkaFixture(directory, 3)) {
            // The first is the one that founds a quorum, if it takes the cluster to be new.
            BrokerProcess emptied = kafka.brokers.get(0);
            BrokerProcess behind = kafka.brokers.get(1);
            BrokerProcess complete = kafka.brokers.get(2);
            behind.kill();
            createTopic(kafka, "confirmed");
            complete.kill();
            emptied.kill();
            emptied.loseDisk();

            emptied.launch();
            behind.launch();
            await("no leader while the only whole log is away")
                    .during(LEADERLESS)
                    .atMost(LEADERLESS.multipliedBy(2))
                    .until(() -> !emptied.isServing() && !behind.isServing());
            complete.launch();
            kafka.brokers.forEach(BrokerProcess::awaitServing);

            // Now the quorum cannot do without the emptied voter.
            complete.kill();
            createTopic(kafka, "later");
            Callable<Set<String>> topics =
                    () -> kafka.admin.listTopics().names().get();
            assertThat(await().atMost(PATIENCE).ignoreExceptions().until(topics, names -> names.contains("later")))
                    .contains("confirmed");
        }
    }

    private static void createTopic(KafkaFixture kafka, String name) {
        await().atMost(PATIENCE).ignoreExceptions().until(() -> {
            kafka.admin.createTopics(List.of(new NewTopic(name, 1, (short) 1)));
            return kafka.admin.listTopics().names().get().contains(name);
        });
    }
}
