package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.verify.sim.world.Dice;
import org.junit.jupiter.api.Test;

/** Misses whose blocks the page cache has. */
class ReadsOnTheLoopTest extends StagedMaps {
    ReadsOnTheLoopTest() {
        super(Sizes.transferring(0));
        world.weather().cachePages(1, new Dice(1));
    }

    @Test
    void shortReadsParkNoCall() {
        startWithColdMaps(20, 3_000);
        long parkedBefore = world.coverage().count(CoverageMark.CALL_PARKED);
        long loadsBefore = world.coverage().count(CoverageMark.LOADED_AT_ONCE);

        for (int key = 0; key < 20; key++) {
            send(key, 100 * key, 2);
        }
        millisUntilAnswered();

        assertThat(world.coverage().count(CoverageMark.LOADED_AT_ONCE) - loadsBefore)
                .isGreaterThanOrEqualTo(20);
        assertThat(world.coverage().count(CoverageMark.CALL_PARKED)).isEqualTo(parkedBefore);
    }

    @Test
    void aLongWalkStillGivesTheLoopBack() {
        startWithColdMaps(1, 60_000);
        long parkedBefore = world.coverage().count(CoverageMark.CALL_PARKED);

        send(0, 0, 60_000);
        millisUntilAnswered();

        assertThat(world.coverage().count(CoverageMark.CALL_PARKED)).isGreaterThan(parkedBefore);
    }
}
