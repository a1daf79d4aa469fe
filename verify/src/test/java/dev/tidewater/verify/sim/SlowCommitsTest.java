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

    /** The evidence's lifetime has to double twice for these. A broker is assumed to replicate a write in 24 s. */
    @ParameterizedTest
    @ValueSource(ints = {21, 25})
    void afterOneLongerSilenceEveryWriteBringsResultsWhenItTakes(int seconds) {
        cluster.kafka().setMostStampAgeMillis(300_000);
        startAndCountTwo();
        Runnable cure = world.weather().slowness().delayFollowers(seconds * SECONDS);
        count(5 * seconds);
        assertThat(counts()).hasSizeGreaterThan(2);

        for (int write = 0; write < 10; write++) {
            int before = counts().size();
            count(seconds + 1);
            assertThat(counts()).hasSizeGreaterThan(before);
        }
        cure.run();
        pass(60);
        assertRight(2 + 5 * seconds + 10 * (seconds + 1));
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
