package dev.tidewater.engine.controller.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LeaderPaceTest {
    private final LeaderPace pace = new LeaderPace();

    @Test
    void aLeaderThatWasThrottledMayStayQuietAfterTheLogIsQuickAgain() {
        read(2_000);
        read(2_000, 0, 0, 0, 0, 0, 0);
        read(5);

        assertThat(pace.allowedSilenceNanos()).isEqualTo(6_000);
    }

    @Test
    void onePauseDoesNotDelayATakeover() {
        read(250);
        read(60_000);

        assertThat(pace.allowedSilenceNanos()).isEqualTo(750);
    }

    private void read(long... silenceNanos) {
        for (long nanos : silenceNanos) {
            pace.onRecord(nanos);
        }
        pace.endRead();
    }
}
