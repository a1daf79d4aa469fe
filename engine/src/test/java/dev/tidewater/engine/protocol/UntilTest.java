package dev.tidewater.engine.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UntilTest {
    private static final long END_MILLIS = 100_000;

    @ParameterizedTest
    @ValueSource(longs = {0, 60_000})
    void anInputHasPassedTheEndOnceItHasTakenAnEventOfThatTime(long latenessMillis) {
        Job job = Job.reading("in", Codecs.STRING, Codecs.LONG)
                .eventTime(EventTime.<Long>of(millis -> millis, Duration.ofMillis(latenessMillis))
                        .lateTo("late"))
                .process((_, _, _) -> {});
        Until until = new Until("", Optional.of(END_MILLIS), List.of(), false);
        long afterThatEvent = END_MILLIS - latenessMillis - 1;

        assertThat(until.isPassedAt(afterThatEvent, job, "in")).isTrue();
        assertThat(until.isPassedAt(afterThatEvent - 1, job, "in")).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anInputWithStepsMayHavePassedItFromAMinuteBefore(boolean hasSteps) {
        EventTime<Long> time =
                EventTime.<Long>of(millis -> millis, Duration.ofSeconds(1)).lateTo("late");
        Job job = Job.reading("in", Codecs.STRING, Codecs.LONG)
                .eventTime(hasSteps ? time.steppingAtMost(Duration.ofMillis(100)) : time)
                .process((_, _, _) -> {});
        Until until = new Until("", Optional.of(END_MILLIS), List.of(), false);

        assertThat(until.mayBePassedInSteps(END_MILLIS - 60_000, job, "in")).isEqualTo(hasSteps);
        assertThat(until.mayBePassedInSteps(END_MILLIS - 60_001, job, "in")).isFalse();
    }
}
