package dev.tidewater.engine.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TaskPriorityTest {
    private static final long MILLIS = 1_000_000;

    private final TaskPriority first = new TaskPriority(0);
    private final TaskPriority second = new TaskPriority(0);

    @Test
    void inAMoveTheOlderRecordGoesFirstUntilBothHaveWaitedLong() {
        assertThat(first.placeWhileKeepingUp(MILLIS, 300 * MILLIS))
                .isLessThan(second.placeWhileKeepingUp(MILLIS, 200 * MILLIS));
        assertThat(first.placeWhileKeepingUp(MILLIS, 40 * MILLIS)).isEqualTo(second.placeWhileKeepingUp(MILLIS, 0));
        assertThat(first.placeWhileKeepingUp(MILLIS, 9000 * MILLIS))
                .isEqualTo(second.placeWhileKeepingUp(MILLIS, 400 * MILLIS));
    }

    @Test
    void aRangeThatKeepsUpGoesBeforeBacklogsAndThoseGoInTheOrderOfTheirReads() {
        assertThat(second.placeWhileKeepingUp(MILLIS, 0)).isLessThan(first.placeInBacklog(MILLIS, 1, 1, 0));
        assertThat(first.placeInBacklog(MILLIS, 1, 1, 0)).isLessThan(second.placeInBacklog(MILLIS, 1, 2, 0));
    }

    @Test
    void aRangeThatIsLeftOutForHalfASecondGoesBeforeAllOthersOnce() {
        first.onTaken(499 * MILLIS);
        assertThat(second.placeInBacklog(500 * MILLIS, 1, 2, 0))
                .isGreaterThan(first.placeInBacklog(500 * MILLIS, 1, 1, 0));
        assertThat(second.placeInBacklog(501 * MILLIS, 1, 2, 0)).isLessThan(first.placeWhileKeepingUp(501 * MILLIS, 0));

        second.onTaken(501 * MILLIS);
        assertThat(second.placeInBacklog(502 * MILLIS, 1, 2, 0))
                .isGreaterThan(first.placeInBacklog(502 * MILLIS, 1, 1, 0));
    }

    @Test
    void ofThoseThatAreLeftOutTheOneThatHasWaitedLongestGoesFirst() {
        first.onTaken(100 * MILLIS);

        assertThat(second.placeInBacklog(900 * MILLIS, 1, 2, 0))
                .isLessThan(first.placeInBacklog(900 * MILLIS, 1, 1, 0));
    }

    @Test
    void noBacklogStandsStillWhileAnOlderOneWorksThroughItsRead() {
        int turnsOfSecond = 0;
        for (int step = 0; step < 600; step++) {
            long now = (1000 + step) * MILLIS;
            boolean isSeconds = second.placeInBacklog(now, step, 2, 0) < first.placeInBacklog(now, step, 1, 0);
            (isSeconds ? second : first).onTaken(now);
            turnsOfSecond += isSeconds ? 1 : 0;
        }

        assertThat(turnsOfSecond).isBetween(95, 105);
    }

    @Test
    void aBacklogThatWasReadLongAgoGoesFirstInEveryThirdStep() {
        long now = 600 * MILLIS;
        first.onTaken(now);
        second.onTaken(now);

        assertThat(IntStream.range(0, 7)
                        .filter(step -> second.placeInBacklog(now, step, 2, 0) < first.placeWhileKeepingUp(now, 0)))
                .containsExactly(0, 3, 6);
        assertThat(second.placeInBacklog(now, 0, 2, now)).isGreaterThan(first.placeWhileKeepingUp(now, 0));
    }
}
