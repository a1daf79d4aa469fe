package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Timeline;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An output is out of reach for a while, or retention empties it. */
class OutputOutagesTest extends StagedCounts {
    private static final long FORGETTING_SECONDS = SimPartition.PRODUCER_EXPIRY_MILLIS / 1000 + 15;

    private boolean publishingHangs;
    private boolean searchesHang;
    private boolean unguarded;

    @BeforeEach
    void start() {
        cluster.tap((_, ports) -> hanging(ports));
        startAndCountTwo();
    }

    @Test
    void aJobWhoseOutputDoesNotAnswerIsUnhealthyWithinHalfAMinute() {
        publishingHangs = true;
        count(25);
        assertRight(2);

        assertThat(problems()).anyMatch(problem -> problem.contains("no result acknowledged by counts-0"));
    }

    @Test
    void aWorkerThatJoinsProcessesWhileAnOutputThatItDoesNotNeedIsOffline() {
        var _ = cluster.kafka().takeOffline(REJECTS);
        count(1);
        assertRight(3);

        restart(cluster.workers());
        count(1);
        pass(60);

        assertRight(4);
    }

    @Test
    void aWorkerThatThenNeedsThatOutputWaitsAndCanFailOverWithoutAnOperator() {
        send("key", "bad");
        pass(FORGETTING_SECONDS);
        only(REJECTS).trim(1);
        Runnable mend = cluster.kafka().takeOffline(REJECTS);
        restart(cluster.workers());
        pass(30);
        send("key", "bad");
        count(20);
        assertThat(problems()).anyMatch(problem -> problem.contains("until Kafka describes rejects-0"));

        restart(cluster.workers());
        pass(30);
        mend.run();
        pass(30);

        assertRight(22);
        assertThat(only(REJECTS).extent().end()).isEqualTo(2);
    }

    @Test
    void aWorkerWhoseCommitIsHeldBackIsNotFencedAndCanBeDrained() {
        Runnable mend = cluster.kafka().takeOffline(REJECTS);
        restart(cluster.workers());
        pass(30);
        send("key", "bad");
        count(5);
        String held =
                operator.status().orElseThrow().workers().getFirst().info().id();
        cluster.ensureWorkers(2);
        pass(15);
        Object before = terms();
        pass(120);
        assertThat(terms()).isEqualTo(before);
        operator.client().command(new Command.Drain(held), _ -> {});
        count(120);

        mend.run();
        pass(60);

        assertRight(127);
        assertThat(only(REJECTS).extent().end()).isOne();
        assertThat(problems()).isEmpty();
    }

    private List<?> terms() {
        return operator.status().orElseThrow().workers().stream()
                .map(worker -> worker.term())
                .toList();
    }

    @Test
    void theStatusNamesEveryUnguardedOutputAndAdvisesNoRescale() {
        unguarded = true;
        count(40);

        assertThat(problems())
                .anyMatch(problem -> problem.contains("counts is unguarded"))
                .anyMatch(problem -> problem.contains("rejects is unguarded"))
                .anyMatch(problem -> problem.contains("an output topic to be ready"))
                .noneMatch(problem -> problem.contains("rescale"));
    }

    @Test
    void aWorkerThatIsStoppedUnderLoadWithNoControllerLeavesNoResultInDoubt() {
        cluster.controllers().forEach(Machine::kill);
        stopUnderLoadAndStayDown(() -> {});
    }

    @Test
    void theLastWorkerLeavesNoResultInDoubtThoughTheControllersAreStoppedAsItExits() {
        searchesHang = true;
        stopUnderLoadAndStayDown(() -> {
            cluster.controllers().forEach(Machine::kill);
            searchesHang = false;
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 300, 600, 1_000, 1_400, 2_000})
    void aWorkerThatJoinsAsTheLastOneQuitsTakesOver(int afterMillis) {
        cluster.workers().getFirst().terminate(Duration.ofMinutes(3), _ -> {});
        world.timeline().after(afterMillis * Timeline.MILLIS, () -> cluster.ensureWorkers(2));
        for (int i = 0; i < 100; i++) {
            send("key", "count");
            world.timeline().runFor(50 * Timeline.MILLIS);
        }
        pass(15);

        assertThat(cluster.workers().getFirst().alive()).isFalse();
        assertRight(102);
        assertThat(problems()).isEmpty();
    }

    private void stopUnderLoadAndStayDown(Runnable onExit) {
        Machine worker = cluster.workers().getFirst();
        worker.terminate(Duration.ofMinutes(3), _ -> onExit.run());
        int sent = 2;
        for (; worker.alive(); sent++) {
            send("key", "count");
            world.timeline().runFor(10 * Timeline.MILLIS);
        }
        pass(FORGETTING_SECONDS);
        only(COUNTS.topic()).trim(only(COUNTS.topic()).extent().end());
        cluster.machines().forEach(cluster::boot);
        pass(60);

        assertRight(sent);
    }

    @Test
    void anOutputThatKeepsItsRecordsGetsThroughAnOutage() {
        rejectOneInAnOutage(false, cluster.kafka()::takeOffline);

        assertThat(only(REJECTS).extent().end()).isEqualTo(2);
    }

    @Test
    void anOutputThatRetentionHadEmptiedGetsThroughAnOutage() {
        rejectOneInAnOutage(true, cluster.kafka()::takeOfflineNoticeably);

        assertThat(only(REJECTS).extent().end())
                .as("dead letters, with the problems %s", problems())
                .isEqualTo(2);
    }

    @Test
    void anOutputThatRetentionHadEmptiedGetsThroughAnOutageThatSwallowedARequest() {
        rejectOneInAnOutage(true, cluster.kafka()::takeOffline);

        assertThat(only(REJECTS).extent().end())
                .as("dead letters, with the problems %s", problems())
                .isEqualTo(2);
        assertThat(problems()).isEmpty();
    }

    @Test
    void aSwallowedRequestIsStillInDoubtIfOffsetsPastItsFloorAreGone() {
        rejectOneInAnOutage(true, topic -> {
            Runnable mend = cluster.kafka().takeOffline(topic);
            return () -> {
                only(topic)
                        .produce(
                                List.of(new Entry(null, new byte[1], List.of())),
                                world.timeline().wallMillis(),
                                0);
                only(topic).trim(2);
                mend.run();
            };
        });

        assertThat(only(REJECTS).extent().end()).isEqualTo(2);
        assertThat(problems()).anyMatch(problem -> problem.contains("resume-output"));
    }

    @Test
    void anOutputThatRetentionHadEmptiedGetsThroughAnOutageWithTwoElections() {
        rejectOneInAnOutage(true, topic -> {
            Runnable mend = cluster.kafka().takeOffline(topic);
            return () -> {
                mend.run();
                cluster.kafka().takeOffline(topic).run();
            };
        });

        assertThat(only(REJECTS).extent().end())
                .as("dead letters, with the problems %s", problems())
                .isEqualTo(2);
    }

    @Test
    void anOutputThatRetentionHadEmptiedGetsThroughRestartsDuringWhichItsWorkerDies() {
        rejectOneInAnOutage(true, topic -> {
            Runnable mend = cluster.kafka().takeOffline(topic);
            return () -> {
                restart(cluster.workers());
                only(topic).rebuildFromRecords();
                only(topic).rebuildFromRecords();
                mend.run();
            };
        });

        assertThat(problems()).isEmpty();
        assertThat(only(REJECTS).extent().end()).isEqualTo(2);
    }

    @Test
    void aJobThatWasKilledUnderLoadGoesOnAfterALongStop() {
        killUnderLoadAndStayDown(false);

        assertRight(4);
    }

    @Test
    void aJobThatWasKilledUnderLoadAsksRatherThanRepeatWhatRetentionHasDeleted() {
        killUnderLoadAndStayDown(true);

        assertRight(3);
        assertThat(problems()).anyMatch(problem -> problem.contains("resume-output"));
    }

    private void rejectOneInAnOutage(boolean emptied, Function<String, Runnable> outage) {
        send("key", "bad");
        pass(FORGETTING_SECONDS);
        if (emptied) {
            only(REJECTS).trim(1);
        }
        pass(30);
        Runnable mend = outage.apply(REJECTS);
        send("key", "bad");
        pass(14);
        mend.run();
        pass(60);
    }

    private void killUnderLoadAndStayDown(boolean emptied) {
        send("key", "count");
        SimPartition output = only(COUNTS.topic());
        world.timeline().runUntil(() -> output.writtenEnd() == 3, Timeline.SECONDS);
        cluster.machines().forEach(Machine::losePower);
        pass(FORGETTING_SECONDS);
        if (emptied) {
            output.trim(3);
        }
        cluster.machines().forEach(cluster::boot);
        count(1);
        pass(60);
    }

    /** As with {@code request.timeout.ms=30000}, and a broker whose disk hangs. */
    @SuppressWarnings("unchecked")
    private Ports hanging(Ports ports) {
        return LogTap.through(ports, (_, method, arguments) -> {
            if (unguarded && method.getName().equals("guardOutput")) {
                ((Consumer<Result<?>>) arguments[2]).accept(Result.ok(Optional.of(arguments[0] + " is unguarded")));
                return null;
            }
            boolean hangs = (publishingHangs && method.getName().equals("publish"))
                    || (searchesHang && method.getName().equals("traceProducer"));
            if (!hangs) {
                return method.invoke(ports.log(), arguments);
            }
            Consumer<Result<?>> then = (Consumer<Result<?>>) arguments[arguments.length - 1];
            ports.loop()
                    .schedule(
                            30 * Timeline.SECONDS,
                            () -> then.accept(Result.failed(Result.Fault.UNAVAILABLE, "timed out")));
            return null;
        });
    }
}
