package dev.tidewater.adapters.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Topics;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three brokers in three zones. Broker 1 leads, and the reader is beside broker 2. Only a leader's answer has a serving epoch. */
class NearbyReadsIT {
    private static final Partition EVENTS = new Partition("events", 0);
    private static final Partition ROWS = new Partition("rows", 0);
    private static final Job JOB = Job.reading("events", Codecs.STRING, Codecs.STRING)
            .process((_, _, _) -> {})
            .then(Job.reading("rows", Codecs.STRING, Codecs.STRING)
                    .takingTombstones()
                    .process((_, _, _) -> {}));

    private KafkaFixture kafka;
    private KafkaLog reader;

    @Test
    void aFollowerGivesRecordsAndTheLeaderSaysEverythingElse(@TempDir Path directory) throws Exception {
        assumeFalse(BrokerProcess.isKafka39(), "followers older than Kafka 4.1 are never read");
        try (KafkaFixture cluster = new KafkaFixture(directory, 3, "broker.rack=zone-{id}")) {
            kafka = cluster;
            Map<Integer, List<Integer>> replicas = Map.of(0, List.of(1, 2, 3));
            kafka.admin
                    .createTopics(List.of(new NewTopic("events", replicas), new NewTopic("rows", replicas)))
                    .all()
                    .get();
            for (Partition partition : List.of(EVENTS, EVENTS, ROWS, ROWS)) {
                await().until(() ->
                        kafka.<Long>call(then -> kafka.log.append(partition, new byte[1], then)) instanceof Result.Ok);
            }
            try (KafkaLog _ = connect()) {
                int epoch = ok(read(EVENTS, 0, Records.NO_EPOCH)).leaderEpoch();
                awaitTheFollower(epoch);
                assertThat(ok(read(EVENTS, 1, Records.NO_EPOCH)).servingEpoch())
                        .as("a first read")
                        .isNotNegative();
                assertThat(ok(read(ROWS, 1, epoch)).servingEpoch())
                        .as("a table")
                        .isNotNegative();

                long end = ok(read(EVENTS, 0, Records.NO_EPOCH)).endOffset();
                Records atTheEnd = ok(read(EVENTS, end, epoch));
                assertThat(atTheEnd.count()).isZero();
                assertThat(atTheEnd.servingEpoch()).as("the end").isNotNegative();
                awaitTheFollower(epoch);

                kafka.brokers.get(1).kill();
                Records afterTheKill = ok(read(EVENTS, 1, epoch));
                assertThat(afterTheKill.offsets()[0]).isEqualTo(1);
                assertThat(afterTheKill.servingEpoch())
                        .as("with the follower dead")
                        .isNotNegative();
            }
        }
    }

    private KafkaLog connect() {
        Map<String, String> config = new HashMap<>(kafka.config);
        config.put("client.rack", "zone-2");
        reader = KafkaLog.connect(config, kafka.loop);
        reader.readNearby(new Topics("job"), JOB);
        return reader;
    }

    private void awaitTheFollower(int epoch) {
        Records records = await().atMost(Duration.ofMinutes(2))
                .until(() -> ok(read(EVENTS, 1, epoch)), it -> it.servingEpoch() == Records.NO_EPOCH);
        assertThat(records.count()).isPositive();
        assertThat(records.offsets()[0]).isEqualTo(1);
    }

    private Result<Records> read(Partition partition, long offset, int epoch) {
        return kafka.call(then -> reader.readOn(partition, offset, epoch, 1 << 20, then));
    }

    private static Records ok(Result<Records> result) {
        assertThat(result).isInstanceOf(Result.Ok.class);
        return ((Result.Ok<Records>) result).value();
    }
}
