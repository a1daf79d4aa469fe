package dev.tidewater.node.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.protocol.JobStatus;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ProgressTest {
    private final Progress progress = new Progress();

    @Test
    void showsRangesBytesRateAndTimeLeft() {
        assertThat(at(0, 15, 0, false)).isEqualTo("  0%  0/15 ranges  0 B/400.0 MiB  time left unknown");
        assertThat(at(2, 12, 100, true))
                .isEqualTo("[####------------] 25%  3/15 ranges  100.0 MiB/400.0 MiB  50.0 MiB/s  6 s left");
        assertThat(at(3, 0, 400, false)).isEqualTo("100%  15/15 ranges  400.0 MiB/400.0 MiB  finishing");
    }

    @Test
    void promisesNoTimeWhileNothingLands() {
        at(0, 15, 0, false);
        at(1, 15, 100, false);
        at(5, 15, 100, false);

        assertThat(at(7, 15, 100, false)).endsWith("time left unknown");
    }

    private String at(int second, int moving, long landedMebibytes, boolean withBar) {
        JobStatus.Plan plan = new JobStatus.Plan(
                4, "rescale to 8", 0, false, moving, (400 - landedMebibytes) << 20, 15, landedMebibytes << 20);
        return progress.describe(plan, Duration.ofSeconds(second).toNanos(), withBar);
    }
}
