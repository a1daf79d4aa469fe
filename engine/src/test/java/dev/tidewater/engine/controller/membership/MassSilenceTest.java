package dev.tidewater.engine.controller.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MassSilenceTest {
    private static final long TIMEOUT = 1000;

    private final MassSilence massSilence = new MassSilence(TIMEOUT);

    @Test
    void aFewFailuresAreNotWaitedFor() {
        fence(15);
        assertThat(massSilence.extraNanos(20, 0)).isZero();
        fence(34);
        assertThat(massSilence.extraNanos(1000, 0)).isZero();
    }

    @Test
    void aWholeZoneThatIsDeadIsFencedInBoundedTime() {
        fence(900);
        assertThat(massSilence.extraNanos(1000, 0)).isEqualTo(6 * TIMEOUT);
    }

    @Test
    void anOldOutageDoesNotSlowTheNextFailover() {
        fence(100);
        assertThat(massSilence.extraNanos(1000, 20 * TIMEOUT)).isEqualTo(2 * TIMEOUT);
        assertThat(massSilence.extraNanos(1000, 21 * TIMEOUT)).isZero();
    }

    private void fence(int workers) {
        IntStream.range(0, workers).forEach(_ -> massSilence.noteFence(0));
    }
}
