package dev.tidewater.engine.port;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class LeaderClockTest {
    private static final long HOUR = 3_600_000;

    private final LeaderClock clock = new LeaderClock();

    @Test
    void aBrokerThatWasBehindIsReadAgainOnceItRefusesALoweredStamp() {
        clock.onReading(-HOUR, at(0));
        assertThat(stampAt(10)).hasValue(10 - HOUR);

        clock.onStampRefused();

        assertThat(stampAt(20)).isEmpty();
        assertThat(clock.needsReading(at(20))).isTrue();
        clock.onReading(30, at(30));
        assertThat(stampAt(40)).hasValue(40);
    }

    @Test
    void aReadingDoesNotVouchForEarlierEvidenceSinceTheMachineMayHaveBeenFrozenBetweenThem() {
        clock.onReading(HOUR, at(10));

        assertThat(clock.limit(HOUR, at(5).nanos(), at(15))).isEmpty();
    }

    @Test
    void aNewReadingOutdatesNoEvidenceThatTheLastOneVouchedFor() {
        clock.onReading(0, at(0));
        clock.onReading(HOUR, at(HOUR));

        assertThat(clock.limit(HOUR - 5, at(HOUR - 5).nanos(), at(HOUR))).hasValue(HOUR - 5);
    }

    @Test
    void aReadingFromBeforeASuspensionLowersNoStamp() {
        clock.onReading(0, at(0));
        Moment woken = new Moment(at(10).nanos(), HOUR);

        assertThat(clock.limit(HOUR, woken.nanos(), woken)).isEmpty();
        assertThat(clock.needsReading(woken)).isTrue();
    }

    private OptionalLong stampAt(long millis) {
        return clock.limit(millis, at(millis).nanos(), at(millis));
    }

    private static Moment at(long millis) {
        return new Moment(millis * 1_000_000, millis);
    }
}
