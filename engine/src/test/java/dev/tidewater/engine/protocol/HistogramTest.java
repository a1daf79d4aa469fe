package dev.tidewater.engine.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class HistogramTest {
    @Test
    void theSumOfWorkersHistogramsHasThePercentilesOfAllTheirEvents() {
        SplittableRandom random = new SplittableRandom(1);
        long[] waits = random.doubles(100_000)
                .mapToLong(chance -> Math.round(20 / (1 - chance)))
                .sorted()
                .toArray();
        Histogram quick = new Histogram();
        Histogram slow = new Histogram();
        for (long wait : waits) {
            (wait < 300 ? quick : slow).add(wait, 1);
        }
        Histogram job = new Histogram();
        job.add(quick.counts());
        job.add(slow.counts());

        assertThat(job.counts().total()).isEqualTo(waits.length);
        assertThat(job.counts().percentileMillis(50)).isCloseTo(waits[50_000], withinPercentage(5));
        assertThat(job.counts().percentileMillis(99)).isCloseTo(waits[99_000], withinPercentage(5));
    }

    @Test
    void aBoundBelongsToTheBucketBelowIt() {
        Histogram histogram = new Histogram();
        histogram.add(500, 3);
        histogram.add(501, 4);

        assertThat(histogram.counts().atMost(500)).isEqualTo(3);
    }

    @Test
    void timesFromWrongClocksAreStillCounted() {
        Histogram histogram = new Histogram();
        histogram.add(-5_000, 1);
        histogram.add(Integer.MAX_VALUE, 1);

        assertThat(histogram.counts().atMost(1)).isEqualTo(1);
        assertThat(histogram.drain().percentileMillis(99)).isEqualTo(8_000_000);
        assertThat(histogram.counts().percentileMillis(99)).isEqualTo(-1);
    }
}
