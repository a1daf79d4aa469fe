package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.CoverageMark;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** All keys have a timer for one instant, at which their new owner has none of their state. */
class TimersAheadTest extends StagedMaps {
    private static final int KEYS = 30_000;

    TimersAheadTest() {
        super(Sizes.transferring(10_000), 1, Optional.of(Duration.ofMinutes(15)));
    }

    @Test
    void theirKeysComeAheadOfTheirCalls() {
        startWithColdMaps(KEYS, 1);
        IntStream.range(0, KEYS).forEach(key -> send(key, 0, 1));
        millisUntilAnswered();
        losesWorkingSets = true;
        runUntilAlarmsAreDueIn(5_000);
        moveToAnotherWorker();
        long aheadBefore = world.coverage().count(CoverageMark.KEY_LOADED_AHEAD);

        long millis = millisUntilAllAlarms();

        assertThat(hasLanded()).isFalse();
        assertThat(millis).isLessThan(40 * ROUND_TRIP_MILLIS);
        assertThat(world.coverage().count(CoverageMark.KEY_LOADED_AHEAD) - aheadBefore)
                .isGreaterThan(KEYS * 9L / 10);
    }
}
