package dev.tidewater.engine.worker.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Loop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadRoundsTest {
    private static final long MILLI = 1_000_000;

    /** Its time leaps to whatever is scheduled. */
    private static final class Clock implements Loop {
        long nanos;

        @Override
        public long nanos() {
            return nanos;
        }

        @Override
        public long wallMillis() {
            return nanos / MILLI;
        }

        @Override
        public long phaseNanos(long periodNanos) {
            return nanos % periodNanos;
        }

        @Override
        public void schedule(long delayNanos, Runnable action) {
            nanos += delayNanos;
            action.run();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "true, 2, '[27, 50, 75, 100, 125]'",
        "true, 18, '[43, 61, 80, 100, 125]'",
        "true, 24, '[49, 75, 100, 125, 150]'",
        "false, 18, '[43, 68, 93, 118, 143]'"
    })
    void alignedRoundsFallIntoStepWheneverTheirWorkerBegan(boolean isAligned, long startMillis, String expectedMillis) {
        Clock clock = new Clock();
        clock.nanos = startMillis * MILLI;
        ReadRounds rounds = new ReadRounds(clock, () -> 25 * MILLI, isAligned, () -> {});

        List<Long> began = new ArrayList<>();
        while (began.size() < 5) {
            rounds.awaitNext(clock.nanos);
            rounds.checkTime(clock.nanos);
            assertThat(rounds.joinIfDue(clock.nanos)).isTrue();
            began.add(clock.wallMillis());
        }

        assertThat(began).hasToString(expectedMillis);
    }
}
