package dev.tidewater.adapters.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** With five voters, those that a stale one hears from may be stale too. */
class FiveVotersIT {
    private static final Duration PATIENCE = Duration.ofSeconds(120);

    @TempDir
    Path directory;

    @Test
    void twoOldDisksWaitForTheOnlyVoterThatHasWhatTheyForgot() throws Exception {
        assumeFalse(BrokerProcess.isKafka39(), "disks are not checked on Kafka 3.9");
        try (KafkaFixture kafka = new KafkaFixture(directory, 5)) {
            List<BrokerProcess> old = kafka.brokers.subList(0, 2);
            BrokerProcess whole = kafka.brokers.get(2);
            List<BrokerProcess> behind = kafka.brokers.subList(3, 5);
            behind.forEach(BrokerProcess::kill);
            for (BrokerProcess broker : old) {
                broker.copyDiskTo(snapshotOf(broker));
            }
            NewTopic topic = new NewTopic("events", Map.of(0, List.of(1, 2, 3)));
            await().atMost(PATIENCE).ignoreExceptions().until(() -> {
                try (Admin admin = Admin.create(new HashMap<String, Object>(kafka.config))) {
                    admin.createTopics(List.of(topic));
                    return admin.listTopics().names().get(10, TimeUnit.SECONDS).contains(topic.name());
                }
            });
            kafka.brokers.forEach(BrokerProcess::kill);

            for (BrokerProcess broker : behind) {
                broker.launch();
            }
            for (BrokerProcess broker : old) {
                broker.restoreDisk(snapshotOf(broker));
                broker.launch();
            }
            for (BrokerProcess broker : old) {
                await().atMost(PATIENCE).until(() -> broker.isServing() || broker.hasPrinted("Waiting: brokers [3] "));
            }
            whole.launch();

            old.forEach(BrokerProcess::awaitServing);
            try (Admin admin =
                    Admin.create(Map.of("bootstrap.servers", old.getFirst().address()))) {
                assertThat(admin.listTopics().names().get()).contains(topic.name());
            }
        }
    }

    private Path snapshotOf(BrokerProcess broker) {
        return directory.resolve("snapshot-" + broker.address().replace(':', '-'));
    }
}
