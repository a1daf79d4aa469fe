package dev.tidewater.engine.port;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class BrokerClockTest {
    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

    /** The monotonic clock stands still throughout, as in a suspension. */
    private long wallMillis = START_MILLIS;

    private final BrokerClock clock = new BrokerClock(() -> new Moment(0, wallMillis));

    @Test
    void afterASuspensionTheTimeIsInDoubtAndNeverAhead() {
        clock.onStamp(START_MILLIS, clock.moment());
        wallMillis += DAY_MILLIS;

        assertThat(clock.isInDoubt()).isTrue();
        assertThat(clock.earliestMillis()).isEqualTo(START_MILLIS);
    }

    @Test
    void evenASlowAnswerCorrectsClocksThatRanAheadTogether() {
        AtomicLong millis = new AtomicLong();
        BrokerClock racing = new BrokerClock(() -> new Moment(millis.get() * 1_000_000, START_MILLIS + millis.get()));
        racing.onStamp(START_MILLIS, racing.moment());
        millis.set(DAY_MILLIS);
        Moment sent = racing.moment();
        millis.addAndGet(5_000);
        racing.onStamp(START_MILLIS + 100, sent);

        assertThat(racing.earliestMillis()).isEqualTo(START_MILLIS + 100);
    }

    @Test
    void aClockSetAheadDatesNoCommitAndIsInDoubtUntilABrokerTellsTheTime() {
        clock.onStamp(START_MILLIS, clock.moment());
        wallMillis += DAY_MILLIS;
        assertThat(clock.earliestMillis()).isEqualTo(START_MILLIS);

        clock.onStampRefused(clock.moment());
        assertThat(clock.isInDoubt()).isTrue();

        clock.onStamp(START_MILLIS, clock.moment());
        assertThat(clock.isInDoubt()).isFalse();
        assertThat(clock.earliestMillis()).isEqualTo(START_MILLIS);
    }

    @Test
    void anAppendFromBeforeAJumpLeavesTheTimeInDoubt() {
        Moment sent = clock.moment();
        wallMillis += DAY_MILLIS;
        clock.onStamp(START_MILLIS, sent);

        assertThat(clock.isInDoubt()).isTrue();
    }

    @Test
    void aRefusalRaisesDoubtWhichEvenASlowAnswerEnds() {
        clock.onStamp(START_MILLIS, clock.moment());
        clock.onStampRefused(clock.moment());
        assertThat(clock.isInDoubt()).isTrue();

        clock.onStamp(START_MILLIS, new Moment(-Duration.ofSeconds(3).toNanos(), START_MILLIS - 3_000));
        assertThat(clock.isInDoubt()).isFalse();
    }

    @Test
    void aClockSetBackIsOverruled() {
        clock.onStamp(START_MILLIS, clock.moment());
        wallMillis -= DAY_MILLIS;

        assertThat(clock.earliestMillis()).isEqualTo(START_MILLIS);
    }
}
