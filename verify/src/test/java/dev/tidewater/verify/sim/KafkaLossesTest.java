package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.KnownBug;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.ports.SimLoop;
import dev.tidewater.verify.sim.ports.SimPartition;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Kafka loses or deletes something that the job has written, or has yet to read. */
class KafkaLossesTest extends StagedCounts {
    @BeforeEach
    void start() {
        startAndCountTwo();
    }

    @Test
    void aRestartOfEveryNodeChangesNothing() {
        restart(cluster.machines());
        count(2);
        pass(60);

        assertRight(4);
        assertThat(problems()).isEmpty();
    }

    @Test
    void eventsThatAreCompactedAwayUnreadAreNotPassedInSilence() {
        cluster.workers().forEach(Machine::kill);
        count(3);
        only(INPUT).compactByKey();
        cluster.workers().forEach(cluster::boot);
        pass(60);

        assertRight(2);
        assertThat(problems()).anyMatch(problem -> problem.contains("compaction has removed offsets 2 to 3"));
    }

    @Test
    void anOutputThatLosesItsTailIsReported() {
        assertThat(only(COUNTS.topic()).electUncleanly(1, (_, _) -> {})).isOne();
        pass(20);
        restart(cluster.workers());
        count(1);
        pass(60);

        KnownBug.expectFailure("K27", "but was: \"[1, 3]\"", () -> assertRightOrUnhealthy(3));
    }

    @Test
    void aJournalThatLosesItsTailDoublesNoResult() {
        cluster.controllers().forEach(Machine::losePower);
        pass(2);
        List<SimPartition> journals = cluster.kafka().partitions(Cluster.TOPICS.journal());
        List<Long> kept = journals.stream().map(SimPartition::writtenEnd).toList();
        count(1);
        assertRight(3);
        cluster.workers().forEach(Machine::losePower);
        pass(2);

        for (int i = 0; i < journals.size(); i++) {
            journals.get(i).truncate(kept.get(i));
        }
        cluster.machines().forEach(cluster::boot);
        pass(60);

        KnownBug.expectFailure("K12", "but was: \"[1, 2, 3, 3]\"", () -> assertRightOrUnhealthy(3));
    }

    @Test
    void aPurgedControlLogCostsNoStateWhileWorkersJournalAndStoreAreWhole() {
        cluster.controllers().forEach(Machine::kill);
        SimPartition control = only(Cluster.TOPICS.control());
        control.trim(control.extent().end());
        cluster.controllers().forEach(cluster::boot);
        count(1);
        pass(60);
        assertRight(3);

        restart(cluster.workers());
        count(1);
        pass(60);

        KnownBug.expectFailure("K6", "no controller gives a status", () -> assertRight(4));
    }

    @Test
    void aLostJournalCanBeReplacedIfTheStoreHasAllTheState() {
        pass(3 * scenario.settings().snapshotAge().toSeconds());
        assertThat(cluster.store().runs()).isNotEmpty();
        cluster.machines().forEach(Machine::kill);
        cluster.kafka().empty(Cluster.TOPICS.journal());
        cluster.machines().forEach(cluster::boot);
        pass(30);

        RemedyAnswer answer = order(new Remedy.ReplaceJournal());

        KnownBug.expectFailure(
                "K33",
                "is only in that worker",
                () -> assertThat(answer.kind()).as(answer.text()).isEqualTo(RemedyAnswer.Kind.APPLIED));
    }

    @Test
    void aLostJournalIsReplacedUnderLoad() {
        replaceTheJournalWithTheClockAheadBy(0);

        assertRight(4);
    }

    @Test
    void aLostJournalIsReplacedAlthoughAWorkersClockIsStepped() {
        replaceTheJournalWithTheClockAheadBy(3_000);

        KnownBug.expectFailure("L7", "tells the brokers' time", () -> assertRight(4));
    }

    @Test
    void aJobDoesNotStartEmptyBesideItsFilesOnTheSameKafka() {
        loseEveryTopicAndCountOneOn("");

        assertThat(counts()).isEmpty();
        List<Result<JobStatus>> answers = new ArrayList<>();
        cluster.connect(new SimLoop(world, "asker")).status(answers::add);
        pass(30);
        String instance = cluster.store().names().iterator().next().split("\\.", 2)[0];
        assertThat(answers.toString()).contains("under this name on this Kafka", "--abandon-job " + instance);

        cluster.abandon(instance);
        restart(cluster.machines());
        rescaleToOne();
        assertThat(counts()).containsExactly(1L);
    }

    @Test
    void aJobDoesNotStartEmptyBesideItsFilesOnAKafkaThatWasMadeAgain() {
        loseEveryTopicAndCountOneOn("another");

        assertThat(counts()).isEmpty();
        List<Result<JobStatus>> answers = new ArrayList<>();
        cluster.connect(new SimLoop(world, "asker")).status(answers::add);
        pass(30);
        String instance = cluster.store().names().iterator().next().split("\\.", 2)[0];
        assertThat(answers.toString()).contains("on another Kafka", "--abandon-job " + instance);

        cluster.abandon(instance);
        restart(cluster.machines());
        rescaleToOne();
        assertThat(counts()).containsExactly(1L);
    }

    private void replaceTheJournalWithTheClockAheadBy(long millis) {
        cluster.kafka().empty(Cluster.TOPICS.journal());
        count(1);
        cluster.workers().forEach(worker -> worker.loop().setWallSkewMillis(millis));
        pass(20);
        assertThat(order(new Remedy.ReplaceJournal()).kind()).isEqualTo(RemedyAnswer.Kind.APPLIED);
        count(1);
        pass(120);
    }

    private void loseEveryTopicAndCountOneOn(String kafkaCluster) {
        cluster.machines().forEach(Machine::kill);
        pass(20);
        List.of(Cluster.TOPICS.control(), Cluster.TOPICS.journal(), INPUT, COUNTS.topic(), REJECTS)
                .forEach(cluster.kafka()::empty);
        cluster.nameKafka(kafkaCluster);
        cluster.machines().forEach(cluster::boot);
        rescaleToOne();
        count(1);
        pass(30);
    }
}
