package dev.tidewater.engine.worker.join;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.time.WatermarkRule;
import org.junit.jupiter.api.Test;

class SteppedTimeTest {
    private final SteppedTime time = new SteppedTime();

    @Test
    void itRisesAsEachPositionIsReachedAndNeverFalls() {
        time.add(10, 100);
        time.add(20, 200);

        assertThat(time.advanceTo(9)).isEqualTo(WatermarkRule.NONE);
        assertThat(time.advanceTo(19)).isEqualTo(100);
        assertThat(time.advanceTo(20)).isEqualTo(200);
        assertThat(time.advanceTo(0)).isEqualTo(200);
    }

    @Test
    void aLaterTimeAtALowerPositionTakesThePlaceOfThoseBeyondIt() {
        time.add(20, 100);
        time.add(10, 200);

        assertThat(time.advanceTo(10)).isEqualTo(200);
    }

    @Test
    void withTooManyStepsItRisesLaterButNeverSooner() {
        int steps = 10 * SteppedTime.MAX_STEPS;
        for (int position = 1; position <= steps; position++) {
            time.add(position, position);
        }

        for (int position = 1; position < steps; position++) {
            assertThat(time.advanceTo(position)).isLessThanOrEqualTo(position);
        }
        assertThat(time.advanceTo(steps)).isEqualTo(steps);
    }

    @Test
    void theOldestStepsAreThinnedNoMoreThanTheNewest() {
        int perStepKept = 100;
        int steps = perStepKept * SteppedTime.MAX_STEPS;
        for (int position = 1; position <= steps; position++) {
            time.add(position, position);
        }

        for (int position = 1; position <= steps; position++) {
            assertThat(time.advanceTo(position)).isGreaterThan(position - 4L * perStepKept);
        }
    }
}
