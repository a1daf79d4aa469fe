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
    private long roughnessMillis;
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
            () -> knowsBrokersTime,
            () -> roughnessMillis,
            () -> 0,
            false);

    @ParameterizedTest
    @CsvSource({"-5000, 0, true", "-5000, 5000, false", "-60000, 5000, true", "5000, 5000, true", "-500, 0, false"})
    void slowBrokersAreNotTakenForAClockThatIsWrong(long seemingSkew, long roughness, boolean objects) {
        brokersSkew = seemingSkew;
        roughnessMillis = roughness;

        assertThat(clock.objectionToExpiry().isPresent()).isEqualTo(objects);
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "-1, 0", "0, 1", "0, -1"})
    void oneClockThatJumpsIsOverruled(long ownHours, long brokersHours) {
        clock.tick();
        elapsedMillis = 5_000;
        ownSkew = ownHours * HOUR;
        brokersSkew = brokersHours * HOUR;

        assertThat(clock.nowMillis()).isEqualTo(START + 5_000).isEqualTo(clock.latestMillis());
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
