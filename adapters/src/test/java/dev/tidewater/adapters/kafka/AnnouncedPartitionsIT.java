package dev.tidewater.adapters.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Kafka's controller speaks for one silent broker, on whether a topic has grown. */
@Timeout(240)
class AnnouncedPartitionsIT {
    /** No other controller is elected until the voters have missed theirs for this long. It gives up by itself only later. */
    private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(3);

    @TempDir
    Path directory;

    @Test
    void theControllerSpeaksForASilentBrokerOnlyWhileItHasItsQuorum() throws Exception {
        try (KafkaFixture kafka = new KafkaFixture(
                directory,
                3,
                BrokerProcess.WITHOUT_LEASE,
                "broker.session.timeout.ms=120000",
                "controller.quorum.fetch.timeout.ms=" + FETCH_TIMEOUT.toMillis())) {
            Partition next = new Partition(kafka.createTopic(2), 2);
            assertThat(isAnnounced(kafka, kafka.log, next)).isEqualTo(Result.ok(false));

            BrokerProcess silent = followers(kafka).getFirst();
            silent.signal("STOP");
            assertThat(isAnnounced(kafka, kafka.log, next)).isEqualTo(Result.ok(false));
            silent.signal("CONT");

            silent.stop();
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> kafka.admin.describeCluster().nodes().get().size() == 2);
            KafkaLog ofTwoBrokers = kafka.logWithClockOffBy(Duration.ZERO);
            assertThat(isAnnounced(kafka, ofTwoBrokers, next)).isEqualTo(Result.ok(false));
            List<BrokerProcess> voters = followers(kafka);
            voters.remove(silent);
            voters.getFirst().signal("STOP");
            Thread.sleep(FETCH_TIMEOUT);

            assertThat(kafka.<Boolean>call(then -> ofTwoBrokers.isAnnounced(next, then)))
                    .isInstanceOf(Result.Failed.class);
        }
    }

    private static List<BrokerProcess> followers(KafkaFixture kafka) throws Exception {
        List<BrokerProcess> others = new ArrayList<>(kafka.brokers);
        others.remove(kafka.admin.describeMetadataQuorum().quorumInfo().get().leaderId() - 1);
        return others;
    }

    private static Result<Boolean> isAnnounced(KafkaFixture kafka, KafkaLog log, Partition partition) {
        return LoneCopyIT.answerTo(kafka, then -> log.isAnnounced(partition, then));
    }
}
