package dev.tidewater.engine.time;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.time.SourceTime.Dating;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class SourceTimeTest {
    private static final long NOON = 1_800_000_000_000L;
    private static final long MONTH = Duration.ofDays(30).toMillis();

    private static SourceTime stored(SourceTime source) {
        return SourceTime.readFrom(
                source.writeTo(ByteBuffer.allocate(SourceTime.BYTES)).flip());
    }

    private static SourceTime window(long afterMillis, long byMillis, long readMillis) {
        return new SourceTime(NOON, afterMillis, readMillis, false, Stamper.SENDER, byMillis, Dating.BY_WINDOW);
    }

    @ParameterizedTest
    @ValueSource(longs = {WatermarkRule.NONE, -5, 0, NOON, (1L << 60) - 1})
    void noTimeOfAnEarlierBuildLooksLikeAWindow(long sentAfterMillis) {
        SourceTime source = new SourceTime(NOON, sentAfterMillis, NOON, Stamper.HELD_UP);

        assertThat(stored(source)).isEqualTo(source);
    }

    @ParameterizedTest
    @EnumSource(names = {"BY_WINDOW", "BY_WINDOW_AFTER_STAMP"})
    void aWindowIsStoredWhole(Dating dating) {
        for (long afterMillis : new long[] {WatermarkRule.NONE, NOON - 100, NOON + 10}) {
            SourceTime source =
                    new SourceTime(NOON, afterMillis, NOON + 86_400_000, true, Stamper.BROKER, NOON + 10, dating);

            assertThat(stored(source)).isEqualTo(source);
        }
    }

    @Test
    void aWindowThatIsTooOldToStoreOnlyGetsWider() {
        SourceTime read = stored(window(NOON - 100, NOON, NOON + MONTH));

        assertThat(read.sentAfterMillis()).isLessThanOrEqualTo(NOON - 100);
        assertThat(read.arrivedByMillis()).isBetween(NOON, NOON + MONTH);
        assertThat(read.isPrompt()).isFalse();
    }

    @Test
    void aRecordOfABacklogIsPromptUntilItCountsAsReadJustNow() {
        SourceTime source = window(NOON - 100, NOON, NOON + 60_000);

        assertThat(source.isPrompt()).isTrue();
        assertThat(source.readAt(NOON + 70_000).isPrompt()).isFalse();
    }
}
