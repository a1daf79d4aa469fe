package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower falls behind under steady load, so that every write waits for it. */
class SlowCommitsTest extends StagedCounts {
    @ParameterizedTest
    @ValueSource(ints = {6, 9, 10, 11})
    void resultsGoOnComingWhenAWriteTakes(int seconds) {
        int silence = longestSilenceSeconds(seconds);

        assertThat(silence).as("seconds with no result").isLessThan(4 * seconds);
    }

    private int longestSilenceSeconds(int lagSeconds) {
        cluster.kafka().setMostStampAgeMillis(300_000);
        startAndCountTwo();
        Runnable cure = world.weather().slowness().delayFollowers(lagSeconds * SECONDS);
        int longest = 0;
        int silence = 0;
        for (int second = 0; second < 200; second++) {
            int before = counts().size();
            count(1);
            silence = counts().size() > before ? 0 : silence + 1;
            longest = Math.max(longest, silence);
        }
        cure.run();
        pass(60);
        assertRight(202);
        return longest;
    }
}
