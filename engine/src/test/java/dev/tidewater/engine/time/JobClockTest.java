package dev.tidewater.engine.time;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Loop;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobClockTest {
    private static final long START = 1_800_000_000_000L;
    private static final long HOUR = 3_600_000;

    private long elapsedMillis;
    private long ownSkew;
    private long brokersSkew;
    private boolean knowsBrokersTime = true;
    private final JobClock clock = new JobClock(
            new Loop() {
                @Override
                public long nanos() {
                    return elapsedMillis * 1_000_000;
                }

                @Override
                public long wallMillis() {
                    return START + elapsedMillis + ownSkew;
                }

                @Override
                public void schedule(long delayNanos, Runnable action) {}
            },
            () -> START + elapsedMillis + (knowsBrokersTime ? brokersSkew : ownSkew),
            () -> knowsBrokersTime);

    @ParameterizedTest
    @CsvSource({"1, 0", "-1, 0", "0, 1", "0, -1"})
    void oneClockThatJumpsIsOverruled(long ownHours, long brokersHours) {
        clock.tick();
        elapsedMillis = 5_000;
        ownSkew = ownHours * HOUR;
        brokersSkew = brokersHours * HOUR;

        assertThat(clock.nowMillis()).isEqualTo(START + 5_000).isEqualTo(clock.latestMillis());
    }

    @ParameterizedTest
    @CsvSource({"1, 0, 0", "-1, 0, 0", "0, 1, 0", "0, -1, 0", "0, 0, 1", "0, 0, -1"})
    void oneClockOfThreeThatWasAlwaysWrongIsOverruled(long ownHours, long brokersHours, long controllersHours) {
        ownSkew = ownHours * HOUR;
        brokersSkew = brokersHours * HOUR;
        clock.onControllersTime(START + controllersHours * HOUR, 0);
        elapsedMillis = 5_000;

        assertThat(clock.nowMillis()).isEqualTo(START + 5_000).isLessThanOrEqualTo(clock.latestMillis());
    }

    @Test
    void anAnswerThatWasLongOnItsWayDoesNotUndoAnAgreement() {
        ownSkew = -HOUR;
        clock.onControllersTime(START, 0);
        clock.tick();
        elapsedMillis = 60_000;
        clock.onControllersTime(START + 1_000, elapsedMillis * 1_000_000);

        assertThat(clock.nowMillis()).isEqualTo(START + 60_000);
    }

    @Test
    void itFollowsBothClocksAfterASuspension() {
        clock.tick();
        ownSkew = HOUR;
        brokersSkew = HOUR;

        assertThat(clock.nowMillis()).isEqualTo(START + HOUR);
    }

    @Test
    void clocksThatHaveNeverAgreedBoundTheTime() {
        ownSkew = HOUR;
        knowsBrokersTime = false;
        clock.tick();
        knowsBrokersTime = true;

        assertThat(clock.nowMillis()).isEqualTo(START);
        assertThat(clock.latestMillis()).isEqualTo(START + HOUR);
    }
}
