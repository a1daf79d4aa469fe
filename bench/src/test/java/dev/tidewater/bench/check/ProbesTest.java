package dev.tidewater.bench.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

class ProbesTest {
    private final Probes probes = new Probes(100);

    @Test
    void aProbeIsTimedFromItsScheduleToItsFirstArrival() {
        receive(200, 4_000);
        receive(200, 900_000);
        Histogram latencies = probes.latencies(100, 110_000_000);
        assertThat(latencies.getTotalCount()).isEqualTo(200);
        assertThat(latencies.getMaxValue()).isCloseTo(4_000, withinPercentage(1));
        assertThat(probes.unansweredBefore(101)).isZero();
    }

    @Test
    void probesThatHaveNotComeBackCountWithTheirWaitSoFar() {
        receive(190, 4_000);
        assertThat(probes.latencies(100, 110_000_000).getValueAtPercentile(99))
                .isCloseTo(9_050_000, withinPercentage(0.2));
        assertThat(probes.unansweredBefore(101)).isEqualTo(10);
    }

    @Test
    void thereAreNoProbesBeforeTheStartOrInTheFuture() {
        assertThat(probes.latencies(99, 110_000_000).getTotalCount()).isZero();
        assertThat(probes.latencies(111, 110_000_000).getTotalCount()).isZero();
    }

    private void receive(int count, long latencyMicros) {
        LongStream.range(probes.first(), probes.first() + count)
                .forEach(probe -> probes.received(probe, Probes.scheduledMicros(probe) + latencyMicros));
    }
}
