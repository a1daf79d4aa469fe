package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.world.Weather;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The store is down, and a count of 3 has left the cache for a spill, while the store has the count 2. */
class SpillTest extends StagedCounts {
    private static final int BLOBS = 100;

    private Machine owner;
    private Runnable mendTheStore;
    private List<String> spills;

    SpillTest() {
        super(Sizes.settings(50_000, 100_000, Settings.DEFAULTS.snapshotJournalBytes()));
    }

    @BeforeEach
    void spill() {
        startAndCountTwo();
        owner = cluster.workers().getFirst();
        cluster.ensureWorkers(2);
        pass(2 * scenario.settings().snapshotAge().toSeconds());
        mendTheStore = world.weather().raise(Weather.Mishap.STORE_ERROR, 1);
        count(1);
        IntStream.range(0, BLOBS).forEach(key -> send("blob" + key, "fill"));
        pass(5);
        spills = owner.disk().list().stream()
                .filter(name ->
                        name.endsWith(".run") && !cluster.store().names().contains(name))
                .toList();
    }

    @Test
    void aDamagedSpillHoldsItsKeysUpOnlyUntilTheStoreIsBack() throws IOException {
        byte[] zeros = new byte[BLOBS * BLOB_BYTES];
        for (String name : spills) {
            owner.disk().write(name, 0, zeros, zeros.length);
        }
        count(1);
        pass(20);
        assertRight(3);
        assertThat(problems()).anyMatch(problem -> problem.contains("cannot read state"));

        mendTheStore.run();
        pass(30);

        assertRight(4);
        assertThat(problems()).isEmpty();
    }

    @Test
    void aRangeThatMovesAndThenLosesItsOldOwnerKeepsWhatWasSpilled() {
        operator.client().command(new Command.Drain(owner.workerId()), _ -> {});
        pass(2);
        count(1);
        owner.losePower();
        mendTheStore.run();
        count(1);
        pass(30);

        assertRight(5);
        assertThat(cluster.store().names()).doesNotContainAnyElementsOf(spills);
    }
}
