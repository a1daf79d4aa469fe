package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.KnownBug;
import dev.tidewater.verify.sim.world.Timeline;
import org.junit.jupiter.api.Test;

/** An output takes only small batches, and its followers are slow. */
class SmallBatchesTest extends StagedCounts {
    private static final int EVENTS = 20_000;

    @Test
    void twoMinutesAreEnoughForTheResultsOfTwoMinutes() {
        cluster.kafka().setMaxMessageBytes(COUNTS.topic(), 2_143);
        startOneWorker();
        Runnable cure = world.weather().slowness().delayFollowers(5 * Timeline.SECONDS);
        for (int event = 0; event < EVENTS; event++) {
            send("key", "count");
        }
        pass(120);
        int published = counts().size();

        cure.run();
        pass(60);

        assertRight(EVENTS);
        assertThat(published).isPositive();
        KnownBug.expectFailure(
                "RC1", "expected: " + EVENTS, () -> assertThat(published).isEqualTo(EVENTS));
    }
}
