package dev.tidewater.adapters.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class ShortRunsTest {
    private long nowNanos;
    private int clockReadings;
    private final ShortRuns runs = new ShortRuns(() -> {
        clockReadings++;
        return nowNanos;
    });

    @Test
    void aRunIsShortUntilItHasTakenAsLongAsASuspension() {
        assertThat(runs.begin().getAsBoolean()).as("the first is not timed").isFalse();

        BooleanSupplier isShort = runs.begin();
        nowNanos += 10_000;
        assertThat(isShort.getAsBoolean()).isTrue();
        nowNanos += 100_000;
        assertThat(isShort.getAsBoolean()).isFalse();
    }

    @Test
    void runsAreNoLongerTimedOnceNobodyAsks() {
        var _ = runs.begin().getAsBoolean();
        for (int run = 0; run < 100_000; run++) {
            var _ = runs.begin();
        }

        assertThat(clockReadings).isBetween(1, 2000);
    }
}
