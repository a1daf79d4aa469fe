package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Settings;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One partition has 4,000 records of 60 kB waiting, and a read takes 200 ms. At a megabyte a read, that is 47 s of work. */
class LargeRecordBacklogTest extends StagedFleet {
    LargeRecordBacklogTest() {
        super(4, Sizes.settings(Settings.DEFAULTS.commitBytes(), 12 << 20, Settings.DEFAULTS.snapshotJournalBytes()));
    }

    @BeforeEach
    void sendTheBacklog() {
        startUnderLoad(1, 5);
        world.weather().slowness().moveBrokersAway(100 * MILLIS);
        value = new byte[60_000];
        for (int batch = 0; batch < 40; batch++) {
            send(HOT_KEY, 100);
        }
        value = new byte[0];
    }

    @Test
    void aRangeThatRunsDryBetweenReadsGetsLongerOnes() {
        world.timeline().runUntil(() -> unanswered() < 1_000, 60 * SECONDS);

        assertThat(takeLongestWaitMillis()).isLessThan(15_000);
        assertEveryEventIsAnswered();
    }

    @Test
    void longReadsLoseAndRepeatNothingThroughAFailoverAndMoves() {
        pass(2);
        ownerOf(HOT_KEY).kill();
        pass(4);
        order(new Command.Rescale(5));
        pass(3);
        assertThat(unanswered()).isGreaterThan(1_000);
        order(new Command.Rescale(1));

        assertEveryEventIsAnswered();
    }
}
