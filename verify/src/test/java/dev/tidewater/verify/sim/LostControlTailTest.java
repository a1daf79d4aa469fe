package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.controller.log.ControlRecord;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The control log loses its last signs of life while the leader is paused, and a standby's probes and claim take their offsets. */
class LostControlTailTest extends StagedCounts {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 8})
    void theOldLeaderStandsByAgain(int lostRecords) {
        startAndCountTwo();
        pass(5);
        Machine old =
                cluster.machineAt(operator.status().orElseThrow().controller()).orElseThrow();
        List<Machine> standbys =
                cluster.controllers().stream().filter(it -> it != old).toList();
        SimPartition log = only(Cluster.TOPICS.control());
        Runnable wake = old.loop().pause();
        world.timeline().runFor(Timeline.SECONDS / 10);
        standbys.forEach(Machine::losePower);
        log.truncate(log.writtenEnd() - lostRecords);
        log.electUncleanly(0, (_, _) -> {});
        standbys.forEach(cluster::boot);
        pass(12);

        wake.run();
        pass(5);
        int written = records().size();
        count(1);
        pass(5);

        assertThat(records().stream()
                        .skip(written)
                        .filter(ControlRecord.Batch.class::isInstance)
                        .map(batch -> ((ControlRecord.Batch) batch).generation())
                        .distinct())
                .as("the generations that lead")
                .hasSize(1);
        standbys.forEach(Machine::losePower);
        restart(cluster.workers());
        count(1);
        pass(30);
        assertRight(4);
    }

    private List<ControlRecord> records() {
        List<ControlRecord> records = new ArrayList<>();
        only(Cluster.TOPICS.control())
                .showRecords((_, entry) -> records.add(ControlRecord.FORMAT.decode(entry.value())));
        return records;
    }
}
