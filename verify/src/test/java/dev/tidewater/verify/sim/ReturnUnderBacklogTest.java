package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.world.Weather;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** What one worker's failure moves follows what that worker held, however uneven the others' loads look meanwhile. */
class ReturnUnderBacklogTest extends StagedFleet {
    /** With snapshots this small, a few keys count as much state. */
    ReturnUnderBacklogTest() {
        super(20, Sizes.settings(Settings.DEFAULTS.commitBytes(), Settings.DEFAULTS.cacheBytes(), 2));
    }

    @Test
    void aWorkerThatIsBackGetsItsOwnKeysAndNoOthersMove() {
        startUnderLoad(5, 0);
        Runnable calm = overloadOneKey();
        pass(8);
        Map<Range, String> atFirst = owners();
        long firstPlan = status().plan().number();
        Machine behind = ownerOf(HOT_KEY);
        Machine other = activeWorkers().stream()
                .filter(worker -> !worker.equals(behind))
                .findFirst()
                .orElseThrow();

        Runnable mend = world.weather().raise(Weather.Mishap.STORE_SLOW, 1);
        other.kill();
        world.timeline().runUntil(() -> status().plan().number() > firstPlan, 10 * SECONDS);
        cluster.boot(other);
        world.timeline().runUntil(() -> status().plan().number() > firstPlan + 1, 20 * SECONDS);
        mend.run();
        pass(5);

        assertThat(status().plan().reason()).endsWith("back with state");
        assertThat(owners()).isEqualTo(atFirst);
        calm.run();
        assertEveryEventIsAnswered();
    }

    private Map<Range, String> owners() {
        Map<Range, String> owners = new TreeMap<>();
        status().workers()
                .forEach(worker -> worker.ranges()
                        .forEach(
                                range -> owners.put(range.range(), worker.info().id())));
        return owners;
    }
}
