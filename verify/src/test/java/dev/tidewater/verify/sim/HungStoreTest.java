package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.problem.StoreProblem;
import dev.tidewater.verify.sim.cluster.Machine;
import org.junit.jupiter.api.Test;

/** The store holds every request, and with it a thread, while workers die and join. */
class HungStoreTest extends StagedFleet {
    private static final long FLUSH_BYTES = 40_000;
    private static final int KEYS = 200;

    HungStoreTest() {
        super(
                48,
                Sizes.withOutageBytes(
                        Sizes.settings(Settings.DEFAULTS.commitBytes(), Settings.DEFAULTS.cacheBytes(), FLUSH_BYTES),
                        1_000 * FLUSH_BYTES));
    }

    @Test
    void theRangesOfADeadWorkerDoNotTakeTheThreadsThatTheSurvivorsOwnNeed() {
        startUnderLoad(2, 0, KEYS);
        Machine dying = ownerOf(HOT_KEY);
        Runnable endTheHang = cluster.store().hang();
        pass(1);
        for (int key = 0; key < KEYS; key++) {
            if (ownerOf("k" + key).equals(dying)) {
                quietKeys.add("k" + key);
            }
        }
        pass(10);

        dying.kill();
        pass(10);
        takeLongestWaitMillis();
        pass(10);

        assertThat(takeLongestWaitMillis()).isLessThan(1_000);
        endTheHang.run();
        assertEveryEventIsAnswered();
    }

    @Test
    void aWorkerThatOutrunsItsUploadsStillEndsItsBacklogAndGetsHelp() {
        startUnderLoad(1, 0, KEYS);
        order(new Command.Rescale(2));
        Runnable endTheHang = cluster.store().hang();
        pass(20);
        cluster.ensureWorkers(2);
        cluster.store().limitUploads(4_000);

        endTheHang.run();
        world.timeline().runUntil(() -> activeWorkers().size() == 2, 600 * SECONDS);

        assertThat(activeWorkers()).as("with %s", problems()).hasSize(2);
        cluster.store().limitUploads(Long.MAX_VALUE);
        assertEveryEventIsAnswered();
    }

    @Test
    void aWorkerThatJoinsGetsItsShareOnlyOnceTheBacklogIsUploaded() {
        startUnderLoad(2, 0, KEYS);
        order(new Command.Rescale(3));
        Runnable endTheHang = cluster.store().hang();
        pass(30);
        cluster.ensureWorkers(3);

        endTheHang.run();
        world.timeline().runUntil(() -> activeWorkers().size() == 3, 120 * SECONDS);

        assertThat(activeWorkers()).hasSize(3);
        assertThat(problems(StoreProblem.STORE_BACKLOG)).isEmpty();
        assertEveryEventIsAnswered();
    }
}
