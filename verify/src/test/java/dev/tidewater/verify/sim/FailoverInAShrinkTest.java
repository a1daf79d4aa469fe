package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Scenario;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A machine goes silent as three workers are told to shrink to two, and each request to the store takes two seconds. */
class FailoverInAShrinkTest extends StagedMaps {
    private static final int KEYS = 300;
    private static final int PARTITIONS = 3;
    private static final Settings SETTINGS =
            Sizes.settings(Settings.DEFAULTS.commitBytes(), Settings.DEFAULTS.cacheBytes(), 1 << 20);

    private final Operator watcher =
            new Operator(world, Scenario.ofFleet(PARTITIONS, SETTINGS), cluster, Optional::empty, "watcher");

    FailoverInAShrinkTest() {
        super(SETTINGS, PARTITIONS);
    }

    @Test
    void theWorkersThatRemainUseTheSavedWorkingSets() {
        assertThat(remainingWorkersThatUseASavedSet(false)).isPositive();
    }

    @Test
    void alsoIfASpareHadTheRangesForAMoment() {
        long users = remainingWorkersThatUseASavedSet(true);

        assertThat(users).as("workers that use a saved working set").isPositive();
    }

    private long remainingWorkersThatUseASavedSet(boolean hasASpare) {
        startWithColdMaps(KEYS, 1_000);
        watcher.watch();
        watcher.client().command(new Command.Rescale(3), _ -> {});
        runMillis(60_000);
        for (int round = 0; round < 3; round++) {
            useEveryKey();
            runMillis(60_000);
        }
        having(JobStatus.Role.SPARE).stream().skip(hasASpare ? 1 : 0).forEach(Machine::retire);
        runMillis(10_000);
        assertThat(having(JobStatus.Role.SPARE)).hasSize(hasASpare ? 1 : 0);

        Set<Machine> users = new HashSet<>();
        cluster.witness((machine, mark) -> {
            if (mark == CoverageMark.WORKING_SET_RESTORED) {
                users.add(machine);
            }
        });
        cluster.store().slowDown(2 * SECONDS);
        having(JobStatus.Role.ACTIVE).getFirst().losePower();
        watcher.client().command(new Command.Rescale(2), _ -> {});
        useEveryKey();
        runMillis(60_000);
        assertThat(having(JobStatus.Role.ACTIVE)).hasSize(2);
        return having(JobStatus.Role.ACTIVE).stream().filter(users::contains).count();
    }

    private void useEveryKey() {
        IntStream.range(0, KEYS).forEach(key -> send(key, 500, 1));
    }

    private List<Machine> having(JobStatus.Role role) {
        List<String> ids = watcher.status().orElseThrow().workers().stream()
                .filter(worker -> worker.role() == role)
                .map(worker -> worker.info().id())
                .toList();
        return cluster.workers().stream()
                .filter(machine -> ids.contains(machine.workerId()))
                .toList();
    }
}
