package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ProcessorTimeTest {
    private static final Duration BUDGET = Duration.ofMillis(500);

    @Test
    void timeWithoutACoreIsNotCharged() throws Exception {
        assertThat(ProcessorTime.endsWithin(new ProcessBuilder("sleep", "2").start(), BUDGET))
                .isTrue();
    }

    @Test
    void aProcessThatSpinsUsesUpItsBudget() throws Exception {
        Process spinning = new ProcessBuilder("sh", "-c", "while :; do :; done").start();
        try {
            assertThat(ProcessorTime.endsWithin(spinning, BUDGET)).isFalse();
        } finally {
            spinning.destroyForcibly();
        }
    }
}
