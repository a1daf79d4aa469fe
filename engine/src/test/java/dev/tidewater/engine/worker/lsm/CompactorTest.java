package dev.tidewater.engine.worker.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class CompactorTest {
    private static final int SLOTS = 280;
    private static final int FILE_BYTES = 32 << 10;

    @Test
    void aSlidingHistoryStaysNearItsLiveSizeInSmallFiles() throws IOException {
        AgingRange range = new AgingRange(400, SLOTS, FILE_BYTES);

        range.age(3 * SLOTS);

        range.assertEveryMeterIsRight();
        assertThat(range.space.getMax()).isBetween(1.0, 1.4);
        assertThat(range.depth.getMax()).isLessThanOrEqualTo(14);
        assertThat(range.uploads.getMax()).isLessThan(4 * FILE_BYTES);
    }

    @Test
    void aRangeThatIsSplitAndJoinedDailyIsPurgedAllTheSame() throws IOException {
        AgingRange range = new AgingRange(400, SLOTS, FILE_BYTES);

        for (int day = 0; day < 70; day++) {
            range.age(SLOTS / 35);
            range.splitAndJoin();
        }

        range.assertEveryMeterIsRight();
        assertThat(range.space.getMax()).isBetween(1.0, 1.4);
    }
}
