package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.world.Weather;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** What one worker's failure moves follows what that worker held, however uneven the others' loads look meanwhile. */
class ReturnUnderBacklogTest extends StagedFleet {
    /**
     * A worker's few kilobytes must count as much state, which is four times this. That is also the size that compaction aims for, so
     * with much less it would cut the state into very many files.
     */
    private static final int FLUSH_BYTES = 256;

    /** Long enough for the controller to find the overload, and too short for it to plan a rescue. */
    private static final int OVERLOAD_SECONDS = 8;

    ReturnUnderBacklogTest() {
        super(6, Sizes.settings(Settings.DEFAULTS.commitBytes(), Settings.DEFAULTS.cacheBytes(), FLUSH_BYTES));
    }

    @Test
    void aWorkerThatIsBackGetsItsOwnKeysAndNoOthersMove() {
        startUnderLoad(3, 0);
        Map<Range, String> atFirst = owners();
        long firstPlan = status().plan().number();
        Machine behind = ownerOf(HOT_KEY);
        Machine other = activeWorkers().stream()
                .filter(worker -> !worker.equals(behind))
                .findFirst()
                .orElseThrow();
        Runnable calm = overloadOneKey();
        pass(OVERLOAD_SECONDS);

        // State this small would land and be rewritten at once, and then the disk would no longer count as a copy.
        Set<String> survivors = activeWorkers().stream()
                .filter(worker -> !worker.equals(other))
                .map(Machine::host)
                .collect(Collectors.toSet());
        Runnable mend = world.weather().cut(survivors, Set.of(Weather.STORE));
        other.kill();
        assertThat(awaitReasonOfPlan(firstPlan + 1)).isEqualTo("failover");
        assertThat(owners()).doesNotContainValue(other.workerId());
        cluster.boot(other);
        assertThat(awaitReasonOfPlan(firstPlan + 2)).isEqualTo(other.workerId() + " is back with state");
        assertThat(takeLongestWaitMillis()).as("how far behind the job is").isGreaterThan(2_000);

        mend.run();
        calm.run();
        pass(5);
        assertThat(owners()).isEqualTo(atFirst);
        assertEveryEventIsAnswered();
        assertThat(status().plan().number()).as("the last plan").isEqualTo(firstPlan + 2);
    }

    private String awaitReasonOfPlan(long number) {
        world.timeline().runUntil(() -> status().plan().number() >= number, 20 * SECONDS);
        assertThat(status().plan().number())
                .as("the number of the plan '%s'", status().plan().reason())
                .isEqualTo(number);
        return status().plan().reason();
    }
}
