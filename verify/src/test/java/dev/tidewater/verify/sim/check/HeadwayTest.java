package dev.tidewater.verify.sim.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Term;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HeadwayTest {
    private final Headway headway = new Headway(1_000);

    @BeforeEach
    void beginWithAHundredBytesLanded() {
        assertThat(advances(false, 1, 100, 0)).isTrue();
    }

    @Test
    void landedBytesCountOnlyAboveTheirHighestInThePlan() {
        assertThat(advances(false, 1, 50, 0)).isFalse();
        assertThat(advances(false, 1, 100, 0)).isFalse();
        assertThat(advances(false, 1, 101, 0)).isTrue();
        assertThat(advances(false, 2, 0, 0)).isFalse();
        assertThat(advances(false, 2, 1, 0)).isTrue();
    }

    @Test
    void aCopyThatTricklesIsAStall() {
        assertThat(advances(false, 1, 100, 999)).isFalse();
        assertThat(advances(false, 1, 100, 1_000)).isTrue();
        assertThat(advances(false, 1, 100, 1_999)).isFalse();
    }

    @Test
    void noCopyMakesUpForEventsThatWait() {
        assertThat(advances(true, 1, 200, 5_000)).isFalse();
    }

    private boolean advances(boolean eventsWait, long plan, long landedBytes, long copiedBytes) {
        return headway.advancesWith(
                new Headway.Sample(List.of(7), eventsWait, plan, landedBytes, Map.of(new Term(1), copiedBytes)));
    }
}
