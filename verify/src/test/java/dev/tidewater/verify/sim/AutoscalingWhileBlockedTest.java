package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.controller.autoscale.LoadPolicy;
import dev.tidewater.engine.controller.autoscale.Scaling;
import dev.tidewater.engine.protocol.Settings;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class AutoscalingWhileBlockedTest extends StagedFleet {
    private static final int MACHINES = 2;

    AutoscalingWhileBlockedTest() {
        super(4, Settings.DEFAULTS);
    }

    @Test
    void aJobThatWasStarvedKeepsItsWorkersAndAsksForNoMoreOnceItIsBlocked() {
        roundNanos = 1000 * MILLIS;
        eventNanos = 4 * roundNanos / scenario.keys();
        Optional<LoadPolicy.Limits> limits = Optional.of(new LoadPolicy.Limits(1, 12));
        cluster.operate(new Scaling(false, Optional.empty(), limits, false, Duration.ofSeconds(10)), Duration.ZERO);
        startUnderLoad(MACHINES, 0);
        pass(20);
        assertThat(status().wantedWorkers()).isGreaterThan(MACHINES);

        isBroken = true;
        pass(20);
        assertThat(status().wantedWorkers()).isEqualTo(MACHINES);
        pass(120);
        assertThat(status().wantedWorkers()).isEqualTo(MACHINES);
        assertThat(activeWorkers()).hasSize(MACHINES);

        isBroken = false;
        pass(60);
        assertThat(status().wantedWorkers()).isGreaterThan(MACHINES);
        eventNanos = 0;
        assertEveryEventIsAnswered();
    }
}
