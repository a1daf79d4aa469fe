package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.controller.autoscale.Scaling;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Settings;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Plans go by the load that arrives, which a full worker cannot show by what it processes. */
class OverloadTest extends StagedFleet {
    private static final int PARTITIONS = 20;

    OverloadTest() {
        super(PARTITIONS, Settings.DEFAULTS);
    }

    @Test
    void growingClearsABacklogAlmostAsSoonAsAnEvenPlanWould() {
        startUnderLoad(2, 8);
        roundNanos = 50 * MILLIS;
        eventNanos = 2 * MILLIS;
        pass(10);
        double busyWorkers = (double) scenario.keys() * eventNanos / roundNanos;
        double evenNanos = unanswered() * eventNanos / (10 - busyWorkers);

        order(new Command.Rescale(10));
        long orderedNanos = world.timeline().now();
        while (takeLongestWaitMillis() > 1000 && world.timeline().now() - orderedNanos < 100 * SECONDS) {
            world.timeline().runFor(100 * MILLIS);
        }

        assertThat((world.timeline().now() - orderedNanos) / evenNanos).isLessThan(1.2);
        assertEveryEventIsAnswered();
    }

    @Test
    void aKeyThatNoWorkerCanKeepUpWithSoonHasARangeAndAWorkerToItself() {
        cluster.operate(
                new Scaling(false, Optional.empty(), Optional.empty(), true, Duration.ofMinutes(1)), Duration.ZERO);
        startUnderLoad(4, 0);
        Runnable calm = overloadOneKey();
        pass(15);
        long plan = status().plan().number();

        assertThat(status().ranges())
                .filteredOn(range -> scenario.isIn(range.range(), HOT_KEY))
                .singleElement()
                .matches(range -> range.range().slice().width() == 1);
        pass(20);
        assertThat(status().plan().number())
                .as("since no other plan would help")
                .isEqualTo(plan);
        calm.run();
        assertEveryEventIsAnswered();
    }

    @Test
    void aPassingBurstDoesNotSkewARescale() {
        startUnderLoad(2, 2);
        pass(30);
        Runnable calm = overloadOneKey();
        pass(2);
        calm.run();
        pass(1);

        order(new Command.Rescale(4));
        pass(5);

        assertThat(status().workers())
                .extracting(worker -> worker.ranges().stream()
                                .mapToDouble(range -> range.range().slice().width())
                                .sum()
                        / Keys.HASH_LIMIT
                        / PARTITIONS)
                .allMatch(share -> share > 0.15);
        assertEveryEventIsAnswered();
    }
}
