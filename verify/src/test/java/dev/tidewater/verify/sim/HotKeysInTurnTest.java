package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.controller.autoscale.Scaling;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.Vitals;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** One key after another gets twice the events that a worker can process, with no calm between them. */
class HotKeysInTurnTest extends StagedFleet {
    private static final int WORKERS = 6;
    private static final int SPELLS = 8;

    HotKeysInTurnTest() {
        super(WORKERS, Settings.DEFAULTS);
    }

    @Test
    void eachIsNamedAndCutOutAsSoonAsTheFirstAndIsPutBackOnceItHasCooled() {
        cluster.operate(
                new Scaling(false, Optional.empty(), Optional.empty(), true, Duration.ofMinutes(1)), Duration.ZERO);
        startUnderLoad(WORKERS, 0);
        for (int spell = 0; spell < SPELLS; spell++) {
            String key = "k" + spell;
            untimedKeys.add(key);
            overload(key);
            pass(12);
            assertThat(takeLongestWaitMillis())
                    .as("the others' wait behind " + key)
                    .isLessThan(3_000);
            assertThat(owners().keySet())
                    .filteredOn(range -> scenario.isIn(range, key))
                    .singleElement()
                    .matches(range -> range.slice().width() == 1);
            assertThat(status().hotKeys()).map(hot -> Vitals.textOf(hot.key())).contains(key);
        }
        assertThat(owners().keySet())
                .filteredOn(range -> range.slice().width() == 1)
                .hasSizeLessThan(SPELLS - 2);
        assertEveryEventIsAnswered();
    }
}
