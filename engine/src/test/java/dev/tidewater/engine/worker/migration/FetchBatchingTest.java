package dev.tidewater.engine.worker.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.storage.cell.PageQuery;
import org.junit.jupiter.api.Test;

class FetchBatchingTest {
    private static final long MILLI = 1_000_000;

    private double idleShare = 1;
    private final FetchBatching batching = new FetchBatching(() -> idleShare);

    @Test
    void withTimeToSpareAMissWaitsOnlyIfAMessageHasJustGone() {
        idleShare = 0.5;

        assertThat(batching.nanosUntilSend(101 * MILLI, 50 * MILLI)).isZero();
        assertThat(batching.nanosUntilSend(101 * MILLI, 100 * MILLI)).isEqualTo(MILLI);
        assertThat(batching.fillsAMessage(2, 128 << 10)).isTrue();
        assertThat(aheadBytesSentFor(300)).isEqualTo(300);
    }

    @Test
    void onAFullLoopAllRangesSendTogetherAndNoMissWaitsLongerThanEightMilliseconds() {
        idleShare = 0;

        for (long now = 80 * MILLI; now < 88 * MILLI; now += MILLI / 3) {
            assertThat(now + batching.nanosUntilSend(now, now - now % 7)).isEqualTo(88 * MILLI);
        }
        assertThat(batching.fillsAMessage(2, 128 << 10)).isFalse();
        assertThat(batching.fillsAMessage(8, 512 << 10)).isTrue();
    }

    @Test
    void aBusyLoopReadsFurtherAheadButNeverLessFarAndNotForAValue() {
        idleShare = 0.25;

        assertThat(aheadBytesSentFor(300)).isEqualTo(600);
        assertThat(aheadBytesSentFor(1000)).isEqualTo(1536);
        assertThat(aheadBytesSentFor(50_000)).isEqualTo(50_000);
        assertThat(aheadBytesSentFor(0)).isZero();
    }

    private int aheadBytesSentFor(int aheadBytes) {
        return batching.widen(new PageQuery(new byte[1], new byte[] {1}, new byte[] {2}, 1, aheadBytes))
                .aheadBytes();
    }
}
