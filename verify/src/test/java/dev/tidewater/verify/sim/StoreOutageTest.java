package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.problem.StoreProblem;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.world.Weather;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The store is down for as long as it takes to fill the memory for unflushed changes many times over. */
class StoreOutageTest extends StagedFleet {
    private static final long FLUSH_BYTES = 4_000;
    private static final long CACHE_BYTES = 6_000;
    private static final long OUTAGE_BYTES = 40 * FLUSH_BYTES;

    private Runnable mendTheStore;

    StoreOutageTest() {
        super(
                4,
                Sizes.withOutageBytes(
                        Sizes.settings(Settings.DEFAULTS.commitBytes(), CACHE_BYTES, FLUSH_BYTES), OUTAGE_BYTES));
    }

    @BeforeEach
    void loseTheStore() {
        startUnderLoad(2, 1);
        mendTheStore = world.weather().raise(Weather.Mishap.STORE_ERROR, 1);
        // Each spill comes to have the last count of some key.
        for (int key = 1; key <= 12; key++) {
            pass(2);
            quietKeys.add("k" + key);
        }
        pass(2);
    }

    @Test
    void eventsFeelNeitherTheOutageNorTheCatchingUp() {
        assertThat(problems(StoreProblem.STORE_BACKLOG)).hasSize(2);
        assertThat(spillsOf(ownerOf(HOT_KEY))).hasSizeBetween(1, 24);

        mendTheStore.run();
        pass(15);

        assertThat(takeLongestWaitMillis()).isLessThan(300);
        assertThat(problems()).isEmpty();
        assertTheStoreHasEverything();
    }

    @Test
    void processingWaitsOnceTheBudgetIsUsed() {
        quietKeys.clear();
        pass(60);

        awaitProblem(StoreProblem.STORE_BACKLOG, "has used all of store-outage-bytes");
        assertThat(takeLongestWaitMillis()).isGreaterThan(5_000);
        mendTheStore.run();
        assertEveryEventIsAnswered();
    }

    @Test
    void theJournalHasAllThatAWorkerParkedBeforeItLostItsDisk() {
        ownerOf(HOT_KEY).losePower();
        pass(3);
        mendTheStore.run();
        pass(5);

        assertEveryEventIsAnswered();
    }

    @Test
    void aRangeMovesWhileItsOwnerIsCatchingUp() {
        mendTheStore.run();
        world.timeline().runFor(300 * MILLIS);
        order(new Command.Drain(ownerOf(HOT_KEY).workerId()));
        pass(10);

        assertThat(status().plan().number()).isGreaterThan(1);
        assertTheStoreHasEverything();
    }

    @Test
    void damagedSpillsAreMadeAgainFromTheJournal() throws IOException {
        Machine owner = ownerOf(HOT_KEY);
        for (String name : spillsOf(owner)) {
            owner.disk().write(name, 0, new byte[100], 100);
        }
        pass(2);
        mendTheStore.run();
        pass(15);

        assertThat(problems()).isEmpty();
        assertTheStoreHasEverything();
    }

    @Test
    void aBacklogThatHasFilledTheDiskIsUploadedAllTheSame() {
        quietKeys.clear();
        pass(60);
        List<Runnable> makeRoom =
                activeWorkers().stream().map(worker -> worker.disk().fill()).toList();

        mendTheStore.run();
        pass(15);

        assertThat(problems(StoreProblem.STORE_BACKLOG)).isEmpty();
        makeRoom.forEach(Runnable::run);
        assertTheStoreHasEverything();
    }

    @Test
    void aDiskThatIsFullForAMomentCostsOnlyThatMoment() {
        Runnable makeRoom = ownerOf(HOT_KEY).disk().fill();
        pass(3);
        makeRoom.run();
        pass(3);
        takeLongestWaitMillis();

        pass(3);

        assertThat(takeLongestWaitMillis()).isLessThan(300);
        mendTheStore.run();
        assertTheStoreHasEverything();
    }

    private List<String> spillsOf(Machine worker) {
        return worker.disk().list().stream()
                .filter(name -> !cluster.store().names().contains(name))
                .toList();
    }

    private void assertTheStoreHasEverything() {
        for (Machine worker : cluster.workers()) {
            worker.kill();
            worker.disk().wipe();
            cluster.boot(worker);
        }
        pass(5);
        assertEveryEventIsAnswered();
    }
}
