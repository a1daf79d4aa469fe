package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.KnownBug;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.ports.SimPartition;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A job moves here from a build that did not know that a broker can lose a tail and keep its leader epoch. This build behaves as that one
 * did for as long as it takes its brokers for new ones: a receipt that it renews after an election names no batch.
 */
class EarlierReceiptsTest extends StagedCounts {
    private static final String LOST_RESULTS = "are gone from counts-0 before offset 2";
    private static final String WAIT = "what an earlier build had published";

    private boolean hasMoved;

    @BeforeEach
    void start() {
        cluster.tap((_, ports) -> onOldBrokersOnceMoved(ports));
        startAndCountTwo();
    }

    @Test
    void theJobsOwnResultsDoNotHideTheLossOfAnEndedTerms() {
        leaveAReceiptWithNoBatchInTheControlLog();
        stopAll();
        output().truncate(1);
        count(3);

        startAll();

        assertThat(counts()).containsExactly(1L, 3L, 4L, 5L);
        assertReported(LOST_RESULTS);
    }

    @Test
    void norOfATermWhoseReceiptIsOnlyInItsJournal() {
        output().electUncleanly(0, (_, _) -> {});
        pass(10);
        // This commit restates, and so has the renewed receipt alone.
        send("key", "fill");
        pass(5);
        stopAll();
        output().truncate(1);
        count(3);

        startAll();

        assertThat(counts()).containsExactly(1L, 3L, 4L, 5L);
        assertReported(LOST_RESULTS);
    }

    @Test
    void aSoundJobWaitsForAnOfflineOutputAndThenGoesOnByItself() {
        leaveAReceiptWithNoBatchInTheControlLog();
        stopAll();
        Runnable bringBack = cluster.kafka().takeOffline(COUNTS.topic());
        count(1);
        startAll();
        assertReported(WAIT);

        bringBack.run();
        pass(15);

        assertRight(3);
        assertThat(problems()).isEmpty();
    }

    @Test
    void anOperatorCanEndThatWaitWhichNoLaterLeaderBeginsAgain() {
        leaveAReceiptWithNoBatchInTheControlLog();
        stopAll();
        cluster.kafka().takeOffline(COUNTS.topic());
        startAll();

        assertThat(order(new Remedy.AcceptLoss()).kind()).isEqualTo(RemedyAnswer.Kind.APPLIED);
        assertThat(problems()).noneMatch(problem -> problem.contains(WAIT));
        only(Cluster.TOPICS.control())
                .trim(only(Cluster.TOPICS.control()).extent().end());
        pass(2);
        restart(cluster.controllers());
        pass(30);

        assertThat(problems()).noneMatch(problem -> problem.contains(WAIT));
    }

    @Test
    void aJournalThatWasDeletedMeanwhileCanBeReplaced() {
        stopAll();
        cluster.kafka().empty(Cluster.TOPICS.journal());
        startAll();

        assertThat(order(new Remedy.ReplaceJournal(true)).kind()).isEqualTo(RemedyAnswer.Kind.APPLIED);
        pass(30);

        assertThat(operator.status().orElseThrow().workers()).isNotEmpty();
        assertThat(problems()).noneMatch(problem -> problem.contains(WAIT));
    }

    /** The job's records and the output are just as if the stranger had written first, and a search had then found that end. */
    @Test
    void aStrangersRecordDoesNotHideALossFromBeforeTheFirstLook() {
        leaveAReceiptWithNoBatchInTheControlLog();
        stopAll();
        output().truncate(1);
        output().writeStray(new Entry(new byte[1], Codecs.LONG.encode(0L), List.of()));
        pass(1);

        startAll();

        assertThat(counts()).containsExactly(1L, 0L);
        KnownBug.expectFailure("I10", "the problems", () -> assertReported(LOST_RESULTS));
    }

    private void leaveAReceiptWithNoBatchInTheControlLog() {
        restart(cluster.workers());
        pass(30);
        output().electUncleanly(0, (_, _) -> {});
        pass(10);
    }

    private void stopAll() {
        cluster.machines().forEach(Machine::kill);
        pass(1);
        hasMoved = true;
    }

    private void startAll() {
        cluster.machines().forEach(cluster::boot);
        pass(40);
    }

    private void assertReported(String text) {
        assertThat(problems())
                .as("the problems")
                .anyMatch(problem -> problem.contains(text) && problem.contains("accept-loss"));
    }

    private SimPartition output() {
        return only(COUNTS.topic());
    }

    private Ports onOldBrokersOnceMoved(Ports ports) {
        Log log = (Log) Proxy.newProxyInstance(
                Log.class.getClassLoader(),
                new Class<?>[] {Log.class},
                (_, method, arguments) -> hasMoved && method.getName().equals("unseenRestarts")
                        ? 1L
                        : method.invoke(ports.log(), arguments));
        return new Ports(
                ports.loop(),
                log,
                ports.network(),
                ports.tasks(),
                ports.disk(),
                ports.store(),
                ports.random(),
                ports.witness());
    }
}
