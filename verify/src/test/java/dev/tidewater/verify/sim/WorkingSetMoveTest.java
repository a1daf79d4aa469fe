package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.verify.sim.world.Timeline;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Keys walk through large maps, of which their owner has only excerpts in memory. */
class WorkingSetMoveTest extends StagedMaps {
    private static final int KEYS = 40;
    private static final int PLACE = 1_000;

    WorkingSetMoveTest() {
        super(Sizes.transferring(20_000));
    }

    @BeforeEach
    void startWithExcerptsInMemory() {
        startWithColdMaps(KEYS, 2_000);
        sendToEveryKey(PLACE);
    }

    @Test
    void aFirstTouchBringsOnlyWhatTheKeysNextCallsNeed() {
        losesWorkingSets = true;
        moveToAnotherWorker();

        sendToEveryKey(PLACE);
        int answers = pageSenders.size();
        sendToEveryKey(PLACE + 2);

        assertThat(pageBytes).isBetween(1L, KEYS * 200L);
        assertThat(pageSenders).hasSize(answers);
    }

    @Test
    void theReadAheadFollowsAndGoesUnderTheWritesMadeMeanwhile() {
        moveToAnotherWorker();
        sendToEveryKey(PLACE);
        runMillis(40_000);

        sendToEveryKey(PLACE);
        sendToEveryKey(PLACE + 6);

        assertThat(pageSenders).isEmpty();
    }

    @Test
    void theWorkingSetPassesAnOwnerThatNeverGotItButNotTheKeysThatThisOwnerWrote() {
        losesWorkingSets = true;
        // The stale copy of the key must be the last to arrive.
        lateWithWorkingSets = moveToAnotherWorker().host();
        send(0, PLACE, 1);
        millisUntilAnswered();
        losesWorkingSets = false;
        workingSetPieces = 0;
        moveToAnotherWorker();
        // Each of the two earlier owners sends its briefs, and then the rest.
        world.timeline().runUntil(() -> workingSetPieces == 4, 200 * Timeline.SECONDS);
        runMillis(1_100);
        assertThat(workingSetPieces).isEqualTo(4);
        pageSenders.clear();

        sendToEveryKey(PLACE);

        assertThat(pageSenders).isEmpty();
    }

    private void sendToEveryKey(long place) {
        for (int key = 0; key < KEYS; key++) {
            send(key, place, 1);
        }
        millisUntilAnswered();
    }
}
