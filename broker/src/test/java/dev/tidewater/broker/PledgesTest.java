package dev.tidewater.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.MetadataProvenance;
import org.apache.kafka.image.loader.SnapshotManifest;
import org.junit.jupiter.api.Test;

class PledgesTest {
    private static final long TERM = 1000;

    private long now = -5000;
    private final Pledges pledges = new Pledges(1, Duration.ofNanos(TERM), () -> now);
    private final Pledger second = new Pledger(2, Duration.ofNanos(TERM), () -> now, nanos -> now += nanos);

    @Test
    void theyAreHeldOnlyWithTheWordOfEveryPossibleSuccessor() {
        assertThat(pledges.areHeld()).isFalse();
        pledges.require(Set.of(2, 3));
        pledges.received(2, now);
        assertThat(pledges.areHeld()).isFalse();
        pledges.received(3, now);
        assertThat(pledges.areHeld()).isTrue();
        pledges.require(Set.of(2, 3, 4));
        assertThat(pledges.areHeld()).isFalse();
    }

    @Test
    void aReplicaThatIsOutOfSyncIsAskedTooSinceAnUncleanElectionCanChooseIt() {
        Uuid topic = Uuid.randomUuid();
        MetadataDelta delta =
                new MetadataDelta.Builder().setImage(MetadataImage.EMPTY).build();
        delta.replay(new TopicRecord().setName("in").setTopicId(topic));
        delta.replay(new PartitionRecord()
                .setTopicId(topic)
                .setLeader(1)
                .setReplicas(List.of(1, 2, 3))
                .setIsr(List.of(1, 2)));

        pledges.onMetadataUpdate(
                delta, delta.apply(MetadataProvenance.EMPTY), new SnapshotManifest(MetadataProvenance.EMPTY, 0));

        assertThat(pledges.successors()).containsExactlyInAnyOrder(2, 3);
    }

    @Test
    void anAnswerThatWaitedDuringAPauseOrComesFromTheFutureIsWorthNothing() {
        pledges.require(Set.of(2));
        long asked = now;
        now += TERM;
        pledges.received(2, asked);
        pledges.received(2, now + 1);
        assertThat(pledges.areHeld()).isFalse();
    }

    @Test
    void noneIsGivenBeforeTheMetadataIsKnownNorToABrokerThatHasMissedAnElection() {
        assertThat(second.pledge(100)).isFalse();
        second.elected(7);
        assertThat(second.pledge(6)).isFalse();
        assertThat(second.pledge(7)).isTrue();
    }

    @Test
    void aSuccessorTakesOverOnlyOnceItsPledgeHasRunOut() {
        second.elected(7);
        pledges.require(Set.of(2));
        assertThat(second.pledge(7)).isTrue();
        pledges.received(2, now);
        assertThat(pledges.areHeld()).isTrue();

        second.elected(8);

        assertThat(pledges.areHeld()).isFalse();
    }

    @Test
    void askingWithoutEndHoldsAnElectionUpForOneTermOnly() {
        Pledger[] pestered = new Pledger[1];
        pestered[0] = new Pledger(2, Duration.ofNanos(TERM), () -> now, _ -> {
            now++;
            pestered[0].pledge(Long.MAX_VALUE);
        });
        pestered[0].pledge(Long.MAX_VALUE);
        long before = now;

        pestered[0].elected(7);

        assertThat(now - before).isBetween(TERM, TERM + TERM / 10);
    }

    @Test
    void anElectionWaitsForNothingIfNobodyHasAsked() {
        long before = now;
        second.elected(7);
        assertThat(now).isEqualTo(before);
    }
}
