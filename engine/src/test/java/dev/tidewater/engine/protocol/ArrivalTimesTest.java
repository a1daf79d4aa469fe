package dev.tidewater.engine.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ArrivalTimesTest {
    private final ArrivalTimes arrivals = new ArrivalTimes();

    @Test
    void aRecordIsAsOldAsTheFirstEndThatLayBeyondIt() {
        arrivals.onEnd(10, 100);
        arrivals.onEnd(10, 200);
        arrivals.onEnd(20, 300);

        assertThat(arrivals.ageNanos(9, 1_000)).isEqualTo(900);
        assertThat(arrivals.ageNanos(10, 1_000)).isEqualTo(700);
        assertThat(arrivals.ageNanos(20, 1_000)).isZero();
    }

    @Test
    void aLongBacklogKeepsItsAgesToAFewPercentAndNeverOverstatesThem() {
        int last = 100_000;
        for (int time = 1; time <= last; time++) {
            arrivals.onEnd(time, time);
        }

        for (int offset = 0; offset < last; offset += 997) {
            long truth = last - (offset + 1L);
            assertThat(arrivals.ageNanos(offset, last)).isBetween(truth - last / 25, truth);
        }
    }

    @Test
    void theRecordsOfAReplacedLogAreNew() {
        arrivals.onEnd(1_000, 100);
        arrivals.onEnd(5, 900);

        assertThat(arrivals.ageNanos(0, 1_000)).isEqualTo(100);
    }
}
