package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.controller.storage.ControlCopies;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.engine.storage.savepoint.OneFile;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.ports.SimLoop;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Weather;
import java.io.IOException;
import java.time.Duration;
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

        recoverFromAnEmptyControlLog();

        assertRight(4);
        assertThat(problems()).isEmpty();
    }

    @Test
    void aRecoveryFencesWorkersThatStillRunAndCanBeRepeated() {
        for (int round = 1; round <= 2; round++) {
            count(200);
            recoverFromAnEmptyControlLog();
            count(1);

            assertRight(2 + 201 * round);
            assertThat(problems()).isEmpty();
        }
    }

    @Test
    void aRecoveryIsRefusedIfRangesHaveMovedSinceTheCopy() throws IOException {
        pass(10);
        String old = copies().getFirst();
        byte[] bytes = cluster.store().bytesOf(old).orElseThrow();
        restart(cluster.workers());
        pass(10);
        count(1);
        cluster.controllers().forEach(Machine::kill);
        copies().forEach(cluster.store().names()::remove);
        cluster.store().connect("operator").upload(old, new OneFile(bytes), bytes.length);

        recoverFromAnEmptyControlLog();

        assertThat(refusal()).contains("cannot recover", "Only a savepoint");
        count(1);
        assertRight(4);
    }

    @Test
    void aRecoveryIsNotRefusedForATrimThatTheCopyCouldNotHearOf() {
        Machine spare = cluster.addWorker("spare");
        pass(20);
        Runnable mend = world.weather().raise(Weather.Mishap.STORE_ERROR, 1);
        spare.kill();
        pass(3 * scenario.settings().collectionInterval().toSeconds() + 10);
        cluster.controllers().forEach(Machine::kill);
        mend.run();

        recoverFromAnEmptyControlLog();
        count(1);

        assertRight(3);
        assertThat(problems()).isEmpty();
    }

    @Test
    void aLostCopyOfTheControlLogIsMadeAgain() {
        pass(60);
        copies().forEach(cluster.store().names()::remove);
        pass(3 * scenario.settings().collectionInterval().toSeconds() + 10);
        assertThat(copies()).hasSize(1);

        recoverFromAnEmptyControlLog();
        count(1);

        assertRight(3);
    }

    @Test
    void refusalsLeadToTheJobThatHasTheJournal() throws IOException {
        pass(10);
        String instance = copies().getFirst().split("\\.", 2)[0];
        String abandoned = instance.replaceFirst("[0-9a-f]{16}$", "0".repeat(16));
        for (String name : List.copyOf(cluster.store().names())) {
            if (name.startsWith(instance + ".marker.")) {
                cluster.store()
                        .connect("operator")
                        .upload(name.replace(instance, abandoned), new OneFile(new byte[1]), 1);
            }
        }
        cluster.controllers().forEach(Machine::kill);
        cluster.kafka().empty(Cluster.TOPICS.control());
        cluster.controllers().forEach(cluster::boot);
        pass(30);
        assertThat(refusal()).contains("--recover-job " + instance);

        cluster.recover(abandoned);
        restart(cluster.controllers());
        pass(30);
        assertThat(refusal()).contains("--recover-job " + instance).doesNotContain("delete");

        cluster.recover(instance);
        restart(cluster.controllers());
        pass(60);
        count(1);
        assertRight(3);
    }

    @Test
    void aCopyOfTheControlLogWithAFlippedBitIsMadeAgain() throws IOException {
        pass(30);
        String name = copies().getFirst();
        byte[] damaged = cluster.store().bytesOf(name).orElseThrow().clone();
        damaged[damaged.length / 2] ^= 1;
        cluster.store().names().remove(name);
        cluster.store().connect("rot").upload(name, new OneFile(damaged), damaged.length);
        pass(90);

        recoverFromAnEmptyControlLog();
        count(1);

        assertRight(3);
        assertThat(refusal()).startsWith("[Ok");
    }

    private String refusal() {
        List<Result<JobStatus>> answers = new ArrayList<>();
        cluster.connect(new SimLoop(world, "asker")).status(answers::add);
        pass(30);
        return answers.toString();
    }

    private List<String> copies() {
        return cluster.store().names().stream().filter(ControlCopies::isCopy).toList();
    }

    private void recoverFromAnEmptyControlLog() {
        cluster.controllers().forEach(Machine::kill);
        cluster.kafka().empty(Cluster.TOPICS.control());
        cluster.recover(copies().getFirst().split("\\.", 2)[0]);
        cluster.controllers().forEach(cluster::boot);
        pass(60);
    }

    @Test
    void aLostJournalCanBeReplacedIfTheStoreHasAllTheState() {
        pass(3 * scenario.settings().snapshotAge().toSeconds());
        assertThat(cluster.store().runs()).isNotEmpty();
        cluster.machines().forEach(Machine::kill);
        cluster.kafka().empty(Cluster.TOPICS.journal());
        cluster.machines().forEach(cluster::boot);
        pass(30);

        assertThat(order(new Remedy.ReplaceJournal()).text()).contains("--go-back");
        goBackAndCountOne();

        assertRight(3);
    }

    @Test
    void aJournalThatIsLostAfterAnOrderlyStopCanBeReplacedByGoingBack() {
        int events = (int) (3 * scenario.settings().snapshotAge().toSeconds()) + 7;
        count(events);
        stopInOrderAndLoseTheJournal();

        assertThat(problems()).anyMatch(problem -> problem.contains("--go-back"));
        RemedyAnswer plain = order(new Remedy.ReplaceJournal());
        assertThat(plain.kind()).isEqualTo(RemedyAnswer.Kind.REFUSED);
        assertThat(plain.text()).contains("--go-back");
        goBackAndCountOne();

        assertThat(counts().stream().distinct()).isEqualTo(upTo(events + 3));
        assertThat(counts().getLast()).isEqualTo(events + 3);
    }

    private void stopInOrderAndLoseTheJournal() {
        cluster.workers().forEach(worker -> worker.terminate(Duration.ofMinutes(1), _ -> {}));
        // Long enough for the collector to delete whatever it does not spare.
        pass(3 * scenario.settings().collectionInterval().toSeconds() + 10);
        assertThat(operator.status().orElseThrow().workers()).isEmpty();
        cluster.controllers().forEach(Machine::kill);
        cluster.kafka().empty(Cluster.TOPICS.journal());
        cluster.machines().forEach(cluster::boot);
        pass(30);
    }

    @Test
    void aBusyRangeGoesBackToItsLastSnapshotAndCountsEachEventOnce() {
        int events = (int) (10 * scenario.settings().snapshotAge().toSeconds());
        count(events);
        // The last seven events are to follow a snapshot.
        long dueBy = events + 2 * scenario.settings().snapshotAge().toSeconds();
        for (List<String> runs = cluster.store().runs();
                runs.containsAll(cluster.store().runs());
                events++) {
            assertThat((long) events).as("events before the next snapshot").isLessThan(dueBy);
            count(1);
        }
        count(7);
        events += 7;
        cluster.kafka().empty(Cluster.TOPICS.journal());
        pass(10);
        restart(cluster.workers());
        pass(30);

        goBackAndCountOne();

        assertThat(counts().stream().distinct()).isEqualTo(upTo(events + 3));
        assertThat(counts().getLast()).isEqualTo(events + 3);
        assertThat(counts().size() - (events + 3L))
                .as("repeated results")
                .isBetween(1L, 2 * scenario.settings().snapshotAge().toSeconds());
    }

    @Test
    void aWorkerThatStopsWhileTheJournalIsBeingReplacedCanBeGivenUp() {
        pass(3 * scenario.settings().snapshotAge().toSeconds());
        Runnable bringBack = cluster.kafka().takeOffline(COUNTS.topic());
        count(1);
        cluster.kafka().empty(Cluster.TOPICS.journal());
        pass(10);
        assertThat(order(new Remedy.ReplaceJournal()).kind()).isEqualTo(RemedyAnswer.Kind.APPLIED);
        pass(3 * scenario.settings().snapshotAge().toSeconds());
        restart(cluster.workers());
        pass(30);
        bringBack.run();

        goBackAndCountOne();

        assertRight(4);
    }

    @Test
    void aLostJournalIsReplacedUnderLoad() {
        replaceTheJournalWithTheClockAheadBy(0);

        assertRight(4);
    }

    @Test
    void aLostJournalIsReplacedAlthoughAWorkersClockIsStepped() {
        replaceTheJournalWithTheClockAheadBy(3_000);

        assertRight(4);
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
