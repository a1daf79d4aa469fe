package dev.tidewater.adapters.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.junit.jupiter.api.Test;

class PaceTest {
    private static final int LONG_PAUSE_MILLIS = 200_000;

    private final Pace pace =
            new Pace(new ClientSettings(new AdminClientConfig(Map.of("bootstrap.servers", "127.0.0.1:1"))));

    @Test
    void aLongPauseThatIsAskedForAgainIsKeptForLongerEachTime() {
        assertThat(answerAfterThePause(LONG_PAUSE_MILLIS)).isEqualTo(30_000);
        assertThat(pace.onAnswer(1, LONG_PAUSE_MILLIS))
                .as("on another connection of the lane")
                .isEqualTo(30_000);
        assertThat(answerAfterThePause(LONG_PAUSE_MILLIS)).isEqualTo(60_000);
        assertThat(answerAfterThePause(LONG_PAUSE_MILLIS)).isEqualTo(120_000);
        assertThat(answerAfterThePause(LONG_PAUSE_MILLIS)).isEqualTo(LONG_PAUSE_MILLIS);
    }

    @Test
    void aShortPauseIsKeptWholeAndEndsTheDoubling() {
        answerAfterThePause(LONG_PAUSE_MILLIS);

        assertThat(answerAfterThePause(3_000)).isEqualTo(3_000);
        assertThat(answerAfterThePause(LONG_PAUSE_MILLIS)).isEqualTo(30_000);
    }

    private int answerAfterThePause(int throttleMillis) {
        return pace.onAnswer(pace.throttledUntilMillis(), throttleMillis);
    }
}
