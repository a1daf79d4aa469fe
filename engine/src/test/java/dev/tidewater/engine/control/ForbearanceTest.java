package dev.tidewater.engine.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ForbearanceTest {
    private static final long TIMEOUT = 1000;

    private final Forbearance forbearance = new Forbearance(TIMEOUT);

    @Test
    void aFewFailuresAreNotWaitedFor() {
        fence(15);
        assertThat(forbearance.extraNanos(20, 0)).isZero();
        fence(34);
        assertThat(forbearance.extraNanos(1000, 0)).isZero();
    }

    @Test
    void aWholeZoneThatIsDeadIsFencedInBoundedTime() {
        fence(900);
        assertThat(forbearance.extraNanos(1000, 0)).isEqualTo(6 * TIMEOUT);
    }

    @Test
    void anOldOutageDoesNotSlowTheNextFailover() {
        fence(100);
        assertThat(forbearance.extraNanos(1000, 20 * TIMEOUT)).isEqualTo(2 * TIMEOUT);
        assertThat(forbearance.extraNanos(1000, 21 * TIMEOUT)).isZero();
    }

    private void fence(int workers) {
        IntStream.range(0, workers).forEach(_ -> forbearance.noteFence(0));
    }
}
