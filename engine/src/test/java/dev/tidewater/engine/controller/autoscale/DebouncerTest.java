package dev.tidewater.engine.controller.autoscale;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DebouncerTest {
    private final Debouncer<Integer> gathering = new Debouncer<>(Duration.ofNanos(3), Duration.ofNanos(10));

    @Test
    void waitsForAPauseAfterTheLatest() {
        assertThat(gathering.isComplete(Set.of(), false, 50)).isFalse();
        assertThat(gathering.isComplete(Set.of(1), false, 100)).isFalse();
        assertThat(gathering.isComplete(Set.of(1, 2), false, 102)).isFalse();
        assertThat(gathering.isComplete(Set.of(1, 2), false, 104)).isFalse();
        assertThat(gathering.isComplete(Set.of(1, 2), false, 105)).isTrue();
        assertThat(gathering.isComplete(Set.of(3), false, 200))
                .as("the next lot")
                .isFalse();
    }

    @Test
    void aTrickleCannotHoldItUpForEver() {
        Set<Integer> here = new HashSet<>();
        for (int now = 0; now <= 10; now++) {
            here.add(now);
            assertThat(gathering.isComplete(Set.copyOf(here), true, now)).isEqualTo(now == 10);
        }
    }
}
