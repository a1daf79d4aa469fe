package dev.tidewater.adapters.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class NearbyReplicasTest {
    private static final Partition EVENTS = new Partition("events", 0);
    private static final Uuid ID = new Uuid(1, 2);
    private static final Leader LEADER = new Leader(EVENTS, ID, new Endpoint("b1", 1), 7);

    /** A read from offset 4 that has passed five offsets. */
    private static final Records SOME = FetchedRecords.none(9, 9);

    private long nowMillis;
    private int partitions = 1;
    private NearbyReplicas nearby = new NearbyReplicas(Optional.of("zone-2"), () -> nowMillis);

    @Test
    void onlyAFollowerThatIsInSyncUnderTheSameDistantLeaderIsChosen() {
        learn(1, 1, 2, 3);
        assertThat(nearby.insteadOf(LEADER).orElseThrow().broker().host()).isEqualTo("b2");
        assertThat(nearby.insteadOf(new Leader(EVENTS, ID, LEADER.broker(), 8))).isEmpty();
        assertThat(nearby.insteadOf(new Leader(EVENTS, new Uuid(3, 4), LEADER.broker(), 7)))
                .isEmpty();

        learn(1, 1, 3);
        assertThat(nearby.insteadOf(LEADER)).isEmpty();
        learn(2, 1, 2, 3);
        assertThat(nearby.insteadOf(LEADER)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"events, 65, true", "events, 64, false", "other, 65, false"})
    void aZoneStandsForTheRackOnlyInAWideTopicBetweenStages(String betweenStages, int count, boolean isNearby) {
        nearby = new NearbyReplicas(Optional.empty(), () -> nowMillis);
        nearby.assumeRack("zone-2", List.of(betweenStages));
        partitions = count;
        learn(1, 1, 2, 3);

        assertThat(nearby.insteadOf(LEADER).isPresent()).isEqualTo(isNearby);
    }

    @Test
    void aRackGoesBeforeAZone() {
        nearby.assumeRack("zone-3", List.of());
        learn(1, 1, 2, 3);

        assertThat(nearby.insteadOf(LEADER).orElseThrow().broker().host()).isEqualTo("b2");
    }

    static Stream<Result<Records>> answersThatOnlyALeaderMayGive() {
        return Stream.of(
                Result.ok(FetchedRecords.none(4, 4)),
                Result.ok(SOME.withFlaws(List.of(new Records.Flaw(Records.Flaw.Kind.REMOVED, 5, 6)))),
                Result.ok(SOME.withSeal(new Records.Seal(1, 1))),
                Result.failed(Result.Fault.TRUNCATED, "cut back"),
                Result.failed(Result.Fault.TRIMMED, "deleted"),
                Result.failed(Result.Fault.DAMAGED, "a bad checksum"));
    }

    @ParameterizedTest
    @MethodSource("answersThatOnlyALeaderMayGive")
    void anyAnswerButRecordsSendsReadsToTheLeaderForAWhile(Result<Records> answer) {
        learn(1, 1, 2, 3);
        assertThat(nearby.accept(EVENTS, 4, Result.ok(SOME))).isPresent();

        assertThat(nearby.accept(EVENTS, 4, answer)).isEmpty();

        assertThat(nearby.insteadOf(LEADER)).isEmpty();
        nowMillis += 60_000;
        assertThat(nearby.insteadOf(LEADER)).isPresent();
    }

    private void learn(int leader, Integer... inSync) {
        MetadataResponseData metadata = new MetadataResponseData();
        for (int id = 1; id <= 3; id++) {
            metadata.brokers()
                    .add(new MetadataResponseBroker()
                            .setNodeId(id)
                            .setHost("b" + id)
                            .setPort(1)
                            .setRack("zone-" + id));
        }
        MetadataResponsePartition partition = new MetadataResponsePartition()
                .setLeaderId(leader)
                .setLeaderEpoch(7)
                .setIsrNodes(List.of(inSync));
        metadata.topics()
                .add(new MetadataResponseTopic()
                        .setName(EVENTS.topic())
                        .setTopicId(ID)
                        .setPartitions(Collections.nCopies(partitions, partition)));
        nearby.allow(List.of(EVENTS.topic()));
        nearby.learn(metadata);
    }
}
