package dev.tidewater.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class LeaseTest {
    private static final long TERM = 2700;
    private static final long RENEWAL = 200;

    private long now = -5000;
    private long logEnd;
    private final Lease lease = new Lease(Duration.ofNanos(TERM), () -> now, () -> logEnd);

    @Test
    void itTakesTwoWholeRoundsToGet() {
        assertThat(lease.isHeld()).isFalse();
        hear(2);
        assertThat(lease.isHeld()).isFalse();
        hear(1);
        assertThat(lease.isHeld()).isTrue();
    }

    @Test
    void itLastsWhileRecordsComeAndEndsWithinItsTermOfTheLast() {
        hear(3);
        for (int record = 0; record < 100; record++) {
            now += RENEWAL;
            assertThat(lease.isHeld()).isTrue();
            lease.applied(logEnd++);
        }
        now += TERM;
        assertThat(lease.isHeld()).isFalse();
    }

    @Test
    void whatWaitedInAQueueAndASocketDuringAPauseDoesNotRenewIt() {
        hear(3);
        long applied = logEnd;
        logEnd += 10;
        now += TERM;
        while (applied < logEnd) {
            lease.applied(applied++);
        }
        logEnd += 10;
        while (applied < logEnd) {
            lease.applied(applied++);
        }
        assertThat(lease.isHeld()).isFalse();

        hear(1);
        assertThat(lease.isHeld()).isTrue();
    }

    @Test
    void itAsksForPledgesOnlyWhenRecordsComeLateAndBeforeItEnds() {
        hear(3);
        now += RENEWAL;
        assertThat(lease.isRunningOut()).isFalse();
        now += TERM / 2;
        assertThat(lease.isRunningOut()).isTrue();
        assertThat(lease.isHeld()).isTrue();
    }

    @Test
    void itComesBackSoonAfterTheLogHasLostALongTail() {
        hear(3);
        long committed = logEnd;
        logEnd += 1_000;
        lease.applied(committed);
        now += TERM;
        logEnd = committed + 1;

        hear(100);

        assertThat(lease.isHeld()).isTrue();
    }

    private void hear(int records) {
        for (int record = 0; record < records; record++) {
            now += RENEWAL;
            lease.applied(logEnd++);
        }
    }
}
