package dev.tidewater.adapters.snapshots;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class PatienceTest {
    private long nanos;
    private final Patience patience = new Patience(Duration.ofSeconds(3), () -> nanos);

    @Test
    void itGrowsOnceForTimeoutsThatComeTogetherAndStaysWhileItIsNeeded() {
        patience.timedOut(Duration.ofSeconds(3));
        patience.timedOut(Duration.ofSeconds(3));
        for (int request = 0; request < 10; request++) {
            nanos += Duration.ofSeconds(30).toNanos();
            assertThat(patience.limit()).hasSeconds(12);
            patience.answeredAfter(Duration.ofSeconds(8));
        }

        nanos += Duration.ofSeconds(60).toNanos();
        patience.answeredAfter(Duration.ofSeconds(1));
        nanos += Duration.ofSeconds(20).toNanos();
        assertThat(patience.limit()).hasSeconds(3);
    }
}
