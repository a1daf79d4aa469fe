package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.controller.log.ControlRecord;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The leading controller cannot reach the broker of an output, though the workers and the standby can. */
class CutOffLeaderTest extends StagedCounts {
    private final List<Machine> cutOff = new ArrayList<>();
    private String cutTopic = COUNTS.topic();
    private boolean cutting;
    private int claimsBefore;

    @BeforeEach
    void start() {
        cluster.tap(this::cuttable);
        cluster.overhearControllers(this::cutOffTheFirstLeader);
        startAndCountTwo();
        pass(4);
        claimsBefore = claims();
        cutting = true;
    }

    @Test
    void aWorkerIsReplacedAllTheSame() {
        restart(cluster.workers());
        count(1);
        pass(60);

        assertThat(cutOff).hasSize(1);
        assertThat(claims()).isEqualTo(claimsBefore);
        assertRight(3);
    }

    @Test
    void afterAnElectionInTheJournalTheStandbyReplacesIt() {
        restartTheWorkerAroundAnElection();
        pass(6);
        assertThat(problems()).anyMatch(problem -> problem.contains("waits for counts-0"));
        pass(24);
        assertThat(cluster.controllers()).hasSizeGreaterThan(cutOff.size());
        assertThat(counts()).isEqualTo(upTo(3));

        pass(300);
        assertRight(3);
        assertThat(problems()).isEmpty();
        assertThat(claims()).isEqualTo(claimsBefore + 1);
    }

    @Test
    void theStandbyPublishesWhatADeadWorkerHadNot() {
        Runnable bringBack = cluster.kafka().takeOffline(COUNTS.topic());
        count(1);
        cluster.workers().forEach(Machine::kill);
        bringBack.run();
        cluster.workers().forEach(cluster::boot);
        count(1);
        pass(30);

        assertRight(4);
    }

    @Test
    void theStandbyTakesOverAFenceThatTheLeaderCannotWrite() {
        cutTopic = Cluster.TOPICS.journal();
        restart(cluster.workers());
        count(1);
        pass(30);

        assertThat(cutOff).hasSize(1);
        assertRight(3);
    }

    @Test
    void anOutputThatIsOfflineForAllDeposesNobody() {
        cutting = false;
        Runnable bringBack = cluster.kafka().takeOffline(COUNTS.topic());
        restartTheWorkerAroundAnElection();
        pass(300);
        assertThat(problems()).anyMatch(problem -> problem.contains("waits for counts-0"));

        bringBack.run();
        pass(30);

        assertRight(3);
        assertThat(claims()).isEqualTo(claimsBefore);
    }

    private void restartTheWorkerAroundAnElection() {
        cluster.workers().forEach(Machine::kill);
        cluster.kafka()
                .partitions(Cluster.TOPICS.journal())
                .forEach(journal -> journal.electUncleanly(0, (_, _) -> {}));
        cluster.workers().forEach(cluster::boot);
        count(1);
    }

    private int claims() {
        List<ControlRecord> records = new ArrayList<>();
        only(Cluster.TOPICS.control())
                .showRecords((_, entry) -> records.add(ControlRecord.FORMAT.decode(entry.value())));
        records.removeIf(record -> !(record instanceof ControlRecord.Claim));
        return records.size();
    }

    /** Only a leader sends assignments. */
    private void cutOffTheFirstLeader(Machine controller, Message message) {
        if (cutOff.isEmpty() && message instanceof Message.Assignment) {
            cutOff.add(controller);
        }
    }

    @SuppressWarnings("unchecked")
    private Ports cuttable(Machine machine, Ports ports) {
        return LogTap.through(ports, (_, method, arguments) -> {
            boolean toTopic = cutting
                    && arguments != null
                    && arguments[0] instanceof Partition partition
                    && partition.topic().equals(cutTopic);
            if (!toTopic || !cutOff.contains(machine)) {
                return method.invoke(ports.log(), arguments);
            }
            Consumer<Result<?>> then = (Consumer<Result<?>>) arguments[arguments.length - 1];
            ports.loop()
                    .schedule(
                            Timeline.SECONDS, () -> then.accept(Result.failed(Result.Fault.UNAVAILABLE, "timed out")));
            return null;
        });
    }
}
