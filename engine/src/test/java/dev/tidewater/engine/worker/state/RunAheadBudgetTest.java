package dev.tidewater.engine.worker.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.worker.cache.CacheBudget;
import dev.tidewater.engine.worker.state.RunAheadBudget.Share;
import org.junit.jupiter.api.Test;

class RunAheadBudgetTest {
    private static final int CACHE_BYTES = 40_000;
    private static final int CALL_BYTES = 1_000;
    private static final KeyHandle KEY =
            new CacheBudget(1).newBackend((_, _, _, _) -> {}).open(new byte[8]);

    private final RunAheadBudget budget = new CacheBudget(CACHE_BYTES).runAhead();

    @Test
    void aRangeStopsAtItsShareOfMemoryAndResumesAsItsCallsRetire() {
        Share share = budget.newShare();
        assertThat(fill(share)).isEqualTo(5);
        assertThat(budget.newShare().hasRoomToStart(0)).isTrue();

        share.add(-1, -CALL_BYTES);
        assertThat(share.hasRoomToStart(0)).isTrue();
        assertThat(share.hasRoomToStart(CALL_BYTES))
                .as("with a load on its way")
                .isFalse();
    }

    @Test
    void rangesThatGetStuckOneAfterAnotherHoldOnlyHalfOfTheCache() {
        int calls = 0;
        for (int range = 0; range < 100; range++) {
            calls += fill(budget.newShare());
        }
        assertThat(calls * CALL_BYTES).isEqualTo(CACHE_BYTES / 2);
    }

    @Test
    void callsThatHaveBegunStopAtTwiceTheShare() {
        Share share = budget.newShare();
        int calls = fill(share);
        assertThat(share.hasRoomToResume()).isTrue();

        share.add(0, (long) calls * CALL_BYTES);
        assertThat(share.hasRoomToResume()).isFalse();
    }

    @Test
    void theKeysOfOneRangeStopAtItsShareAndMakeRoomAsTheyAreReleased() {
        Share share = budget.newShare();
        assertThat(retainKeys(share)).isEqualTo(Math.ceilDiv(CACHE_BYTES / 8, KEY.footprint()));
        assertThat(share.hasRoomToStart(0)).isTrue();

        share.release(KEY);
        assertThat(share.hasRoomForCall()).isTrue();
    }

    @Test
    void theKeysOfAllRangesHoldOnlyHalfOfTheCache() {
        int keys = 0;
        for (int range = 0; range < 100; range++) {
            keys += retainKeys(budget.newShare());
        }
        assertThat(keys).isEqualTo(Math.ceilDiv(CACHE_BYTES / 2, KEY.footprint()));
    }

    private static int retainKeys(Share share) {
        int keys = 0;
        while (share.hasRoomForCall() && keys < CACHE_BYTES / KEY.footprint()) {
            share.retain(KEY);
            keys++;
        }
        return keys;
    }

    /** Starts calls until there is no room, or they would fill the cache, and returns how many. */
    private static int fill(Share share) {
        int calls = 0;
        while (share.hasRoomToStart(0) && calls < CACHE_BYTES / CALL_BYTES) {
            share.add(1, CALL_BYTES);
            calls++;
        }
        return calls;
    }
}
