package dev.tidewater.adapters.snapshots;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ThrottlingTest {
    private long nanos;
    private final Throttling throttling = new Throttling(() -> nanos);

    @Test
    void theGapGrowsWhileRefusalsKeepComingAndThenEnds() {
        assertThat(gapMillis()).isZero();

        throttling.onRefused();
        throttling.onRefused();
        assertThat(gapMillis()).isEqualTo(20);

        nanos += Duration.ofMillis(300).toNanos();
        throttling.onRefused();
        assertThat(gapMillis()).isEqualTo(40);

        nanos += Duration.ofSeconds(2).toNanos();
        assertThat(gapMillis()).isZero();
    }

    private long gapMillis() {
        Duration first = throttling.takeTurn();
        return throttling.takeTurn().minus(first).toMillis();
    }
}
