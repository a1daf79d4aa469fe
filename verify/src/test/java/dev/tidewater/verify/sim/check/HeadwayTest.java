package dev.tidewater.verify.sim.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HeadwayTest {
    private final Headway headway = new Headway();

    @BeforeEach
    void beginWithAHundredBytesLanded() {
        assertThat(advances(false, 1, 100)).isTrue();
    }

    @Test
    void landedBytesCountOnlyAboveTheirHighestInThePlan() {
        assertThat(advances(false, 1, 50)).isFalse();
        assertThat(advances(false, 1, 100)).isFalse();
        assertThat(advances(false, 1, 101)).isTrue();
        assertThat(advances(false, 2, 0)).isFalse();
        assertThat(advances(false, 2, 1)).isTrue();
    }

    @Test
    void noCopyMakesUpForEventsThatWait() {
        assertThat(advances(true, 1, 200)).isFalse();
    }

    private boolean advances(boolean eventsWait, long plan, long landedBytes) {
        return headway.advancesWith(new Headway.Sample(List.of(7), eventsWait, plan, landedBytes));
    }
}
