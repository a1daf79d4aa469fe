package dev.tidewater.engine.worker.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.protocol.Settings;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CommitSizeLimitTest {
    private static final int USUAL_BYTES = 128 << 10;
    private static final long SLOW_NANOS = Duration.ofSeconds(6).toNanos();

    private final CommitSizeLimit room = new CommitSizeLimit(USUAL_BYTES);

    @Test
    void itGrowsBehindASlowFollowerUntilACommitIsQuick() {
        countSlowCommits(room, false);
        assertThat(room.bytes()).isEqualTo(8 * USUAL_BYTES);

        room.onCounted(Duration.ofMillis(20).toNanos(), false);

        assertThat(room.bytes()).isEqualTo(USUAL_BYTES);
    }

    @Test
    void itStaysSmallerOnALinkWhereTheTimeGrowsWithTheSize() {
        for (int commit = 0; commit < 20; commit++) {
            room.onCounted(SLOW_NANOS * room.bytes() / USUAL_BYTES, false);

            assertThat(room.bytes()).isLessThanOrEqualTo(4 * USUAL_BYTES);
        }
    }

    @Test
    void itDoesNotGrowUnderAQuota() {
        countSlowCommits(room, true);

        assertThat(room.bytes()).isEqualTo(USUAL_BYTES);
    }

    @Test
    void itNeverOutgrowsAnAppend() {
        CommitSizeLimit shipped = new CommitSizeLimit(Settings.DEFAULTS.commitBytes());

        countSlowCommits(shipped, false);

        assertThat(shipped.bytes()).isEqualTo(Settings.MAX_COMMIT_BYTES);
    }

    private static void countSlowCommits(CommitSizeLimit room, boolean throttled) {
        for (int commit = 0; commit < 10; commit++) {
            room.onCounted(SLOW_NANOS, throttled);
        }
    }
}
