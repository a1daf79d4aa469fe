package dev.tidewater.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.bench.oracle.History;
import org.junit.jupiter.api.Test;

class MeterClockTest {
    private static final long START_MILLIS = MeterClock.FIRST_LIVE_SLOT * History.SLOT_MILLIS;
    private static final long SECOND_MICROS = 1_000_000;

    private final MeterClock clock = new MeterClock();

    @Test
    void aFastClockKeepsRealTimeBeforeAndAfterAndNeverJumps() {
        clock.startAt(0);
        clock.runAt(300, 2 * SECOND_MICROS);
        assertThat(clock.millisAt(SECOND_MICROS)).isEqualTo(START_MILLIS + 1000);
        assertThat(clock.millisAt(5 * SECOND_MICROS)).isEqualTo(START_MILLIS + 2000 + History.SLOT_MILLIS);

        clock.runAt(1, 5 * SECOND_MICROS);
        assertThat(clock.millisAt(6 * SECOND_MICROS)).isEqualTo(START_MILLIS + 3000 + History.SLOT_MILLIS);
    }

    @Test
    void aQuarterHourBeginsWhenItIsAskedForOnAFastClockToo() {
        clock.startAt(0);
        clock.runAt(300, 0);
        clock.beginQuarterHourAt(4 * SECOND_MICROS);
        assertThat(clock.millisAt(4 * SECOND_MICROS)).isEqualTo(START_MILLIS + 2 * History.SLOT_MILLIS);
        assertThat(clock.millisAt(7 * SECOND_MICROS)).isEqualTo(START_MILLIS + 3 * History.SLOT_MILLIS);
    }
}
