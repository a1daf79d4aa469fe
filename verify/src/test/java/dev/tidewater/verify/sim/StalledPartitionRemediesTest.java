package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.ports.SimPartition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator's ways out, while ranges have changed hands with results unpublished. */
class StalledPartitionRemediesTest extends StagedStall {
    private static final Pattern LOSS = Pattern.compile("up to (\\d+) unpublished results of w\\d for counts-0");

    /** Of the journals' leaders. A survivor's commit that gets no answer waits for its timeout, with or without a doubt. */
    private enum Election {
        NONE,
        ANSWERED,
        UNANSWERED
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void aDoubtInAFailoverHoldsOnlyItsOwnPartition(boolean afterAnElectionOfTheJournal, boolean underAnotherLeader) {
        startUnderLoad();
        failOverIntoADoubt(afterAnElectionOfTheJournal ? Election.ANSWERED : Election.NONE);
        assertThat(takeLongestWaitOfOthersMillis()).isLessThan(1_000);
        if (underAnotherLeader) {
            restart(cluster.controllers());
            pass(20);
        }
        assertThat(problems()).anyMatch(problem -> problem.contains("resume-output --topic counts"));

        resend();

        assertEveryCountOnceAndInOrder();
    }

    @Test
    void resultsThatAFencedSuccessorHadOnlyHeldBackAreNotInDoubt() {
        startUnderLoad();
        failOverIntoADoubt(Election.NONE);
        loseTheEvidence();
        restartTheOwner();
        restart(cluster.controllers());
        pass(20);

        resend();

        assertEveryCountOnceAndInOrder();
    }

    /** The range goes away and comes back. Its first results then come out, while the later ones wait for a dead worker's. */
    @Test
    void resultsThatAFencedSuccessorHadPublishedBeforeItsHoldAreNotSentAgain() {
        startUnderLoad();
        order(new Command.Rescale(1));
        pass(5);
        // With this many, the first worker cannot keep all of any partition.
        int many = 2 * PARTITIONS;
        cluster.ensureWorkers(many);
        pass(2);
        Machine first = owner();
        // A second stalled partition keeps the journal from showing any commit as published.
        Runnable otherEnd = cluster.kafka().stalls().fail(new Partition(OUTPUT, PARTITIONS - 1));
        Runnable end = cluster.kafka().stalls().fail(STALLED);
        for (int workers : List.of(many, 1)) {
            pass(1);
            order(new Command.Rescale(workers));
        }
        pass(2);
        assertThat(owner()).isSameAs(first);
        cluster.machines().stream().filter(machine -> machine != first).forEach(Machine::kill);
        SimPartition stalled = cluster.kafka().partitions(OUTPUT).get(STALLED.index());
        long before = stalled.writtenEnd();
        end.run();
        world.timeline().runUntil(() -> stalled.writtenEnd() > before, 10 * SECONDS);
        // A later commit would carry the backlog anew, without what has just been published.
        world.timeline().runFor(SECONDS / 4);

        loseTheEvidence();
        first.kill();
        otherEnd.run();
        cluster.machines().forEach(cluster::boot);
        pass(30);

        assertEveryCountOnceAndInOrder();
    }

    @Test
    void afterAnElectionThePartitionRefusesTheOldProducerBeforeASuccessorWritesThere() {
        List<String> calls = new ArrayList<>();
        cluster.tap((machine, ports) -> LogTap.around(ports, (method, arguments) -> {
            if (List.of("publish", "fenceProducer").contains(method)
                    && ((Partition) arguments[0]).withoutId().equals(STALLED)) {
                calls.add((machine.workerId() == null ? "controller " : "worker ") + method);
            }
            return true;
        }));
        startUnderLoad();
        failOverIntoADoubt(Election.UNANSWERED);
        restart(cluster.controllers());
        pass(20);
        calls.clear();

        resend();

        assertEveryCountOnceAndInOrder();
        assertThat(calls.stream().distinct())
                .containsExactly("controller publish", "controller fenceProducer", "worker publish");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aKeysResultsByAnOutputsOldPartitionsAllComeBeforeThoseByTheNew(boolean ownerDies) {
        startUnderLoad();
        Runnable end = stall();
        if (ownerDies) {
            restartTheOwner();
        } else {
            drainTheOwner();
        }
        cluster.kafka().grow(OUTPUT, 2 * PARTITIONS);
        pass(60);

        assertThat(confirm(new Remedy.AdoptPartitions(OUTPUT)).kind()).isEqualTo(RemedyAnswer.Kind.APPLIED);
        pass(20);
        restartTheOwner();
        end.run();

        assertEveryCountOnceAndInOrder();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLostJournalIsReplacedOnceTheResultsThatSomebodyStillHasAreOut(boolean ownerDies) {
        startUnderLoad();
        Runnable end = stall();
        if (ownerDies) {
            restartTheOwner();
        } else {
            drainTheOwner();
        }
        loseTheJournal();

        assertThat(confirm(new Remedy.ReplaceJournal()).kind()).isEqualTo(RemedyAnswer.Kind.APPLIED);
        pass(10);
        assertThat(world.coverage().count(CoverageMark.JOURNAL_REPLACED)).isZero();
        end.run();

        assertEveryCountOnceAndInOrder();
    }

    @Test
    void resultsThatWereOnlyInALostJournalAreGivenUpOnlyByName() {
        startUnderLoad();
        Runnable end = stall();
        Machine drained = drainTheOwner();
        loseTheJournal();
        drained.retire();
        pass(10);
        end.run();
        pass(5);
        assertThat(problems()).anyMatch(problem -> LOSS.matcher(problem).find() && problem.contains("--go-back"));
        assertThat(confirm(new Remedy.ReplaceJournal()).kind()).isEqualTo(RemedyAnswer.Kind.REFUSED);

        long price = priceOf(confirm(new Remedy.ReplaceJournal(true)));

        assertThat(countMissingOnceHealthy()).isBetween(1L, price);
    }

    @Test
    void soAreThoseThatSomebodyHasTrimmedFromTheJournalOfAnUnfinishedTerm() {
        startUnderLoad();
        Runnable end = stall();
        restartTheOwner();
        pass(60);
        SimPartition unfinished = cluster.kafka().partitions(Cluster.TOPICS.journal()).stream()
                .filter(journal -> journal.extent().end() - journal.extent().start() > 10)
                .min(Comparator.comparingLong(journal -> journal.extent().end()))
                .orElseThrow();
        unfinished.trim(unfinished.extent().end());
        restart(cluster.controllers());
        end.run();

        assertLossIsNamedAndAccepted();
    }

    @Test
    void soAreThoseThatTheJournalOfAReleasedWorkerLosesWithItsTail() {
        startUnderLoad();
        List<SimPartition> journals = cluster.kafka().partitions(Cluster.TOPICS.journal());
        Map<String, Integer> journalOfWorker = new HashMap<>();
        cluster.overhearControllers((_, message) -> {
            if (message instanceof Message.Assignment assignment) {
                journalOfWorker.put(
                        assignment.admission().info().id(),
                        assignment.admission().journal());
            }
        });
        Runnable end = stall();
        List<Long> kept = journals.stream().map(SimPartition::writtenEnd).toList();
        pass(1);
        Machine drained = drainTheOwner();

        int journal = journalOfWorker.get(drained.workerId());
        drained.retire();
        restart(cluster.controllers());
        journals.get(journal).truncate(kept.get(journal));
        end.run();

        assertLossIsNamedAndAccepted();
    }

    private void assertLossIsNamedAndAccepted() {
        pass(30);
        assertThat(problems()).anyMatch(problem -> LOSS.matcher(problem).find() && problem.contains("accept-loss"));
        assertThat(oldestUnansweredNanos(true)).isGreaterThan(30 * SECONDS);
        assertOthersKeepUp();

        long price = priceOf(confirm(new Remedy.AcceptLoss()));

        assertThat(countMissingOnceHealthy()).isBetween(1L, price);
    }

    /** The partition takes nothing from the owner, and then loses all that would show that. */
    private void failOverIntoADoubt(Election election) {
        Runnable end = cluster.kafka().stalls().fail(STALLED);
        pass(1);
        owner().kill();
        if (election != Election.NONE) {
            for (SimPartition journal : cluster.kafka().partitions(Cluster.TOPICS.journal())) {
                if (election == Election.ANSWERED) {
                    journal.failWaitingWriters();
                }
                journal.electUncleanly(0, (_, _) -> {});
            }
        }
        loseTheEvidence();
        end.run();
        pass(15);
    }

    private void loseTheEvidence() {
        SimPartition partition = cluster.kafka().partitions(OUTPUT).get(STALLED.index());
        partition.produce(
                List.of(new Entry(null, new byte[1], List.of())),
                world.timeline().wallMillis(),
                0);
        partition.trim(partition.extent().end());
        partition.rebuildFromRecords();
    }

    private void resend() {
        assertThat(confirm(new Remedy.ResumeOutput(OUTPUT, Optional.empty(), false, Optional.empty()))
                        .kind())
                .isEqualTo(RemedyAnswer.Kind.APPLIED);
    }

    /** The successors have flushed what they inherited by then. */
    private void loseTheJournal() {
        pass(40);
        cluster.kafka().empty(Cluster.TOPICS.journal());
        pass(5);
    }

    private static long priceOf(RemedyAnswer answer) {
        Matcher loss = LOSS.matcher(answer.toString());
        assertThat(answer.kind()).isEqualTo(RemedyAnswer.Kind.APPLIED);
        assertThat(loss.find()).as("%s", answer).isTrue();
        return Long.parseLong(loss.group(1));
    }
}
